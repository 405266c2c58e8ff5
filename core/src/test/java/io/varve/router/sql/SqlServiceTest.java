package io.varve.router.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.varve.base.Clock;
import io.varve.base.ErrorCode;
import io.varve.base.Tenant;
import io.varve.base.VarveException;
import io.varve.base.VirtualLoop;
import io.varve.cluster.link.MemoryMetadata;
import io.varve.query.exec.MemoryPool;
import io.varve.query.sql.parse.SqlQuery;
import io.varve.router.freshness.Age;
import io.varve.router.scatter.Answer;
import io.varve.router.scatter.PinnedSnapshot;
import io.varve.router.scatter.QueryOptions;
import io.varve.router.scatter.QueryRunner;
import io.varve.router.scatter.TableScan;
import io.varve.rpc.Method;
import io.varve.rpc.Rpc;
import io.varve.schema.Column;
import io.varve.schema.ColumnType;
import io.varve.schema.Granularity;
import io.varve.schema.TableSchema;
import io.varve.schema.TimeSpec;
import io.varve.segment.SampleRows;
import io.varve.timeline.Node;
import io.varve.timeline.Timeline;
import io.varve.timeline.View;
import io.varve.timeline.command.Command;
import io.varve.timeline.index.Index;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A router that takes long to catch up, after its start or after a pause. */
final class SqlServiceTest implements QueryRunner {
  private static final QueryOptions OPTIONS = QueryOptions.within(Duration.ofMinutes(1));
  private static final String SCANNED = "The scan went to the stores";

  private final CompletableFuture<Timeline> caughtUp = new CompletableFuture<>();
  private final SqlService service =
      new SqlService(
          this,
          new TenantCores(Runnable::run),
          new MemoryPool(1L << 30),
          new QueryLog(Clock.SYSTEM, Duration.ofHours(1), new SimpleMeterRegistry()),
          new PeerCosts("router", new SilentRpc()));
  private @Nullable Timeline beforePause;

  @Test
  void aQueryOfNoTableNamesNoCommitThatTheRouterHasYetToServe() {
    CompletableFuture<Long> commit = ask("SELECT 1");
    caughtUp.complete(Timeline.ofTables(35, 1, List.of()));

    assertThat(commit.join()).isEqualTo(35);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aTableIsNotCalledUnknownBeforeTheRouterHasCaughtUp(boolean paused) {
    beforePause = paused ? Timeline.EMPTY : null;

    CompletableFuture<Long> answer = ask("SELECT COUNT(*) FROM clicks");
    CompletableFuture<?> prepared = service.plan(query("SELECT * FROM clicks"), null, OPTIONS);
    assertThat(answer).isNotDone();
    caughtUp.complete(withClicks());

    assertThatThrownBy(answer::join).hasMessageContaining(SCANNED);
    assertThat(prepared).isCompleted();
  }

  @Test
  void oneThatTheClusterLacksIsCalledUnknownThen() {
    CompletableFuture<Long> answer = ask("SELECT COUNT(*) FROM views");
    caughtUp.complete(withClicks());

    assertThatThrownBy(answer::join).hasMessageContaining("Table views not found");
  }

  @Test
  void aRouterThatDoesNotCatchUpSaysThat() {
    beforePause = Timeline.EMPTY;
    CompletableFuture<Long> answer = ask("SELECT COUNT(*) FROM clicks");
    caughtUp.completeExceptionally(new VarveException(ErrorCode.UNAVAILABLE, "Catching up"));

    assertThatThrownBy(answer::join).hasMessageContaining("Catching up");
  }

  /** N4103. In the snapshot, the name is that of the table that the view now hides. */
  @Test
  void aSnapshotIsNotPlannedOnBeforeTodaysViewsAreKnown() {
    var tenant = new Tenant("acme", Map.of("clicks", "TRUE"));
    var view =
        new View(
            "clicks",
            "SELECT 1 AS n",
            List.of(new Column("n", ColumnType.LONG)),
            List.of(),
            null,
            false);
    QueryOptions past = OPTIONS.withSnapshot("s");

    var planned = service.plan(query("SELECT * FROM clicks"), tenant, past);
    var answer =
        service.execute(
            query("SELECT COLUMN_NAME FROM INFORMATION_SCHEMA.COLUMNS WHERE TABLE_NAME = 'clicks'"),
            tenant,
            past,
            new QueryLog.Caller("id", "acme"),
            (result, _) -> CompletableFuture.completedFuture(result.rows()));
    assertThat(planned).isNotDone();
    assertThat(answer).isNotDone();
    caughtUp.complete(Timeline.EMPTY.through(Index.of(View.ORDER, List.of(view))));

    assertThat(planned.join().columns()).isEqualTo(view.columns());
    assertThat(SampleRows.cells(answer.join())).containsExactly(List.of("n"));
  }

  @Test
  void systemTablesDoNotWaitForStores() {
    beforePause = Timeline.ofTables(35, 1, List.of());

    assertThat(ask("SELECT * FROM sys.servers")).isCompletedWithValue(35L);
  }

  @Test
  void costsAreRefusedWhileAnotherRouterDoesNotTellItsOwn() {
    Node other = new Node(1, "other", Node.ROUTER, "", "", false, null, null, 6);
    beforePause = new Timeline(35, 1, List.of(), List.of(other), List.of(), List.of(), List.of());

    assertThatThrownBy(ask("SELECT * FROM sys.query_costs")::join)
        .hasMessageContaining("other, which does not answer");
  }

  private static final class SilentRpc implements Rpc {
    @Override
    public <Q, R> CompletableFuture<R> call(
        String address, Method<Q, R> method, Q request, Duration timeout) {
      return CompletableFuture.failedFuture(new VarveException(ErrorCode.TIMEOUT, "silence"));
    }
  }

  private CompletableFuture<Long> ask(String sql) {
    return service.execute(
        query(sql),
        null,
        OPTIONS,
        new QueryLog.Caller("id", "someone"),
        (result, _) -> CompletableFuture.completedFuture(result.commit()));
  }

  private static SqlQuery query(String sql) {
    return new SqlQuery(sql, List.of(), SqlQuery.DEFAULT_ZONE, 0);
  }

  private static Timeline withClicks() {
    var time = new TimeSpec("ts", TimeSpec.Format.MILLIS);
    var schema =
        new TableSchema(time, List.of(Column.TIME), Granularity.HOUR, List.of(), List.of(), null);
    var meta = new MemoryMetadata(new VirtualLoop());
    meta.apply(new Command.Define(1, "clicks", 0, new Command.PutTable(0, "clicks", schema)));
    return meta.current();
  }

  @Override
  public @Nullable Timeline serving() {
    return caughtUp.isDone() && !caughtUp.isCompletedExceptionally()
        ? caughtUp.join()
        : beforePause;
  }

  @Override
  public CompletableFuture<Timeline> served(QueryOptions options) {
    return caughtUp;
  }

  @Override
  public CompletableFuture<Void> observe(long commit) {
    return CompletableFuture.completedFuture(null);
  }

  @Override
  public Age age() {
    return Age.UNKNOWN;
  }

  @Override
  public boolean stale() {
    return true;
  }

  @Override
  public CompletableFuture<Answer> run(QueryOptions options, Function<Timeline, TableScan> plan) {
    return CompletableFuture.failedFuture(new VarveException(ErrorCode.UNAVAILABLE, SCANNED));
  }

  @Override
  public CompletableFuture<PinnedSnapshot> pin(QueryOptions options) {
    throw new UnsupportedOperationException();
  }

  @Override
  public CompletableFuture<Timeline> named(String snapshot) {
    return CompletableFuture.completedFuture(withClicks());
  }

  @Override
  public CompletableFuture<Timeline> locked(QueryOptions options) {
    throw new UnsupportedOperationException();
  }

  @Override
  public CompletableFuture<Void> awaitVisible(long commit) {
    throw new UnsupportedOperationException();
  }
}
