package io.varve.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.timeline.command.Command;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Writers wait while too many small segments wait for merges, and go on once those are done. */
final class MergeBacklogsTest {
  private static final int LIMIT = 90;

  private final Script script = new Script(withFewSegments(), Shape.withStores(2));
  private final Network.Gate merges = script.hold(Command.Merge.class.getSimpleName(), _ -> true);

  private static World withFewSegments() {
    World world = new World(1);
    world.maxUnmergedSegments = LIMIT;
    return world;
  }

  @BeforeEach
  void letStreamsCommit() {
    script.commits.open();
  }

  @ParameterizedTest
  @ValueSource(ints = {500, 4_000})
  void pushesAreRefused(int gapMillis) {
    Producer producer = new Producer(script.cluster, 0);
    expectToWait(
        gapMillis,
        () -> {
          if (!producer.busy()) {
            producer.push(List.of(Script.HOUR), _ -> {});
          }
        });
  }

  @Test
  void streamsWait() {
    expectToWait(500, () -> script.cluster.broker.produce(0, Script.HOUR, 1));
  }

  private void expectToWait(int gapMillis, Runnable send) {
    for (int step = 0; step < 4 * LIMIT; step++) {
      send.run();
      script.world.run(gapMillis);
    }
    assertThat(script.bucket().committed()).hasSizeBetween(LIMIT / 2, LIMIT);

    long before = committedRows();
    merges.open();
    for (int step = 0; step < 60; step++) {
      send.run();
      script.world.run(500);
    }
    assertThat(committedRows() - before).isGreaterThan(20);
    assertThat(script.bucket().committed()).hasSizeLessThan(LIMIT / 2);
  }

  private long committedRows() {
    return script.cluster.ledger.rows().stream()
        .filter(row -> row.committedAt != Row.NEVER)
        .count();
  }
}
