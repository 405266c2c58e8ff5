package io.varve.router.ingest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.base.Version;
import io.varve.base.VirtualLoop;
import io.varve.cluster.api.WriterApi;
import io.varve.cluster.api.WriterApi.Append;
import io.varve.cluster.link.MemoryMetadata;
import io.varve.cluster.metadata.DefinitionChange;
import io.varve.input.InputFormat;
import io.varve.input.ReadingDigest;
import io.varve.rpc.Method;
import io.varve.rpc.Rpc;
import io.varve.schema.Column;
import io.varve.schema.Granularity;
import io.varve.schema.TableSchema;
import io.varve.schema.TimeSpec;
import io.varve.schema.Transform;
import io.varve.timeline.Node;
import io.varve.timeline.command.Command;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A router's requests, while their table is dropped and created again. */
class RecreatedTableTest implements Rpc {
  private static final String TABLE = "t";
  private static final TableSchema SCHEMA =
      new TableSchema(
          new TimeSpec("ts", TimeSpec.Format.MILLIS),
          List.of(Column.TIME),
          Granularity.HOUR,
          List.of(),
          List.of(),
          null);

  private record Sent(long tableId, CompletableFuture<?> reply) {}

  private final VirtualLoop loop = new VirtualLoop();
  private final MemoryMetadata meta = new MemoryMetadata(loop);
  private final List<Sent> sent = new ArrayList<>();
  private final CompletableFuture<Void> abandoned = new CompletableFuture<>();
  private final long first;
  private long requests;

  RecreatedTableTest() {
    for (String name : List.of("writer-1", "writer-2")) {
      meta.apply(new Command.OpenSession(++requests, name, Node.WRITER, name + ":1", name + ":2"));
    }
    first = recreate();
  }

  @Test
  void aBatchThatALostWriterMayHoldGoesToNoOtherTable() {
    CompletableFuture<?> answer = append();
    recreate();
    fail(ErrorCode.UNAVAILABLE);
    fail(ErrorCode.NOT_FOUND);

    assertThat(answer).isCompletedExceptionally();
    assertThat(sent).map(Sent::tableId).containsExactly(first, first);
  }

  @Test
  void oneThatHasWaitedOutItsSealGoesToNoOtherWriter() {
    CompletableFuture<?> answer = append();
    loop.run(WriterApi.SEAL_WAIT.toMillis());
    fail(ErrorCode.UNAVAILABLE);

    assertThat(answer).isCompletedExceptionally();
    assertThat(sent).hasSize(1);
  }

  @Test
  void aRouterThatHadNotHeardOfTheNewTableSendsTheBatchThere() {
    var _ = append();
    long second = recreate();
    fail(ErrorCode.NOT_FOUND);

    assertThat(sent).map(Sent::tableId).containsExactly(first, second);
  }

  @Test
  void itDoesNotOnceTheClientHasGivenUp() {
    CompletableFuture<?> answer = append();
    abandoned.complete(null);
    recreate();
    fail(ErrorCode.NOT_FOUND);

    assertThat(answer).isCompletedExceptionally();
    assertThat(sent).map(Sent::tableId).containsExactly(first);
  }

  @Test
  void rowsThatACommandHasMadeGoToNoTableThatWouldMakeOthers() {
    CompletableFuture<?> answer =
        new AppendForwarder(this, meta, meta, loop)
            .forward(
                new Append(TABLE, "p", 0, 1, InputFormat.NDJSON, new byte[1]),
                ReadingDigest.of(SCHEMA),
                abandoned);
    TableSchema filtering = SCHEMA.transformedBy(Transform.of(List.of(), List.of(), "FALSE"));
    meta.apply(new Command.PutTable(++requests, "other", filtering));
    meta.apply(new Command.RenameTable(++requests, TABLE, "other", true));
    fail(ErrorCode.NOT_FOUND);

    assertThatThrownBy(answer::join).hasMessageContaining("reads its input in another way");
    assertThat(sent).map(Sent::tableId).containsExactly(first);
  }

  @Test
  void aDropThatWasOvertakenIsNotTriedAgainOnTheNextTable() {
    CompletableFuture<Long> drop =
        new DefinitionChange(meta, meta, TABLE)
            .submit(seen -> {
              if (seen.requireTable(TABLE).id() == first) {
                recreate();
              }
              return new Command.DropTable(0, TABLE);
            });

    assertThatThrownBy(drop::join).hasMessageContaining("created again");
    assertThat(meta.current().table(TABLE)).isNotNull();
  }

  private long recreate() {
    meta.apply(new Command.DropTable(++requests, TABLE));
    meta.apply(
        new Command.Define(
            ++requests, TABLE, meta.current().commit(), new Command.PutTable(0, TABLE, SCHEMA)));
    return meta.current().requireTable(TABLE).id();
  }

  private CompletableFuture<?> append() {
    return new AppendForwarder(this, meta, meta, loop)
        .forward(new Append(TABLE, "p", 0, 1, InputFormat.NDJSON, new byte[1]), abandoned);
  }

  private void fail(ErrorCode code) {
    sent.getLast().reply().completeExceptionally(new VarveException(code, "from the writer"));
  }

  @Override
  public <Q, R> CompletableFuture<R> call(String to, Method<Q, R> method, Q ask, Duration wait) {
    ByteBuf wire = Unpooled.buffer();
    method.request().at(Version.PROTOCOL).write(ask, wire);
    CompletableFuture<R> reply = new CompletableFuture<>();
    sent.add(new Sent(WriterApi.APPEND.request().at(Version.PROTOCOL).read(wire).tableId(), reply));
    return reply;
  }
}
