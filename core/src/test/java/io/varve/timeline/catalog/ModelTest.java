package io.varve.timeline.catalog;

import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Runs {@link Model} on many seeds. {@code -Dvarve.seeds=N} sets how many. */
final class ModelTest {
  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("varve.seeds", 100));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void everyPromiseHoldsAfterEveryStep(int seed) {
    new Model(seed).run(300);
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void andBesideClosingsAndNamedSnapshots(int seed) {
    new Model(seed).runClosing(200);
  }
}
