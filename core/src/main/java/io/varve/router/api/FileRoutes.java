package io.varve.router.api;

import io.varve.base.VarveException;
import io.varve.http.Access;
import io.varve.http.HttpRequest;
import io.varve.http.HttpResponse;
import io.varve.http.HttpRoutes;
import io.varve.timeline.FilePrints;
import io.varve.timeline.TakenFiles;
import io.varve.timeline.command.Command;
import io.varve.timeline.command.Outcome;
import io.varve.transport.Protocols;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Lets {@code load} and {@code backfill} tell a table which files they read. */
record FileRoutes(CatalogLink catalog, Protocols protocols) {
  private static final int MAX_FILES = 10_000;

  private record File(long path, long contents) {}

  private record Told(
      @Nullable List<@Nullable File> files,
      @Nullable String load,
      @Nullable Long replace,
      @Nullable Boolean finished,
      @Nullable Boolean again) {
    FilePrints prints() {
      if (files == null || files.contains(null) || files.size() > MAX_FILES) {
        throw VarveException.badInput("'files' must list up to " + MAX_FILES + " files");
      }
      return FilePrints.of(
          files.stream()
              .map(Objects::requireNonNull)
              .map(file -> new FilePrints.Print(file.path, 0, file.contents))
              .toList());
    }

    TakenFiles.Upload upload() {
      if ((load == null) == (replace == null)) {
        throw VarveException.badInput("Give 'load' or 'replace', and not both");
      }
      return new TakenFiles.Upload(
          load,
          Objects.requireNonNullElse(replace, 0L),
          load != null && Boolean.TRUE.equals(finished));
    }
  }

  void addTo(HttpRoutes routes) {
    routes.add("POST", "/v1/tables/{table}/files", Access.WRITE, this::take);
  }

  /** The commit is 0 until the upgrade to version 7 is finalized, since nothing is noted. */
  private CompletableFuture<HttpResponse> take(HttpRequest request) {
    Told told = request.json(Told.class);
    var command =
        new Command.TakeFiles(
            CatalogLink.newRequest(),
            request.path("table"),
            told.prints(),
            told.upload(),
            !Boolean.TRUE.equals(told.again()));
    CompletableFuture<Long> commit =
        protocols.finalized() < 7
            ? CompletableFuture.completedFuture(0L)
            : catalog
                .metadata()
                .submit(command, Outcome.Done.class)
                .thenApply(Outcome.Done::commit);
    return commit.thenApply(noted -> HttpResponse.json(Map.of("commit", noted)));
  }
}
