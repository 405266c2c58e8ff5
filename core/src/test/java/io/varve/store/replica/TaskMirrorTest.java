package io.varve.store.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.cluster.api.LiveApi.LiveReply;
import io.varve.cluster.api.LivePace;
import io.varve.schema.Slots;
import io.varve.store.image.TableImage;
import io.varve.store.tail.TailSlice;
import io.varve.timeline.Entry;
import io.varve.timeline.TableView;
import io.varve.timeline.Task;
import io.varve.timeline.TaskCut;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** An image has exactly the live rows that its commit names, or says that it is short. */
class TaskMirrorTest extends ReplicaRig {
  private static final long OVERDUE = LivePace.USUAL.overdue().toMillis();

  @Test
  void chunksBeyondTheCutWaitForALaterOne() {
    answer(3);
    answer(4);

    assertImage(at(0, 2), 3, false);
    assertImage(at(0, 3), 7, false);
  }

  /** N1561. */
  @Test
  void theLinkToAWriterIsOpenedBeforeItsTaskHasRows() {
    polls.clear();
    var _ = replica(Slots.ALL).prepare(live.withCuts(cuts(0, 0)), EPOCH);

    assertThat(connected).containsExactly("w:2");
    assertThat(polls).isEmpty();
  }

  @Test
  void anEpochWaitsForTheChunksOfItsCut() {
    TableView table = at(0, 2);
    CompletableFuture<?> loading = replica.prepare(table, EPOCH);
    loop.run(OVERDUE - 1);
    assertThat(loading).isNotDone();

    answer(3);
    assertImage(table, 3, false);
  }

  @Test
  void aWriterThatIgnoresTheStoreIsWaitedForOnlyOnce() {
    answer(3);
    var _ = replica.prepare(at(0, 3), EPOCH);
    loop.run(OVERDUE);

    assertImage(at(0, 4), 3, true);
  }

  @Test
  void aShortImageIsMadeWholeWithoutAnotherCommit() {
    TableView table = at(0, 2);
    var _ = replica.prepare(table, EPOCH);
    loop.run(OVERDUE);
    assertImage(table, 0, true);

    answer(3);
    assertImage(table, 3, false);
  }

  @Test
  void chunksAfterAGapCountOnlyOnceTheGapIsCommitted() {
    answer(3);
    answer(ORIGIN + 1, 4, 1);
    Entry first = live.buckets().getFirst().pending().getFirst();
    Entry second = new Entry(ORIGIN + 1, 1, Entry.Source.STREAM, first.owner(), null, 0, 0);

    assertImage(view(List.of(), List.of(first, second)).withCuts(cuts(0, 4)), 3, true);
    assertImage(view(List.of(), List.of(second)).withCuts(cuts(3, 4)), 4, false);
  }

  @Test
  void aTaskWithoutLiveRowsIsNotPolledUntilItsCutRises() {
    assertImage(at(1, 1), 0, false);
    for (int i = 0; i < 2; i++) {
      polls.remove().complete(new LiveReply(1, 1, false, 0, List.of()));
      loop.run(1);
    }
    assertThat(polls).isEmpty();

    TableView table = at(1, 2);
    var _ = replica.prepare(table, EPOCH);
    answer(3);
    assertImage(table, 3, false);
  }

  @Test
  void aRetiredTasksRowsGoAlthoughItsSuccessorIsNotFollowed() {
    answer(3);
    assertImage(at(0, 2), 3, false);
    answer(4);
    Task successor = new Task(4, "log", 2, List.of(), false, null);

    assertImage(new TableView(1, "t", schema, List.of()).withTasks(List.of(successor)), 0, false);
    assertThat(tailMemory.used()).isZero();
  }

  @Test
  void aTaskThatOnlyAnEpochOnTheWayHasKeepsItsRows() {
    long task = EPOCH.nextOrigin();
    Entry pending = new Entry(task + 1, 1, Entry.Source.STREAM, task, null, 0, 0);
    TableView between =
        view(List.of(), List.of(pending))
            .withTasks(List.of(new Task(task, "log", 2, List.of(0), false, null)))
            .withCuts(List.of(new TaskCut(task, 0, 2, List.of(0L), false, false)));
    polls.clear();
    var _ = replica.prepare(between, EPOCH);
    var _ = replica.prepare(new TableView(1, "t", schema, List.of()), EPOCH);
    replica.publish(live, 5, task);

    assertThat(replica.publish(between, 6, task + 2).isShort()).as("before its chunks").isTrue();
    answer(task + 1, 3, 0);
    TableImage image = replica.publish(between, 6, task + 2);
    assertThat(image.isShort()).isFalse();
    assertThat(image.tail()).hasSize(1);
  }

  @Test
  void pushedChunksCountWhetherTheyComeBeforeTheirEpochOrAfter() {
    parts.accept(news(1, 2));
    assertImage(at(0, 2), 1, false);

    TableView table = at(0, 3);
    assertThat(replica.prepare(table, EPOCH)).isNotDone();
    parts.accept(news(2, 3));
    loop.run(1);
    assertImage(table, 2, false);
  }

  @Test
  void aLostPartIsAskedForAgainAndCountsOnceIfItStillComes() {
    TableView table = at(0, 4);
    CompletableFuture<?> loading = replica.prepare(table, EPOCH);
    parts.accept(news(2, 3));
    polls.remove().complete(news(3, 4));
    loop.run(1);
    assertThat(loading).isNotDone();

    parts.accept(news(1, 2));
    polls.remove().complete(news(1, 4));
    loop.run(1);
    assertImage(table, 3, false);
  }

  /** Chunks of one row each. */
  private LiveReply news(long after, long through) {
    var chunks = LongStream.rangeClosed(after + 1, through).mapToObj(seq -> chunk(seq, ORIGIN, 1));
    return new LiveReply(after, through, false, 0, chunks.toList());
  }

  private TableView at(long committedChunk, long chunk) {
    return live.withCuts(cuts(committedChunk, chunk));
  }

  private void assertImage(TableView table, int liveRows, boolean isShort) {
    assertThat(replica.prepare(table, EPOCH)).isCompleted();
    TableImage image = replica.publish(table, 5, ORIGIN + 2);
    int shown = 0;
    for (TailSlice slice : image.tail()) {
      for (int tag = 0; tag < slice.withLive().length; tag++) {
        shown += slice.withLive()[tag] ? slice.block().tags().get(tag).rows() : 0;
      }
    }
    assertThat(shown).isEqualTo(liveRows);
    assertThat(image.isShort()).isEqualTo(isShort);
  }
}
