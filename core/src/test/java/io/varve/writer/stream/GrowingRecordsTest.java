package io.varve.writer.stream;

import static io.varve.writer.stream.WriterRig.STREAM;
import static io.varve.writer.stream.WriterRig.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.varve.cluster.metadata.CommandSink;
import io.varve.cluster.node.StreamKeys;
import io.varve.schema.Column;
import io.varve.schema.ColumnType;
import io.varve.schema.Transform;
import io.varve.timeline.command.Command;
import io.varve.timeline.command.Outcome;
import io.varve.writer.env.WriterEnv;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Records whose rows are a hundred times their size are decoded a few at a time. */
final class GrowingRecordsTest {
  private static final int RECORDS = 120;
  private static final List<Long> IDS = LongStream.range(0, RECORDS).boxed().toList();

  private final WriterRig rig = new WriterRig(1);

  private void define(String where) {
    List<String> names = IntStream.range(0, 100).mapToObj(i -> "c" + i).toList();
    if (rig.table().schema().transform() == null) {
      rig.putTable(
          names.stream().map(name -> new Column(name, ColumnType.STRING)).toArray(Column[]::new));
    }
    Transform copies =
        Transform.of(
            List.of(new Column("text", ColumnType.STRING)),
            names.stream().map(name -> new Transform.Derived(name, "UPPER(text)")).toList(),
            where);
    rig.meta.done(
        new Command.PutTable(rig.request(), TABLE, rig.table().schema().transformedBy(copies)));
  }

  private void produce() {
    for (long id : IDS) {
      rig.topic.add(
          0, WriterRig.row(0, id).replace("}", ",\"text\":\"" + id + "a".repeat(4_000) + "\"}"));
    }
    rig.loop.run(30_000);
  }

  @Test
  void aStreamStaysNearItsShareOfMemory() {
    rig.memoryBytes = 4 << 20;
    define(null);
    rig.withStream();
    produce();

    assertThat(rig.committed()).isEqualTo(IDS);
    assertThat(rig.meta.applied(Command.CommitAppend.class)).hasSizeGreaterThan(6);
  }

  @Test
  void soDoesAReplay() {
    define("1 / (id - id) = 0");
    rig.withStream();
    produce();
    rig.meta.done(new Command.DeleteStream(rig.request(), TABLE, STREAM));
    define(null);
    rig.withStream();
    WriterEnv env = rig.env();
    CommandSink atOnce =
        command -> {
          CompletableFuture<Outcome> outcome = rig.meta.submit(command);
          rig.loop.run(100);
          return outcome;
        };
    var rewriter =
        new RejectRewriter(
            new WriterEnv(env.background(), env.objects(), atOnce, env.objectKeys(), env.metrics()),
            new StreamKeys(List.of()),
            rig::request);

    while (!rig.progress().rejectedFiles().isEmpty()) {
      assertThat(
              rewriter
                  .replay(
                      rig.table(),
                      STREAM,
                      rig.progress().rejectedFiles(),
                      List.of(),
                      List.of(),
                      0,
                      0)
                  .rows())
          .isBetween(1L, RECORDS / 2L);
    }
    assertThat(rig.committed()).isEqualTo(IDS);
  }
}
