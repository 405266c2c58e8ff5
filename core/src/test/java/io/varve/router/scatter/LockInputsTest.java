package io.varve.router.scatter;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.varve.base.Interval;
import io.varve.cluster.metadata.Metadata;
import io.varve.segment.SampleRows;
import io.varve.timeline.ReplaceLock;
import io.varve.timeline.TableView;
import io.varve.timeline.Timeline;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LockInputsTest {
  private static final long LOCK = 7;

  private int fetches;
  private Timeline now = lockedAs("t");
  private final LockInputs inputs = new LockInputs(leader(), Runnable::run);

  @Test
  void queriesOnOneLockShareItsInput() {
    List<Snapshot> read =
        IntStream.range(0, 100).mapToObj(_ -> inputs.get(LOCK, now).join()).toList();

    assertThat(fetches).as("copies of one lock's input").isOne();
    assertThat(read).allSatisfy(each -> assertThat(each).isSameAs(read.getFirst()));
  }

  @Test
  void theCopyOutlivesNeitherATablesNameNorTheLock() {
    var _ = inputs.get(LOCK, now).join();

    now = lockedAs("renamed");

    assertThat(inputs.get(LOCK, now).join().timeline().table("renamed")).isNotNull();
    assertThatThrownBy(() -> inputs.get(LOCK, Timeline.ofTables(9, 9, now.tables())).join())
        .hasMessageContaining("is not running");
  }

  private static Timeline lockedAs(String name) {
    var table = new TableView(1, name, SampleRows.schema(List.of()), List.of());
    var lock =
        new ReplaceLock(LOCK, name, table.schema(), Interval.ALL, LOCK, 0, List.of(), false, false);
    return new Timeline(LOCK, 1, List.of(table), List.of(), List.of(), List.of(lock), List.of());
  }

  private Metadata leader() {
    return (Metadata)
        Proxy.newProxyInstance(
            Metadata.class.getClassLoader(),
            new Class<?>[] {Metadata.class},
            (_, _, _) -> {
              fetches++;
              return CompletableFuture.completedFuture(now);
            });
  }
}
