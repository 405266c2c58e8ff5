package io.varve.sim;

import static java.util.Objects.requireNonNull;

import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.cluster.metadata.MetaApi;
import io.varve.cluster.metadata.Metadata;
import io.varve.timeline.HiddenRows;
import io.varve.timeline.NamedSnapshot;
import io.varve.timeline.Positions;
import io.varve.timeline.Receipt;
import io.varve.timeline.StreamProgress;
import io.varve.timeline.TakenFiles;
import io.varve.timeline.Timeline;
import io.varve.timeline.catalog.CatalogImage;
import io.varve.timeline.command.Command;
import io.varve.timeline.command.Outcome;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;

/** One host's calls to metadata, which are sent again until they are answered or time is up. */
final class MetadataLink implements Metadata {
  private static final Duration OVERDUE = Duration.ofSeconds(1);
  private static final int RETRY_MILLIS = 100;

  private final Host host;
  private final Network network;
  private final MetadataService service;

  MetadataLink(Host host, Network network, MetadataService service) {
    this.host = host;
    this.network = network;
    this.service = service;
  }

  <R> CompletableFuture<R> call(
      String method, Function<MetadataService, CompletableFuture<R>> handler) {
    return call(method, OVERDUE, handler);
  }

  CompletableFuture<MetadataService.Changes> poll(MetaApi.Poll poll) {
    Duration overdue = poll.hold().plus(OVERDUE).minus(MetaApi.POLL_HOLD);
    return call(MetaApi.POLL.name(), overdue, meta -> meta.poll(poll));
  }

  private <R> CompletableFuture<R> call(
      String method, Duration overdue, Function<MetadataService, CompletableFuture<R>> handler) {
    CompletableFuture<R> result = new CompletableFuture<>();
    send(method, overdue, handler, result, host.nanos() + MetaApi.RETRY_FOR.toNanos());
    return result;
  }

  private <R> void send(
      String method,
      Duration overdue,
      Function<MetadataService, CompletableFuture<R>> handler,
      CompletableFuture<R> result,
      long deadline) {
    host.await(
        network.call(host, MetadataService.NAME, method, overdue, _ -> handler.apply(service)),
        result::complete,
        failure -> {
          if (!Set.of(ErrorCode.NO_QUORUM, ErrorCode.UNAVAILABLE, ErrorCode.TIMEOUT)
              .contains(failure.code())) {
            result.completeExceptionally(failure);
          } else if (host.nanos() < deadline) {
            host.afterMillis(RETRY_MILLIS, () -> send(method, overdue, handler, result, deadline));
          } else {
            result.completeExceptionally(
                new VarveException(ErrorCode.NO_QUORUM, failure.getMessage()));
          }
        });
  }

  /** Submits a command until its outcome is known. */
  void settle(Command command, Consumer<Outcome> then) {
    host.await(submit(command), then, _ -> settle(command, then));
  }

  CompletableFuture<Timeline> latest() {
    return call(MetaApi.LATEST_COMMIT.name(), meta -> meta.read(CatalogImage::timeline));
  }

  /** The message is named after the command, so that a script can hold one kind back. */
  @Override
  public CompletableFuture<Outcome> submit(Command command) {
    return call(command.getClass().getSimpleName(), meta -> meta.submit(command));
  }

  @Override
  public CompletableFuture<?> reportCut(Command.CutReport report) {
    return call(MetaApi.REPORT.name(), meta -> meta.report(report));
  }

  @Override
  public CompletableFuture<Receipt> receipt(Receipt.Request request) {
    return call(MetaApi.RECEIPT.name(), meta -> meta.read(image -> image.receipt(request)))
        .thenApplyAsync(receipt -> receipt, task -> host.afterMillis(RETRY_MILLIS / 2, task));
  }

  @Override
  public CompletableFuture<Long> latestCommit() {
    return latest().thenApply(Timeline::commit);
  }

  @Override
  public CompletableFuture<Positions> positions(String table) {
    return call(MetaApi.POSITIONS.name(), meta -> meta.read(image -> image.positions(table)));
  }

  @Override
  public CompletableFuture<Positions> positionsAt(long lock) {
    return call(
        MetaApi.POSITIONS_AT.name(),
        meta -> meta.read(image -> requireNonNull(image.positionsAt(lock))));
  }

  @Override
  public CompletableFuture<StreamProgress> progress(String table, String stream) {
    return call(MetaApi.PROGRESS.name(), meta -> meta.read(image -> image.progress(table, stream)));
  }

  @Override
  public CompletableFuture<TakenFiles.Found> takenFiles(TakenFiles.Search search) {
    return call(MetaApi.TAKEN_FILES.name(), meta -> meta.read(image -> image.takenFiles(search)));
  }

  @Override
  public CompletableFuture<HiddenRows> hiddenRows(HiddenRows.After after) {
    return call(MetaApi.HIDDEN_ROWS.name(), meta -> meta.read(image -> image.hiddenRows(after)));
  }

  @Override
  public CompletableFuture<Long> retainedFrom(String table) {
    return call(
        MetaApi.RETAINED_FROM.name(), meta -> meta.read(image -> image.retainedFrom(table)));
  }

  @Override
  public CompletableFuture<NamedSnapshot.All> snapshots() {
    return call(MetaApi.NAMED_SNAPSHOTS.name(), meta -> meta.read(CatalogImage::snapshots));
  }

  @Override
  public CompletableFuture<Timeline> input(long lock) {
    return call(MetaApi.INPUT.name(), meta -> meta.read(image -> image.input(lock)));
  }
}
