package io.varve.writer.stream;

import static io.varve.writer.stream.WriterRig.STREAM;
import static io.varve.writer.stream.WriterRig.TABLE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.varve.base.Clock;
import io.varve.base.Interval;
import io.varve.base.Suspects;
import io.varve.cluster.ErasedRows;
import io.varve.cluster.api.RejectedRecord;
import io.varve.input.RecordReader;
import io.varve.schema.TableSchema;
import io.varve.schema.Transform;
import io.varve.timeline.JobSpec;
import io.varve.timeline.Node;
import io.varve.timeline.OlderRecords;
import io.varve.timeline.Tombstones;
import io.varve.timeline.Tombstones.Scope;
import io.varve.timeline.command.Command;
import io.varve.writer.source.RecordSource.SourceRecord;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** N3000 and N3001: a stream tells the records from before an erasure from those after it. */
final class OlderRecordsTest {
  private final WriterRig rig = new WriterRig(2).withStream();

  @Test
  void aResetReadsOnlyTheRecordsOfAKeyThatCameAfterItsErasure() {
    send(0, 7, 8);
    send(1, 9);
    erase(Scope.OLDER_RECORDS, 7);
    send(0, 7);
    send(1, 9);
    erase(Scope.OLDER_RECORDS, 9);
    assertThat(rig.committed()).containsExactlyInAnyOrder(7L, 8L, 9L, 7L, 9L);

    reset(Map.of(0, 0L, 1, 0L));

    assertThat(rig.committed()).containsExactlyInAnyOrder(7L, 8L, 9L, 7L, 9L, 8L, 7L);
    assertThat(rig.progress().filtered()).isEqualTo(3);
  }

  @Test
  void anErasureDuringAReplayCoversAllThatWasReadBefore() {
    send(0, 8, 7);
    rig.feedLags = true;
    reset(Map.of(0, 0L));
    erase(Scope.OLDER_RECORDS, 7);
    rig.feedLags = false;
    rig.restartWriter();
    rig.loop.run(3_000);

    assertThat(rig.committed()).containsExactlyInAnyOrder(8L, 7L, 8L);
  }

  @Test
  void aRecordIsNewIfItTakesTheOffsetOfOneThatKafkaLost() {
    send(0, 8, 7, 7, 7);
    erase(Scope.OLDER_RECORDS, 7);
    rig.topic.cutBack(0, 2);
    rig.loop.run(3_000);
    reset(Map.of(0, 2L));
    send(0, 7);

    assertThat(rig.committed()).hasSize(5);
  }

  @Test
  void aDoubtfulRecordIsDroppedIfItIsOlderAndElseRejected() {
    send(0, 7);
    erase(Scope.ANY_INPUT, 7);
    reset(Map.of(0, 0L));
    send(0, 8, 7);

    assertThat(rig.committed()).containsExactlyInAnyOrder(7L, 8L);
    assertThat(rig.progress().filtered()).isOne();
    assertThat(rig.progress().rejected()).isOne();
  }

  @Test
  void anotherTopicGoesByItsTimesWhateverIsFilteredOrRejectedBeside() {
    TableSchema schema =
        rig.table().schema().transformedBy(Transform.of(List.of(), List.of(), "id <> 5"));
    var decoder =
        new ChunkDecoder(
            schema,
            Runnable::run,
            2,
            new SuspectRecords(Suspects.none(), 1, "s"),
            Clock.SYSTEM::wallMillis);
    int count = 2 * ChunkDecoder.MIN_SLICE_RECORDS;
    var older = new OlderRecords(count - 9, Map.of("first", List.of(0L)));
    decoder.leaveOut(
        new ErasedRows(List.of(tombstones(Scope.ANY_INPUT, 7).with(older)), null), "its mirror");
    List<String> values =
        List.of(WriterRig.row(1, 5), "no row", WriterRig.row(1, 7), WriterRig.row(1, 8));

    DecodedRecords chunk =
        decoder.decode(
            IntStream.range(0, count)
                .mapToObj(at -> {
                  byte[] value = values.get(at % 4).getBytes(UTF_8);
                  return new SourceRecord(0, at, 0, 0, at, value, value.length, null, null);
                })
                .toList(),
            0);

    assertThat(chunk.rows().rows().column(WriterRig.ID).values())
        .hasSize(count / 4)
        .containsOnly(8);
    assertThat(chunk.rejects()).extracting(RejectedRecord::offset).isSorted();
    assertThat(chunk.rejects())
        .filteredOn(each -> each.reason().equals(ErasedRows.DOUBT))
        .extracting(RejectedRecord::offset)
        .containsExactly(count - 6L, count - 2L);
    assertThat(chunk.filtered()).isEqualTo(count / 2 - 2);
  }

  private void send(int partition, long... ids) {
    for (long id : ids) {
      rig.topic.add(partition, WriterRig.row(1, id));
    }
    rig.loop.run(3_000);
  }

  private void reset(Map<Integer, Long> offsets) {
    rig.meta.done(new Command.ResetStream(rig.request(), TABLE, STREAM, offsets, true));
    rig.loop.run(3_000);
  }

  private Tombstones tombstones(Scope scope, long id) {
    var reader = new RecordReader(rig.table().schema());
    assertThat(reader.add(WriterRig.row(1, id).getBytes(UTF_8), null)).isNull();
    List<Integer> columns = List.of(0, WriterRig.ID);
    var form = new Tombstones.Form(columns, columns, List.of(), List.of(), 0, scope);
    return new Tombstones(form, Interval.ALL, ErasedRows.sums(reader.finish(), form).getFirst());
  }

  /** Leaves a tombstone as a worker would, but takes no row away. */
  private void erase(Scope scope, long id) {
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
    long job = rig.meta.done(new Command.SubmitJob(rig.request(), spec.awaitingStreams(true)));
    rig.loop.run(500);
    long lock = rig.meta.done(new Command.ClaimJob(rig.request(), job, worker));
    var left = new Tombstones.Left(List.of(tombstones(scope, id)), 0);
    rig.meta.done(new Command.CommitReplace(lock, null, null, 0, null, left, null));
    rig.loop.run(500);
  }
}
