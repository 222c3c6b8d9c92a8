package com.vadelma.vault.testing;

import java.lang.reflect.Method;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;
import org.opentest4j.TestAbortedException;

/** Implements {@link ExpectedFailure}. */
final class ExpectedFailureExtension implements InvocationInterceptor {
  @Override
  public void interceptTestMethod(
      Invocation<@Nullable Void> invocation,
      ReflectiveInvocationContext<Method> invocationContext,
      ExtensionContext extensionContext)
      throws Throwable {
    ExpectedFailure expected =
        Objects.requireNonNull(
            invocationContext.getExecutable().getAnnotation(ExpectedFailure.class));
    runExpectingFailure(invocation, expected.issue(), expected.message());
  }

  @Override
  public void interceptTestTemplateMethod(
      Invocation<@Nullable Void> invocation,
      ReflectiveInvocationContext<Method> invocationContext,
      ExtensionContext extensionContext)
      throws Throwable {
    interceptTestMethod(invocation, invocationContext, extensionContext);
  }

  static void runExpectingFailure(
      Invocation<@Nullable Void> invocation, String issue, String message) throws Throwable {
    if (message.isBlank()) {
      throw new IllegalArgumentException("the message of known issue " + issue + " is blank");
    }
    try {
      invocation.proceed();
    } catch (AssertionError failure) {
      if (!String.valueOf(failure.getMessage()).contains(message)) {
        throw failure;
      }
      throw new TestAbortedException("known issue " + issue + ": " + message, failure);
    }
    throw new AssertionError(
        "the test of known issue %s passed; remove @ExpectedFailure and its entry in KNOWN-ISSUES.md"
            .formatted(issue));
  }
}
