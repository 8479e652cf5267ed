package dev.baton.common;

import static dev.baton.common.ExpectedFailureExtension.runTest;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.InvocationInterceptor.Invocation;
import org.opentest4j.TestAbortedException;

class ExpectedFailureExtensionTest {
  @Test
  void skipsATestThatFailsOnTheExpectedAssertion() {
    var failure = new AssertionError("[count]\nexpected: 2");
    assertThatThrownBy(() -> runTest(failWith(failure), "K1", "count.*expected: 2"))
        .isInstanceOf(TestAbortedException.class);
  }

  @Test
  void reportsEveryOtherFailure() {
    for (var failure : new Throwable[] {new AssertionError("set-up"), new Exception("count")}) {
      assertThatThrownBy(() -> runTest(failWith(failure), "K1", "count")).isSameAs(failure);
    }
  }

  @Test
  void failsATestThatPasses() {
    assertThatThrownBy(() -> runTest(() -> null, "K1", "count"))
        .isInstanceOf(AssertionError.class)
        .hasMessageContaining("the test of K1 passed");
  }

  private static Invocation<Void> failWith(Throwable failure) {
    return () -> {
      throw failure;
    };
  }
}
