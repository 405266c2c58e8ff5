package io.varve.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.varve.known.KnownBug;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import software.amazon.awssdk.core.exception.AbortedException;
import software.amazon.awssdk.core.exception.ApiCallTimeoutException;

/** The SDK's cache of credentials throws an {@code IllegalStateException} if it is interrupted. */
final class S3DeadlinesTest {
  private static final S3Deadlines PASSED = new S3Deadlines(Duration.ofNanos(1), 1);

  private final AtomicInteger tries = new AtomicInteger();

  private String answerAt(int attempt) {
    if (tries.incrementAndGet() < attempt) {
      throw new IllegalStateException("Interrupted waiting to refresh a cached value.");
    }
    return "answer";
  }

  @Test
  void aDeadlineThatPassesWhileCredentialsAreFetchedIsATimeout() {
    String answer = PASSED.send(0, _ -> answerAt(3));
    assertThat(answer).isEqualTo("answer");
    assertThatThrownBy(() -> PASSED.send(0, _ -> answerAt(100)))
        .isInstanceOf(ApiCallTimeoutException.class);
  }

  @Test
  void theSameFailureBeforeTheDeadlineIsNotRepeated() {
    var distant = new S3Deadlines(Duration.ofHours(1), 1);
    assertThatThrownBy(() -> distant.send(0, _ -> answerAt(2)))
        .isInstanceOf(IllegalStateException.class);
  }

  /** K19 */
  @Test
  void anUploadIsFirstGivenUpByThePaceOfThoseBeforeIt() {
    int bytes = 4 << 20;
    TransferPace pace = new TransferPace();
    assertThat(limitsOf(bytes, new TransferPace())).containsExactly(18L, 20L);

    pace.note(bytes, Duration.ofMillis(250).toNanos());
    pace.note(10, Duration.ofSeconds(1).toNanos());
    assertThat(limitsOf(bytes, pace)).containsExactly(3L, 20L);

    pace.note(bytes, Duration.ofSeconds(2).toNanos());
    assertThat(limitsOf(bytes, pace)).containsExactly(10L, 20L);

    pace.note(bytes, Duration.ofMinutes(1).toNanos());
    assertThat(limitsOf(bytes, pace)).containsExactly(18L, 20L);
  }

  /** A second try that hangs is ended only by the socket's 20 s of silence. */
  @Test
  @KnownBug(id = "N3101", failsWith = "seconds for each try")
  void aSecondTryIsGivenUpByThatPaceToo() {
    int bytes = 16 << 20;
    TransferPace pace = new TransferPace();
    pace.note(bytes, Duration.ofMillis(250).toNanos());

    assertThat(limitsOf(bytes, pace)).as("seconds for each try").allMatch(limit -> limit < 20);
  }

  /** The seconds that each try gets, if the first times out. */
  private static List<Long> limitsOf(int bytes, TransferPace pace) {
    List<Long> limits = new ArrayList<>();
    return S3Deadlines.USUAL.transfer(
        bytes,
        pace,
        limit -> {
          limits.add(limit.apiCallTimeout().orElseThrow().toSeconds());
          if (limits.size() == 1) {
            throw ApiCallTimeoutException.create(1);
          }
          return limits;
        });
  }

  private String abortOnce(Duration limit) {
    return new S3Deadlines(limit, Long.MAX_VALUE)
        .send(
            0,
            _ -> {
              if (tries.incrementAndGet() == 1) {
                throw AbortedException.create("Thread was interrupted");
              }
              return "answered";
            });
  }

  @Test
  void aRequestThatItsTimerHasAbortedIsRepeated() {
    assertThat(abortOnce(Duration.ofNanos(1))).isEqualTo("answered");
  }

  @Test
  void oneThatFailsInTimeOrIsInterruptedByItsOwnerIsNot() {
    assertThatThrownBy(() -> abortOnce(Duration.ofDays(1))).isInstanceOf(AbortedException.class);

    tries.set(0);
    Thread.currentThread().interrupt();
    try {
      assertThatThrownBy(() -> abortOnce(Duration.ofNanos(1))).isInstanceOf(AbortedException.class);
    } finally {
      assertThat(Thread.interrupted()).isTrue();
    }
  }
}
