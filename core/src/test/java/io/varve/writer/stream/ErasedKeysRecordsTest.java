package io.varve.writer.stream;

import static io.varve.writer.stream.WriterRig.STREAM;
import static io.varve.writer.stream.WriterRig.TABLE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.varve.base.Interval;
import io.varve.cluster.ErasedRows;
import io.varve.input.RecordReader;
import io.varve.timeline.JobSpec;
import io.varve.timeline.Node;
import io.varve.timeline.Tombstones;
import io.varve.timeline.command.Command;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A key's records from before its erasure stay out, whatever becomes of the stream. */
final class ErasedKeysRecordsTest {
  private static final long KEY = 7;

  private final WriterRig rig = new WriterRig(1).withStream();

  @Test
  void afterAStopForOffsetsThatHaveExpired() {
    send(1, 2, KEY, 8);
    eraseTheKey(true);
    rig.topic.expire(0, 2);

    reset(0);
    reset(Command.ResetStream.EARLIEST);

    assertThat(rig.committed()).filteredOn(id -> id == 8).hasSize(2);
    assertThat(rig.committed()).as("the erased key's rows").containsOnlyOnce(KEY);
  }

  @Test
  void afterTheStreamWasDeletedAndMadeAgain() {
    send(KEY);
    rig.meta.done(new Command.DeleteStream(rig.request(), TABLE, STREAM));
    send(KEY, 8);
    eraseTheKey(true);

    rig.withStream().loop.run(3_000);

    assertThat(rig.committed()).contains(8L);
    assertThat(rig.committed()).as("the erased key's rows").containsOnlyOnce(KEY);
  }

  /** N4512: a stream that waits behind an open transaction has neither an error nor a backlog. */
  @Test
  void afterAnErasureThatDidNotWaitForTheStream() {
    send(KEY);
    eraseTheKey(false);

    rig.topic.stamp = 0;
    send(KEY, 8);
    assertThat(rig.committed()).as("after an older record").containsExactlyInAnyOrder(KEY, 8L);
    rig.topic.stamp = Long.MAX_VALUE / 2;
    send(KEY);
    assertThat(rig.committed()).as("after a later one").containsExactlyInAnyOrder(KEY, 8L, KEY);
  }

  private void send(long... ids) {
    for (long id : ids) {
      rig.topic.add(0, WriterRig.row(1, id));
    }
    rig.loop.run(3_000);
  }

  private void reset(long offset) {
    rig.meta.done(new Command.ResetStream(rig.request(), TABLE, STREAM, Map.of(0, offset), true));
    rig.loop.run(3_000);
  }

  /** Leaves a tombstone as a worker would, but takes no row away. */
  private void eraseTheKey(boolean waits) {
    var reader = new RecordReader(rig.table().schema());
    assertThat(reader.add(WriterRig.row(1, KEY).getBytes(UTF_8), null)).isNull();
    List<Integer> columns = List.of(0, WriterRig.ID);
    var form =
        new Tombstones.Form(
            columns, columns, List.of(), List.of(), 0, Tombstones.Scope.OLDER_RECORDS);
    var tombstones =
        new Tombstones(form, Interval.ALL, ErasedRows.sums(reader.finish(), form).getFirst());
    var spec =
        new JobSpec(
            TABLE,
            Interval.ALL,
            "",
            null,
            JobSpec.Kind.DELETE,
            JobSpec.Mode.FINAL,
            null,
            null,
            null,
            List.of());
    long worker =
        rig.meta.done(new Command.OpenSession(rig.request(), "worker", Node.WORKER, "h:1", "h:2"));
    long job = rig.meta.done(new Command.SubmitJob(rig.request(), spec.awaitingStreams(waits)));
    rig.loop.run(500);
    long lock = rig.meta.done(new Command.ClaimJob(rig.request(), job, worker));
    var left = new Tombstones.Left(List.of(tombstones), 0);
    rig.meta.done(new Command.CommitReplace(lock, null, null, 0, null, left, null));
    rig.loop.run(500);
  }
}
