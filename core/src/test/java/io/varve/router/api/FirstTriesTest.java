package io.varve.router.api;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.varve.base.Interval;
import io.varve.base.VirtualLoop;
import io.varve.cluster.link.MemoryMetadata;
import io.varve.schema.Column;
import io.varve.schema.Granularity;
import io.varve.schema.TableSchema;
import io.varve.schema.TimeSpec;
import io.varve.timeline.command.Command;
import io.varve.timeline.command.Outcome;
import io.varve.timeline.command.RequestKey;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

final class FirstTriesTest {
  private static final RequestKey KEY = new RequestKey(RequestKey.Kind.LOCK, 1, 2);
  private static final Interval HOUR = new Interval(0, 3_600_000);

  private final MemoryMetadata meta = new MemoryMetadata(new VirtualLoop());
  private final FirstTries router = new FirstTries(new CatalogLink(meta, meta, null));

  @Test
  void aTryThatMetNoQuorumStillBoundsItsRepeatsCut() {
    var time = new TimeSpec("ts", TimeSpec.Format.MILLIS);
    var schema =
        new TableSchema(time, List.of(Column.TIME), Granularity.HOUR, List.of(), List.of(), null);
    meta.apply(new Command.PutTable(1, "t", schema));
    meta.setQuorum(false);
    assertThatThrownBy(this::announce).hasMessageContaining("quorum");
    meta.setQuorum(true);
    var other = new Command.LockReplace(2, "t", HOUR, null, Duration.ofMinutes(1), 0, false);
    meta.apply(new Command.CommitReplace(meta.apply(other).expect(Outcome.Done.class).commit(), 0));

    assertThat(announce()).asString().contains("start anew");
  }

  private Outcome announce() {
    Command step = new Command.AnnounceBackfill(3, "t", HOUR).asTryOf(KEY);
    return router.once(KEY, null, _ -> completedFuture(meta.apply(step)), Outcome.Done::new).join();
  }
}
