package io.varve.known;

import java.lang.reflect.Method;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;
import org.opentest4j.TestAbortedException;

/** Runs the tests that are marked {@link KnownBug}. */
final class ExpectedFailure implements InvocationInterceptor {
  @Override
  public void interceptTestMethod(
      Invocation<Void> test, ReflectiveInvocationContext<Method> method, ExtensionContext context)
      throws Throwable {
    throw verdict(method.getExecutable().getAnnotation(KnownBug.class), test);
  }

  @Override
  public void interceptTestTemplateMethod(
      Invocation<Void> test, ReflectiveInvocationContext<Method> method, ExtensionContext context)
      throws Throwable {
    interceptTestMethod(test, method, context);
  }

  /** An abort if all is as expected, and otherwise a failure. */
  static Throwable verdict(KnownBug bug, Invocation<Void> test) {
    try {
      test.proceed();
    } catch (TestAbortedException skipped) {
      return skipped;
    } catch (Throwable failure) {
      return shows(bug, failure)
          ? new TestAbortedException(bug.id() + " is still open: " + failure, failure)
          : surprise(bug, "failed for another reason: " + failure, failure);
    }
    return surprise(bug, "did not show. If it is fixed, take the mark off.", null);
  }

  private static boolean shows(KnownBug bug, Throwable failure) {
    return Stream.iterate(failure, Objects::nonNull, Throwable::getCause)
        .map(Throwable::toString)
        .anyMatch(Pattern.compile(bug.failsWith(), Pattern.DOTALL).asPredicate());
  }

  private static Throwable surprise(KnownBug bug, String what, Throwable cause) {
    String message = bug.id() + " " + what;
    return bug.needs() == KnownBug.Needs.NOTHING
        ? new AssertionError(message, cause)
        : new TestAbortedException(message, cause);
  }
}
