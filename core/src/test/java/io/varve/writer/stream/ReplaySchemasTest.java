package io.varve.writer.stream;

import static io.varve.writer.stream.WriterRig.STREAM;
import static io.varve.writer.stream.WriterRig.TABLE;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.cluster.api.RejectedRecord;
import io.varve.input.AvroSchema;
import io.varve.input.WriterSchema;
import io.varve.known.KnownBug;
import io.varve.timeline.StreamSpec;
import io.varve.timeline.catalog.Rules;
import io.varve.timeline.command.Command;
import io.varve.writer.source.RecordSource.SourceRecord;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Which registry a replay asks, after its stream has changed. */
final class ReplaySchemasTest {
  private static final WriterSchema OLD = new AvroSchema("\"long\"", List.of());
  private static final WriterSchema NEW = new AvroSchema("\"int\"", List.of());
  private static final WriterSchema WRONG =
      new AvroSchema("{\"type\": \"record\", \"name\": \"Empty\", \"fields\": []}", List.of());

  private final WriterRig rig = new WriterRig(1);
  private String topic = "topic";

  @Test
  void eachRecordGetsItsOwnThroughChangesAndADeletion() {
    rejectOneUnder("old");
    rejectOneUnder("new");
    rig.meta.done(new Command.DeleteStream(rig.request(), TABLE, STREAM));
    rejectOneUnder("old");

    assertThat(resolved()).map(SourceRecord::schema).containsExactly(OLD, NEW, OLD);

    rig.meta.done(new Command.DiscardRejects(rig.request(), TABLE, STREAM, Long.MAX_VALUE));
    rig.meta.apply(new Command.Tick());
    rig.meta.apply(new Command.Tick());
    assertThat(rig.progress().formerSources()).isEmpty();
  }

  @Test
  void aSchemaThatItsRecordContradictsGivesWayWithinTheSameTopic() {
    rejectOneUnder("wrong");
    read("new");
    assertThat(resolved()).map(SourceRecord::schema).containsExactly(NEW);

    rig.topic.recreate(1);
    rig.meta.done(new Command.ResetStream(rig.request(), TABLE, STREAM, Map.of()));
    rig.loop.run(1_000);
    assertThat(resolved()).map(SourceRecord::schema).containsExactly(WRONG);
  }

  @Test
  void aCorrectedRegistryIsAskedOnlyForRecordsOfItsOwnTopic() {
    rejectOneUnder("empty");
    read("new");
    assertThat(resolved()).map(SourceRecord::schema).containsExactly(NEW);

    rig.topic.recreate(1);
    rig.meta.done(new Command.ResetStream(rig.request(), TABLE, STREAM, Map.of()));
    rig.loop.run(1_000);
    assertThat(resolved().getFirst().problem()).contains("ignoreMoves");
  }

  @Test
  void aRecordStaysWhileItsRegistryIsGone() {
    rejectOneUnder("gone");
    rejectOneUnder("new");

    assertThat(resolved().getFirst().problem()).contains("It is gone.", "ignoreMoves");
    assertThat(resolved().getLast().schema()).isEqualTo(NEW);
  }

  @Test
  void aRecordThatFailsUnderItsFormerRegistryNamesTheWayOut() {
    rejectOneUnder("old");
    read("new");
    var schemas =
        new ReplaySchemas(
            rig.table().schema(),
            requireNonNull(rig.table().stream(STREAM)),
            rig.progress().formerSources(),
            _ -> records -> records);

    assertThat(
            schemas
                .explained(new RejectedRecord(0, 0, "it is cut short", new byte[0], 0, 1, null))
                .reason())
        .contains("it is cut short", "ignoreMoves");
  }

  @Test
  void aMoveToAnotherTopicUnderEarlierRulesHoldsItsRecordsBack() {
    rig.meta.rules = Rules.V4;
    rejectOneUnder("old");
    assertThat(resolved()).map(SourceRecord::schema).containsExactly(OLD);

    topic = "another";
    rig.topic.recreate(1);
    read("new");
    assertThat(resolved().getFirst().problem()).contains("ignoreMoves");

    rig.meta.rules = Rules.V5;
    rejectOneUnder("new");
    assertThat(resolved().getFirst().problem()).contains("ignoreMoves");
    assertThat(resolved().getLast().schema()).isEqualTo(NEW);
  }

  /** The catalog is then the same as if the stream had always had its present registry. */
  @Test
  @KnownBug(id = "W55", failsWith = "the schema that it came with")
  void aMoveToAnotherRegistryAloneUnderEarlierRulesIsKnownToo() {
    rig.meta.rules = Rules.V4;
    rejectOneUnder("old");
    read("new");

    assertThat(resolved().getFirst().schema()).as("the schema that it came with").isNotEqualTo(NEW);
  }

  private void rejectOneUnder(String registry) {
    read(registry);
    rig.topic.add(0, "\0\0\0\0\1\2");
    rig.loop.run(2_000);
  }

  private void read(String url) {
    var registry = new StreamSpec.Registry(url, null, null);
    var spec =
        new StreamSpec(
            topic, Map.of(), "avro", 1, StreamSpec.StartAt.EARLIEST, null, registry, Map.of());
    rig.meta.done(new Command.PutStream(rig.request(), TABLE, STREAM, spec));
    rig.loop.run(1_000);
  }

  private List<SourceRecord> resolved() {
    List<RejectedRecord> kept =
        rig.progress().rejectedFiles().stream()
            .flatMap(file -> RejectedRecord.load(rig.objects, file).records().stream())
            .toList();
    return new ReplaySchemas(
            rig.table().schema(),
            requireNonNull(rig.table().stream(STREAM)),
            rig.progress().formerSources(),
            spec -> records -> records.stream().map(record -> answer(spec, record)).toList())
        .resolve(kept);
  }

  private static SourceRecord answer(StreamSpec spec, SourceRecord record) {
    if (record.problem() != null || spec.registry() == null) {
      return record;
    }
    return switch (requireNonNull(spec.registry()).url()) {
      case "old" -> record.with(OLD, null);
      case "new" -> record.with(NEW, null);
      case "wrong" -> record.with(WRONG, null);
      case "empty" -> record.with(null, "schema 1: not found");
      default -> throw new VarveException(ErrorCode.UNAVAILABLE, "It is gone.");
    };
  }
}
