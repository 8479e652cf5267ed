package dev.baton.query.limits;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.baton.common.UnavailableException;
import org.junit.jupiter.api.Test;

final class QueryMemoryPoolTest {
  @Test
  void exhaustedBudgetRefusesOnlyLargeQueriesAndIsRetryable() {
    QueryMemoryPool budget = new QueryMemoryPool(8 << 20, 8 << 20);
    try (QueryMemoryPool.Reservation first = budget.openReservation();
        QueryMemoryPool.Reservation second = budget.openReservation()) {
      first.addBytes(8 << 20);
      second.addBytes(1000);
      assertThatThrownBy(() -> second.addBytes(4 << 20)).isInstanceOf(UnavailableException.class);
    }
    assertThat(budget.getReservedBytes()).isZero();
  }
}
