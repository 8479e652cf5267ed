package dev.baton.jobs.delivery;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.baton.common.InvalidInputException;
import java.io.IOException;
import java.net.InetAddress;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Uses a fake resolver, and connects nowhere. */
class AddressGuardTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "127.0.0.1",
        "127.9.9.9",
        "0.0.0.0",
        "10.1.2.3",
        "172.31.255.255",
        "192.168.0.1",
        "169.254.7.7",
        "100.64.0.1",
        "224.0.0.1",
        "255.255.255.255",
        "::1",
        "::",
        "fe80::1",
        "fd00::1",
        "ff02::1",
        "::ffff:10.0.0.1",
        "64:ff9b::a00:1",
        "2002:a00:1::",
        "2001::1"
      })
  void refusesAddressThatIsNotPublic(String address) {
    assertThatThrownBy(() -> createGuard(List.of(), address).checkTarget("http://hook.test/path"))
        .isInstanceOf(InvalidInputException.class)
        .hasMessageContainingAll("hook.test", "webhook_allow");
  }

  @ParameterizedTest
  @ValueSource(strings = {"11.0.0.1", "172.32.0.1", "203.0.113.5", "2001:db8::1", "3fff::1"})
  void permitsOtherAddress(String address) throws IOException {
    assertThat(createGuard(List.of(), address).resolvePermitted("hook.test"))
        .containsExactly(InetAddress.ofLiteral(address));
  }

  @Test
  void keepsOnlyAllowedAddressesOfName() throws IOException {
    assertThat(
            createGuard(List.of(" 10.1.0.0/16", "::1"), "10.2.0.1", "10.1.0.1", "127.0.0.1", "::1")
                .resolvePermitted("hook.test"))
        .containsExactly(InetAddress.ofLiteral("10.1.0.1"), InetAddress.ofLiteral("::1"));
    assertThat(createGuard(List.of("0.0.0.0/0"), "10.2.0.1", "::1").resolvePermitted("hook.test"))
        .hasSize(1);
    assertThat(createGuard(List.of("fd00::/8"), "fd00::1", "ff02::1").resolvePermitted("hook.test"))
        .containsExactly(InetAddress.ofLiteral("fd00::1"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"intranet", "10.0.0.0/33", "10.0.0.0/", ""})
  void namesInvalidRange(String range) {
    assertThatThrownBy(() -> createGuard(List.of(range)))
        .isInstanceOf(InvalidInputException.class)
        .hasMessageContaining("webhook_allow: \"" + range + "\"");
  }

  private static AddressGuard createGuard(List<String> allowed, String... addresses) {
    return new AddressGuard(
        allowed,
        _ -> Arrays.stream(addresses).map(InetAddress::ofLiteral).toArray(InetAddress[]::new));
  }
}
