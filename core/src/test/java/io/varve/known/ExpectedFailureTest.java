package io.varve.known;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.opentest4j.TestAbortedException;

final class ExpectedFailureTest {
  @KnownBug(id = "X1", failsWith = "counted tw.ce")
  void certain() {}

  @KnownBug(id = "X2", failsWith = "counted twice", needs = KnownBug.Needs.LUCK)
  void lucky() {}

  @Test
  void onlyTheBugsOwnFailureIsExpected() throws Exception {
    assertThat(verdict("certain", "a row counted twice")).isInstanceOf(TestAbortedException.class);
    assertThat(verdict("certain", "no port"))
        .isInstanceOf(AssertionError.class)
        .hasMessageContaining("another reason");
    assertThat(verdict("certain", null))
        .isInstanceOf(AssertionError.class)
        .hasMessageContaining("take the mark off");
  }

  @Test
  void aTestThatNeedsLuckNeverFails() throws Exception {
    assertThat(verdict("lucky", "no port")).isInstanceOf(TestAbortedException.class);
    assertThat(verdict("lucky", null)).isInstanceOf(TestAbortedException.class);
  }

  private Throwable verdict(String method, String failure) throws NoSuchMethodException {
    return ExpectedFailure.verdict(
        getClass().getDeclaredMethod(method).getAnnotation(KnownBug.class),
        () -> {
          if (failure != null) {
            throw new IllegalStateException(failure);
          }
          return null;
        });
  }
}
