package dev.baton.transport.http;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.baton.common.UnavailableException;
import org.junit.jupiter.api.Test;

class RequestMemoryTest {
  @Test
  void largeBodiesLeaveMemoryForSmallRequests() {
    RequestMemory memory = new RequestMemory(3 << 20);
    memory.reserveBytes(2 << 20, 2 << 20);

    assertThatThrownBy(() -> memory.reserveBytes(1000, 1 << 20))
        .isInstanceOf(UnavailableException.class);
    assertThatCode(() -> memory.reserveBytes(1000, 1000)).doesNotThrowAnyException();
  }
}
