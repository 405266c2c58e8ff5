package io.varve.router.ingest;

import static io.varve.writer.stream.WriterRig.STREAM;
import static io.varve.writer.stream.WriterRig.TABLE;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.varve.timeline.StreamProgress;
import io.varve.timeline.TableView;
import io.varve.timeline.Timeline;
import io.varve.timeline.command.Command;
import io.varve.writer.stream.WriterRig;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a router tells of a stream while its queries are behind the leader. */
class ServedOffsetsTest {
  private final WriterRig rig = new WriterRig(1).withStream();

  @Test
  void committedRowsAreNotCalledReadBeforeQueriesHaveThem() {
    Timeline earlier = afterCommitting(5);
    Timeline latest = afterCommitting(5);

    assertThat(offsets().at(earlier, latest)).isEqualTo(Map.of(0, 5L));
    assertThat(offsets().haveAllCommitted(earlier, latest)).isFalse();
    assertThat(offsets().at(latest, latest)).isEqualTo(Map.of(0, 10L));
  }

  @Test
  void thatHoldsAcrossAChangeOfTasks() {
    Timeline first = afterCommitting(5);
    var _ = afterCommitting(5);
    rig.restartWriter();
    Timeline idle = afterCommitting(0);
    rig.meta.done(new Command.RenewLeases());

    assertThat(offsets().at(first, rig.meta.timeline())).isEqualTo(Map.of(0, 5L));
    assertThat(offsets().at(idle, rig.meta.timeline())).isEqualTo(Map.of(0, 10L));
    Timeline latest = afterCommitting(5);
    assertThat(offsets().at(idle, latest).get(0)).isLessThanOrEqualTo(10);
  }

  @ParameterizedTest
  @ValueSource(longs = {Command.ResetStream.EARLIEST, Command.ResetStream.LATEST})
  void aStreamThatHasNotFoundItsStartIsStarting(long end) {
    rig.meta.done(new Command.ResetStream(rig.request(), TABLE, STREAM, Map.of(0, end)));
    assertThat(StreamStatusReader.state(offsets().stream(), null, progress()))
        .isEqualTo("starting");

    rig.loop.run(1_000);
    assertThat(StreamStatusReader.state(offsets().stream(), null, progress())).isEqualTo("running");
  }

  private Timeline afterCommitting(int rows) {
    rig.produce(0, 0, rows);
    rig.loop.run(2_000);
    return rig.meta.timeline();
  }

  private StreamProgress progress() {
    return rig.meta.progress(TABLE, STREAM).join();
  }

  private ServedOffsets offsets() {
    TableView table = rig.meta.timeline().requireTable(TABLE);
    return new ServedOffsets(table, requireNonNull(table.stream(STREAM)), progress());
  }
}
