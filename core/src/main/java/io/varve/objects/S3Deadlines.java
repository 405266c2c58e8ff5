package io.varve.objects;

import io.varve.base.Clock;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.function.Function;
import software.amazon.awssdk.awscore.AwsRequestOverrideConfiguration;
import software.amazon.awssdk.core.exception.ApiCallTimeoutException;
import software.amazon.awssdk.core.exception.SdkClientException;

/**
 * Repeats a request whose reply proves nothing, or that takes too long. A socket's timeout would
 * not do: it covers only reads, and must allow for the slowest. Each try gets twice the slack of
 * the last, so that one lost request costs little and a slow server still gets through.
 *
 * @param slack what the first try may take beyond its bytes' time at the slowest speed
 */
record S3Deadlines(Duration slack, long slowestBytesASecond) {
  /** Amazon advises trying a small request again after 2 s, and again after 4 s more. */
  static final S3Deadlines USUAL = new S3Deadlines(Duration.ofSeconds(2), 256 << 10);

  /** They add up to 30 s. SeaweedFS holds writes for 15 s after it starts. */
  private static final int TRIES = 4;

  private static final int FAR_SLOWER = 4;

  /** Thrown for a reply that looks like a success, and does not show one. */
  static final class Unproven extends RuntimeException {
    private static final long serialVersionUID = 1;

    Unproven(String how) {
      super("The reply " + how);
    }
  }

  /** How long a try may take. The first is 1. */
  Duration limitOf(int nthTry, long bytes) {
    return slack.multipliedBy(1L << (nthTry - 1)).plusSeconds(bytes / slowestBytesASecond);
  }

  /** Makes a request, which must pass on the configuration that it is given. */
  <T> T send(long bytes, Function<AwsRequestOverrideConfiguration, T> request) {
    return send(bytes, limitOf(1, bytes), request);
  }

  /** The same, but the first try is given up once it is far slower than the transfers before it. */
  <T> T transfer(
      long bytes, TransferPace pace, Function<AwsRequestOverrideConfiguration, T> request) {
    Duration first = limitOf(1, bytes);
    Duration likely = pace.timeFor(bytes);
    if (likely != null) {
      first = Collections.min(List.of(first, slack.plus(likely.multipliedBy(FAR_SLOWER))));
    }
    long start = Clock.SYSTEM.nanos();
    T reply = send(bytes, first, request);
    pace.note(bytes, Clock.SYSTEM.nanos() - start);
    return reply;
  }

  private <T> T send(
      long bytes, Duration first, Function<AwsRequestOverrideConfiguration, T> request) {
    for (int tries = 1; ; tries++) {
      Duration limit = tries == 1 ? first : limitOf(tries, bytes);
      long start = Clock.SYSTEM.nanos();
      try {
        return request.apply(
            AwsRequestOverrideConfiguration.builder().apiCallTimeout(limit).build());
      } catch (Unproven e) {
        if (tries == TRIES) {
          throw e;
        }
      } catch (SdkClientException | IllegalStateException | UncheckedIOException e) {
        // The SDK ends a request by interrupting it, and what that throws depends on where it was.
        boolean timedOut =
            e instanceof ApiCallTimeoutException
                || (Clock.SYSTEM.nanos() - start >= limit.toNanos()
                    && !Thread.currentThread().isInterrupted());
        if (!timedOut) {
          throw e;
        }
        if (tries == TRIES) {
          throw e instanceof SdkClientException
              ? e
              : ApiCallTimeoutException.create("No answer within " + limit.toSeconds() + " s", e);
        }
      }
    }
  }
}
