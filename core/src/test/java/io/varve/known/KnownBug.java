package io.varve.known;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.extension.ExtendWith;

/**
 * Marks a test that shows an open bug of the README's known issues. It is reported as skipped while
 * it fails for the bug's own reason. It fails if it passes, or fails for another reason.
 */
@Target(ElementType.METHOD)
@Retention(RetentionPolicy.RUNTIME)
@ExtendWith(ExpectedFailure.class)
public @interface KnownBug {
  String id();

  /** A regular expression that is found in the failure, or in one of its causes. */
  String failsWith();

  Needs needs() default Needs.NOTHING;

  /** What it takes for the bug to show. A test that needs anything never fails the build. */
  enum Needs {
    NOTHING,
    LUCK,
    /** An idle machine of 32 cores. */
    FULL_LOAD
  }
}
