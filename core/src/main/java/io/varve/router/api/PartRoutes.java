package io.varve.router.api;

import static java.util.concurrent.CompletableFuture.failedFuture;

import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.cluster.api.WorkerApi;
import io.varve.cluster.metadata.Session;
import io.varve.http.Access;
import io.varve.http.HttpRequest;
import io.varve.http.HttpResponse;
import io.varve.http.HttpRoutes;
import io.varve.input.BatchReader;
import io.varve.input.InputFormat;
import io.varve.input.RowKind;
import io.varve.timeline.command.Command;
import io.varve.timeline.command.Outcome;
import io.varve.transport.Protocols;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Takes the rows of a replace and hands them to a worker. A part is announced to the catalog with
 * its first byte, so that no commit, through any router, overtakes it.
 */
record PartRoutes(
    CatalogLink catalog, Session session, PartForwarder workers, Protocols protocols) {
  private record Stored(long part, long rows, boolean duplicate) {}

  void addTo(HttpRoutes routes) {
    routes.addUpload("POST", "/v1/replaces/{id}/data?part&rows", Access.WRITE, this::open);
  }

  private HttpRoutes.Handler open(HttpRequest head) {
    long lock = CatalogLink.idIn(head, "replace");
    Long part = head.queryNumber("part");
    if (part == null) {
      throw VarveException.badInput("Number each part with ?part=, so that a repeat counts once");
    }
    long owner = session.id();
    if (owner == Session.NONE) {
      throw new VarveException(
          ErrorCode.UNAVAILABLE, "This router cannot reach the metadata leader");
    }
    var upload = new Upload(new Command.BeginPart(CatalogLink.newRequest(), lock, part, owner));
    var _ = head.abandoned().thenRun(upload::abandonUnlessWhole);
    try {
      InputFormat format = InputFormat.ofContentType(head.header("Content-Type"));
      RowKind rows = RowKind.toPassOn(head.query("rows"), protocols.finalized());
      return whole -> upload.stage(whole.body(), format, rows);
    } catch (VarveException refusal) {
      // The catalog must know of every part that was refused.
      return _ -> upload.abandonAndFail(refusal);
    }
  }

  private final class Upload {
    private final Command.BeginPart begin;
    private final CompletableFuture<Outcome> begun;
    private volatile boolean whole;

    Upload(Command.BeginPart begin) {
      this.begin = begin;
      this.begun = catalog.metadata().submit(begin, Outcome.class);
    }

    CompletableFuture<HttpResponse> stage(byte[] body, InputFormat format, @Nullable RowKind rows) {
      whole = true;
      var part =
          new WorkerApi.Part(begin.lock(), begin.part(), begin.request(), format, body, rows);
      return begun
          .thenComposeAsync(
              outcome ->
                  outcome instanceof Outcome.Staged ? compare(body, rows) : workers.stage(part),
              CatalogLink.SLOW)
          .thenApply(staged ->
              HttpResponse.json(new Stored(begin.part(), staged.rows(), staged.duplicate())))
          .exceptionallyCompose(this::abandonAndFail);
    }

    /** A part that is stored is not read again, since the table's definition may have changed. */
    private CompletableFuture<Outcome.Staged> compare(byte[] body, @Nullable RowKind rows) {
      var repeat =
          new Command.StagePart(
              begin.lock(), begin.part(), List.of(), false, BatchReader.digest(body, rows), 0);
      return catalog.metadata().submit(repeat, Outcome.Staged.class);
    }

    void abandonUnlessWhole() {
      if (!whole) {
        var _ = abandon();
      }
    }

    /** Without quorum the answer can't wait for the withdrawal. Sending the part again ends it. */
    private CompletableFuture<HttpResponse> abandonAndFail(Throwable failure) {
      CompletableFuture<?> withdrawn = abandon();
      return VarveException.of(failure).code() == ErrorCode.NO_QUORUM
          ? failedFuture(failure)
          : withdrawn.handle((_, _) -> failure).thenCompose(CompletableFuture::failedFuture);
    }

    private CompletableFuture<Outcome> abandon() {
      var withdrawal = new Command.AbandonPart(begin.lock(), begin.request());
      return begun.handle((_, _) -> withdrawal).thenCompose(catalog.metadata()::submit);
    }
  }
}
