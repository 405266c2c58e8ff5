package io.varve.store.scan;

import io.varve.query.exec.Limits;
import io.varve.query.exec.Scan;
import io.varve.store.admission.Ticket;
import io.varve.store.cache.SegmentCache;
import io.varve.store.cache.Wave;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * A scan that lacks some pages. It reads what is cached, then fetches a wave of the rest and reads
 * that, and so on. So it never needs more than a wave of them in the cache at once.
 */
final class WaveScan {
  /** A month of one key is one wave. */
  private static final int MAX_FILES = 1_024;

  /** A wave has this many times the files that the last one had room for. */
  private static final int GROWTH = 2;

  private final SegmentCache cache;
  private final Ticket ticket;
  private final Limits limits;
  private final Pieces pieces;
  private final Function<Scan, CompletableFuture<Scan>> read;
  private final int lacked;

  /** {@code read} adds the present pieces to a scan, and gives the whole. */
  WaveScan(
      SegmentCache cache,
      Ticket ticket,
      Limits limits,
      Pieces pieces,
      Function<Scan, CompletableFuture<Scan>> read) {
    this.cache = cache;
    this.ticket = ticket;
    this.limits = limits;
    this.pieces = pieces;
    this.read = read;
    lacked = pieces.lacking().size();
  }

  /**
   * It takes its place before it reads, so that no work is lost to a refusal. One that {@code
   * mayEndEarly}, at a LIMIT, first tries what is cached, and then begins with few files.
   */
  CompletableFuture<Scan> run(Scan scan, boolean mayEndEarly) {
    if (mayEndEarly) {
      return read.apply(scan).thenCompose(next -> readRest(next, GROWTH));
    }
    scan.linger();
    return ticket
        .lacking(lacked, () -> read.apply(scan))
        .thenCompose(it -> readRest(it, MAX_FILES));
  }

  private CompletableFuture<Scan> readRest(Scan scan, int files) {
    if (scan.done()) {
      pieces.forgoRest();
    }
    if (!pieces.needsFetch()) {
      return CompletableFuture.completedFuture(scan);
    }
    scan.linger();
    pieces.resume(scan);
    int before = pieces.lacking().size();
    List<? extends Wave.Need> needs = pieces.lacking().stream().limit(files).toList();
    CompletableFuture<Wave> wave = new CompletableFuture<>();
    CompletableFuture<?> fetched =
        ticket.lacking(
            lacked,
            () ->
                cache
                    .fetch(needs, ticket.tenant(), lacked, limits::checkWanted)
                    .thenAccept(wave::complete));
    return ticket
        .afterWave(
            fetched,
            () -> {
              pieces.continueWith(wave.resultNow().segments());
              return read.apply(scan);
            })
        .whenComplete((_, _) -> {
          if (wave.isDone()) {
            wave.resultNow().close();
          }
        })
        .thenCompose(next ->
            readRest(next, Math.min(MAX_FILES, GROWTH * (before - pieces.lacking().size()))));
  }
}
