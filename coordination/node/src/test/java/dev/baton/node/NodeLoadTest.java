package dev.baton.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.common.Json;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class NodeLoadTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void onlyAFullLinkAddsAField(boolean isLinkFull) {
    NodeLoad load = new NodeLoad(4, 300, isLinkFull);
    byte[] json = Json.toBytes(load);

    assertThat(new String(json, UTF_8).contains("link_full")).isEqualTo(isLinkFull);
    assertThat(Json.parse(json, NodeLoad.class)).isEqualTo(load);
  }
}
