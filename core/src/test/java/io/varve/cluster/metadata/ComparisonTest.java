package io.varve.cluster.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.base.VirtualLoop;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ComparisonTest {
  private static final long NEVER = 1_000_000_000;
  private static final long REFUSED = -1;

  private final VirtualLoop loop = new VirtualLoop();

  /** Each supplier gives the milliseconds that a try takes. */
  private CompletableFuture<Boolean> compare(LongSupplier here, LongSupplier elsewhere) {
    return new Dependency() {
      @Override
      public String name() {
        return "storage";
      }

      @Override
      public CompletableFuture<?> tryElsewhere() {
        return after(elsewhere.getAsLong());
      }

      @Override
      public CompletableFuture<?> tryHere() {
        return after(here.getAsLong());
      }
    }.isCutOff(Duration.ofSeconds(1), loop);
  }

  private CompletableFuture<?> after(long millis) {
    if (millis == REFUSED) {
      return CompletableFuture.failedFuture(new VarveException(ErrorCode.UNAVAILABLE, "refused"));
    }
    var done = new CompletableFuture<Boolean>();
    loop.schedule(Duration.ofMillis(millis), () -> done.complete(true));
    return done;
  }

  private long now() {
    return loop.nanos() / 1_000_000;
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 200, 1_100, 3_000, 8_000})
  void aNodeIsCutOffHoweverSlowlyTheOthersSucceed(long millis) {
    var silent = compare(() -> NEVER, () -> millis);
    var refused = compare(() -> REFUSED, () -> millis);

    loop.run(999);
    assertThat(silent).isNotDone();
    assertThat(refused).isNotDone();
    loop.run(Math.max(2 * millis + 1, 5 * millis - 999));
    assertThat(silent).isCompletedWithValue(true);
    assertThat(refused).isCompletedWithValue(true);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 200, 1_100, 3_000, 8_000})
  void norIsItWhileItTakesThreeTimesAsLong(long millis) {
    var verdict = compare(() -> 3 * millis, () -> millis);
    loop.run(60_000);

    assertThat(verdict).isCompletedWithValue(false);
  }

  @Test
  void oneLostRequestDecidesNothing() {
    var verdict = compare(() -> now() < 20 ? NEVER : 10, () -> 10);
    loop.run(60_000);

    assertThat(verdict).isCompletedWithValue(false);
  }

  @Test
  void aStallOfAllThatBeginsMeanwhileIsNoCut() {
    var verdict = compare(() -> NEVER, () -> now() < 900 ? 1 : now() < 20_000 ? NEVER : REFUSED);
    loop.run(60_000);

    assertThat(verdict).isCompletedWithValue(false);
  }

  @Test
  void anOutageThatEndsOnlyForTheOthersIsACut() {
    var verdict = compare(() -> NEVER, () -> now() < 10_000 ? NEVER : 10);
    loop.run(12_000);

    assertThat(verdict).isCompletedWithValue(true);
  }

  @ParameterizedTest
  @ValueSource(longs = {100, 1_000, 5_000})
  void delaysThatVaryWidelyForAllSeldomPassForACut(long meanMillis) {
    var random = new SplittableRandom(1);
    LongSupplier delay = () -> (long) (meanMillis * random.nextExponential());
    int cuts = 0;
    for (int i = 0; i < 1_000; i++) {
      var verdict = compare(delay, () -> LongStream.generate(delay).limit(2).min().orElseThrow());
      loop.run(100 * meanMillis);
      cuts += verdict.resultNow() ? 1 : 0;
    }

    assertThat(cuts).isLessThan(50);
  }
}
