package io.varve.store.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.cluster.api.LiveChunk;
import io.varve.cluster.api.LivePace;
import io.varve.schema.Column;
import io.varve.schema.ColumnType;
import io.varve.schema.Granularity;
import io.varve.schema.TableSchema;
import io.varve.segment.SampleRows;
import io.varve.segment.column.RowBatch;
import io.varve.segment.column.RowBatchBuilder;
import io.varve.timeline.Bucket;
import io.varve.timeline.Entry;
import io.varve.timeline.TableView;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A store reads an append's object only if the rows will not come from its writer. */
class EntryLoaderTest extends ReplicaRig {
  @Test
  void lateChunksAreWaitedFor() {
    CompletableFuture<?> loading = replica.prepare(committed, EPOCH);
    loop.run(600);
    answer(4);
    loop.run(600);
    assertThat(loading).isNotDone();

    answer(6);

    assertThat(loading).isCompleted();
    assertThat(reads).isZero();
    assertThat(freshRows()).isEqualTo(10);
  }

  @Test
  void aSilentWriterIsNotWaitedForLong() {
    CompletableFuture<?> loading = replica.prepare(committed, EPOCH);
    loop.run(LivePace.USUAL.overdue().toMillis());
    assertReadFromItsObject(loading);
  }

  @Test
  void aDeadWriterIsNotWaitedFor() {
    CompletableFuture<?> loading = replica.prepare(committed, EPOCH);
    polls.remove().completeExceptionally(new IllegalStateException("connection reset"));
    loop.run(1);
    assertReadFromItsObject(loading);
  }

  @Test
  void chunksThatALaterPollDoesNotBringWillNeverCome() {
    CompletableFuture<?> loading = replica.prepare(committed, EPOCH);
    answer(0);
    answer(4);
    assertReadFromItsObject(loading);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aBulkAppendOfMostlyOthersRowsIsFetchedOnlyIfNoMergeTakesIt(boolean merged) {
    TableReplica eighth = replica(0xff);
    RowBatch bulk = SampleRows.random(new Random(2), Entry.MAX_FRESH_ROWS + 1, 0);
    TableView empty = new TableView(1, "t", schema, List.of());
    TableView loaded =
        empty.withBuckets(view(List.of(append(Entry.Source.PUSH, bulk)), List.of()).buckets());

    for (TableView table : List.of(empty, loaded, merged ? empty : loaded)) {
      assertThat(eighth.prepare(table, EPOCH)).isCompleted();
      var _ = eighth.publish(table, EPOCH.commit(), EPOCH.nextOrigin());
    }
    loop.run(30_000);

    assertThat(reads > 0).isEqualTo(!merged);
  }

  @Test
  void pushedRowsComeFromTheirWriter() {
    TableView pushed = view(List.of(append(Entry.Source.PUSH)), List.of());
    CompletableFuture<?> loading = replica.prepare(pushed, EPOCH);
    int[] size = {rows.rows()};
    packRead.complete(new LiveChunk(0, new long[] {0}, size, size, rows));
    loop.run(1);

    assertThat(loading).isCompleted();
    assertThat(reads).isZero();
    assertThat(freshRows(pushed)).isEqualTo(10);
  }

  @Test
  void pushedRowsThatTheirWriterHasFreedComeFromTheirObject() {
    TableView pushed = view(List.of(append(Entry.Source.PUSH)), List.of());
    CompletableFuture<?> loading = replica.prepare(pushed, EPOCH);
    packRead.completeExceptionally(new VarveException(ErrorCode.NOT_FOUND, "freed"));
    loop.run(1);

    assertThat(loading).isCompleted();
    assertThat(freshRows(pushed)).isEqualTo(10);
  }

  @Test
  void anEpochWaitsLongerForSlowFilesThatAnotherCopyHas() {
    StorageReads storage = new StorageReads(env(), () -> true, () -> {});
    CompletableFuture<?> appended = storage.await(CompletableFuture::new, false);
    CompletableFuture<?> announced = storage.await(CompletableFuture::new, true);

    loop.run(4_000);
    assertThat(appended).isCompleted();
    assertThat(announced).isNotDone();

    loop.run(2_000);
    assertThat(announced).isCompleted();
  }

  @Test
  void anEpochDoesNotWaitForOneObjectThatFails() {
    failingKey = append(Entry.Source.STREAM).stored().file().key();
    CompletableFuture<?> loading = replica.prepare(committed, EPOCH);
    loop.run(10_000);

    assertThat(loading).isCompleted();
  }

  @Test
  void anEpochWaitsForStorageThatIsDown() {
    storageDown = true;
    CompletableFuture<?> loading = replica.prepare(committed, EPOCH);
    loop.run(60_000);
    assertThat(loading).isNotDone();

    storageDown = false;
    loop.run(1_000);
    assertThat(loading).isCompleted();
    assertThat(freshRows()).isEqualTo(10);
  }

  @Test
  void anEpochDoesNotWaitForAnObjectThatIsGone() {
    objects.delete("data/2-1");
    CompletableFuture<?> loading = replica.prepare(committed, EPOCH);
    loop.run(LivePace.USUAL.overdue().toMillis());
    assertThat(loading).isCompleted();
  }

  @ParameterizedTest
  @CsvSource({"500, 0", "0, 4000"})
  void rowsThatAreTooWideForTheTailAreReadFromTheirFile(int moreColumns, int textLength) {
    List<Column> columns = new ArrayList<>(schema.columns());
    IntStream.range(0, moreColumns).forEach(i -> columns.add(new Column("c" + i, ColumnType.LONG)));
    var wide =
        new TableSchema(
            schema.time(), columns, Granularity.HOUR, schema.clusterBy(), List.of(), null);
    RowBatchBuilder many = new RowBatchBuilder(wide.types());
    for (int row = 0; row < 10_000; row++) {
      many.putLong(0, row);
      many.putString(2, row + "x".repeat(textLength));
      many.endRow();
    }
    var bucket = new Bucket(0, 1, 0, List.of(append(Entry.Source.PUSH, many.build())), List.of());
    var pushed = new TableView(1, "t", wide, List.of(bucket));

    CompletableFuture<?> loading = replica.prepare(pushed, EPOCH);
    packRead.completeExceptionally(new VarveException(ErrorCode.NOT_FOUND, "freed"));
    loop.run(1);

    assertThat(loading).isCompleted();
    assertThat(freshRows(pushed)).isZero();
    assertThat(tailMemory.used()).isZero();
  }

  private void assertReadFromItsObject(CompletableFuture<?> loading) {
    assertThat(loading).isCompleted();
    assertThat(reads).isOne();
    assertThat(freshRows()).isEqualTo(10);
  }

  private int freshRows() {
    return freshRows(committed);
  }

  private int freshRows(TableView table) {
    return replica.publish(table, 5, ORIGIN + 1).tail().stream()
        .mapToInt(slice -> slice.block().size())
        .sum();
  }
}
