package io.varve.store.cache;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.base.Clock;
import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.objects.MemoryObjectStore;
import io.varve.segment.EncodedSegment;
import io.varve.segment.SampleRows;
import io.varve.segment.SegmentWriter;
import io.varve.store.HeapCopies;
import io.varve.store.admission.Flow;
import io.varve.store.admission.Refusal;
import io.varve.store.admission.ScanGate;
import io.varve.store.admission.Ticket;
import io.varve.store.scheduler.RunQueue;
import io.varve.timeline.FileRef;
import io.varve.timeline.StoredSegment;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * A gate and a cache in virtual time. Storage gives 50 files a second, and scans take no time. Five
 * queries a second each lack one file.
 */
final class FetchingScansTest implements Clock {
  private static final EncodedSegment FILE =
      SegmentWriter.write(
          SampleRows.schema(List.of("key")), SampleRows.random(new Random(1), 5_000, 0));
  private static final Duration TIMEOUT = Duration.ofSeconds(10);
  private static final Work NO_WORK = _ -> CompletableFuture.allOf();

  private interface Work {
    CompletableFuture<?> on(Ticket ticket);
  }

  private final Deque<Runnable> threads = new ArrayDeque<>();
  private final ScanGate gate = new ScanGate(this, new RunQueue(this, threads::add, 1, 0));
  private final MemoryObjectStore objects =
      new MemoryObjectStore() {
        @Override
        public byte[] get(String key, long offset, int length) {
          millis += 20;
          return FILE.bytes();
        }
      };
  private final SegmentCache cache =
      new SegmentCache(new HeapCopies(objects), threads::add, this, 128L * FILE.bytes().length);
  private long millis;
  private int queries;

  @Test
  void shortQueriesAreAnsweredBesideAFewLongScans() {
    assertThat(failuresOfShortQueries(10)).isEmpty();
  }

  @Test
  void andBesideMoreThanStorageCanServe() {
    assertThat(failuresOfShortQueries(1)).isEmpty();
  }

  /** N2660: each kind held what the other waited for, until half of a timeout had passed. */
  @Test
  void scansThatTurnColdInAWaveDoNotWaitForThoseThatNeedItsRoom() {
    List<CompletableFuture<Boolean>> all = new ArrayList<>();
    CompletableFuture<Boolean> roomIsFull = new CompletableFuture<>();
    for (int i = 0; i < 4; i++) {
      all.add(scan(1, 1, ticket -> ticket.lacking(1_000, () -> roomIsFull), NO_WORK));
    }
    runUntil(1_000);
    for (int i = 0; i < 20; i++) {
      all.add(scan(2, 1, NO_WORK, FetchingScansTest::runForLong));
    }
    runUntil(2_000);

    roomIsFull.complete(true);
    runUntil(3_000);

    assertThat(all).allSatisfy(scan -> assertThat(scan).isCompletedWithValue(true));
  }

  private static CompletableFuture<?> runForLong(Ticket ticket) {
    CompletableFuture<Boolean> rest = new CompletableFuture<>();
    ticket.spent(Duration.ofMillis(200).toNanos());
    ticket.proceed(() -> rest.complete(true), rest::completeExceptionally);
    return rest;
  }

  /** Two long scans begin with each {@code longEvery}th short one. */
  private List<ErrorCode> failuresOfShortQueries(int longEvery) {
    List<CompletableFuture<Boolean>> brief = new ArrayList<>();
    for (int round = 0; round < 150; round++) {
      if (round % longEvery == 0) {
        var _ = scan(1, 200);
        var _ = scan(2, 200);
      }
      brief.add(scan(3, 1));
      gate.refuseOverdue();
      runUntil((round + 1) * 200L);
    }
    runUntil(millis + 2 * TIMEOUT.toMillis());
    assertThat(brief).allMatch(CompletableFuture::isDone);
    return brief.stream()
        .filter(CompletableFuture::isCompletedExceptionally)
        .map(query -> query.handle((_, failure) -> codeOf(failure)).join())
        .toList();
  }

  private static ErrorCode codeOf(Throwable failure) {
    return failure instanceof Refusal ? ErrorCode.OVERLOADED : VarveException.of(failure).code();
  }

  private void runUntil(long endMillis) {
    while (!threads.isEmpty() && millis < endMillis) {
      threads.remove().run();
    }
    millis = Math.max(millis, endMillis);
  }

  private CompletableFuture<Boolean> scan(int shape, int fileCount) {
    return scan(shape, fileCount, NO_WORK, NO_WORK);
  }

  /** It does some work {@code first}, and other {@code work} on each wave. */
  private CompletableFuture<Boolean> scan(int shape, int fileCount, Work first, Work work) {
    int query = queries++;
    long deadline = nanos() + TIMEOUT.toNanos();
    List<CachedSegment> files =
        IntStream.range(0, fileCount)
            .mapToObj(i -> new FileRef(query + "-" + i, 0, FILE.bytes().length))
            .map(file -> cache.hold(new StoredSegment(file, FILE.summary())))
            .toList();
    Ticket ticket = gate.issue(query, new Flow("", 1, shape, query), false, deadline, _ -> {});
    Runnable checkWanted =
        () -> {
          if (nanos() > deadline) {
            throw new VarveException(ErrorCode.TIMEOUT, "The query ran past its timeout");
          }
        };
    return ticket
        .start(() ->
            first.on(ticket).thenCompose(_ -> read(ticket, files, fileCount, checkWanted, work)))
        .whenComplete((_, _) -> ticket.close());
  }

  /** Takes its waves as {@code WaveScan} does. */
  private CompletableFuture<Boolean> read(
      Ticket ticket, List<CachedSegment> files, int lacked, Runnable checkWanted, Work work) {
    if (files.isEmpty()) {
      return CompletableFuture.completedFuture(true);
    }
    CompletableFuture<Wave> wave = new CompletableFuture<>();
    return ticket
        .afterWave(
            ticket.lacking(
                lacked,
                () ->
                    cache
                        .fetch(WholeFile.of(files), "", lacked, checkWanted)
                        .thenAccept(wave::complete)),
            () -> work.on(ticket).thenApply(_ -> wave.resultNow().segments().size()))
        .whenComplete((_, _) -> {
          if (wave.isDone()) {
            wave.resultNow().close();
          }
        })
        .thenCompose(
            done -> read(ticket, files.subList(done, files.size()), lacked, checkWanted, work));
  }

  @Override
  public long nanos() {
    return millis * 1_000_000;
  }

  @Override
  public long wallMillis() {
    return millis;
  }
}
