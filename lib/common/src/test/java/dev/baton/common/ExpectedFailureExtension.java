package dev.baton.common;

import java.lang.reflect.Method;
import java.util.regex.Pattern;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;
import org.opentest4j.TestAbortedException;

/** Implements {@link ExpectedFailure}. */
final class ExpectedFailureExtension implements InvocationInterceptor {
  @Override
  public void interceptTestMethod(
      Invocation<Void> test, ReflectiveInvocationContext<Method> method, ExtensionContext context)
      throws Throwable {
    ExpectedFailure expected = method.getExecutable().getAnnotation(ExpectedFailure.class);
    runTest(test, expected.bug(), expected.message());
  }

  @Override
  public void interceptTestTemplateMethod(
      Invocation<Void> test, ReflectiveInvocationContext<Method> method, ExtensionContext context)
      throws Throwable {
    interceptTestMethod(test, method, context);
  }

  static void runTest(Invocation<Void> test, String bug, String messagePattern) throws Throwable {
    try {
      test.proceed();
    } catch (AssertionError failure) {
      String message = String.valueOf(failure.getMessage());
      if (Pattern.compile(messagePattern, Pattern.DOTALL).matcher(message).find()) {
        throw new TestAbortedException("known issue " + bug + ": " + message, failure);
      }
      throw failure;
    }
    throw new AssertionError(
        "the test of " + bug + " passed; remove @ExpectedFailure and the known issue");
  }
}
