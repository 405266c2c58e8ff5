package io.varve.router.api;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.cluster.link.MetaClient;
import io.varve.http.Access;
import io.varve.http.HttpRequest;
import io.varve.http.HttpResponse;
import io.varve.http.HttpRoutes;
import io.varve.timeline.Change;
import io.varve.timeline.Reopening;
import io.varve.timeline.command.Command;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Lists and undoes a table's changes, and closes its past to more. */
record HistoryRoutes(CatalogLink catalog, MetaClient meta) {
  private record UndoRequest(
      @Nullable Long commit, @Nullable Boolean acceptLoss, @Nullable Boolean reopen) {}

  private record CloseRequest(@Nullable String before, @Nullable Boolean reopen) {}

  private record HistoryView(
      List<ChangeView> changes,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) List<ReopeningView> reopenings,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) long renamedIn) {
    static HistoryView of(Change.History history) {
      return new HistoryView(
          history.changes().stream().map(change -> ChangeView.of(change, history)).toList(),
          reopeningsOf(history).stream().map(ReopeningView::of).toList(),
          history.renamedIn());
    }
  }

  private record ReopeningView(
      long commit,
      String type,
      @Nullable Long job,
      String interval,
      @Nullable String at,
      String askedBy) {
    static ReopeningView of(Reopening it) {
      return new ReopeningView(
          it.commit(),
          TableDefinition.label(it.kind()),
          it.job() == 0 ? null : it.job(),
          it.interval().toString(),
          JobView.time(it.millis()),
          it.askedBy());
    }
  }

  private record Undone(
      long job, @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String warning) {}

  private record ChangeView(
      long commit,
      String type,
      @Nullable Long job,
      String interval,
      @Nullable String at,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long blockedBy,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String obstacle,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean reopened) {
    static ChangeView of(Change change, Change.History history) {
      return new ChangeView(
          change.commit(),
          TableDefinition.label(change.kind()),
          change.job() == 0 ? null : change.job(),
          change.interval().toString(),
          JobView.time(change.millis()),
          history.blockers().get(change.commit()),
          history.obstacles().get(change.commit()),
          reopeningsOf(history).stream().anyMatch(each -> each.commit() == change.commit()));
    }
  }

  void addTo(HttpRoutes routes) {
    routes.add("GET", "/v1/tables/{table}/history", Access.READ, this::history);
    routes.add("POST", "/v1/tables/{table}/undo", Access.WRITE, this::undo);
    routes.add("POST", "/v1/tables/{table}/close", Access.ADMIN, this::close);
  }

  private static List<Reopening> reopeningsOf(Change.History history) {
    return Objects.requireNonNullElse(history.reopenings(), List.of());
  }

  private CompletableFuture<HttpResponse> close(HttpRequest request) {
    CloseRequest asked = request.json(CloseRequest.class);
    if (!request.json(JsonNode.class).has("before")) {
      throw VarveException.badInput("'before' is required. It is null to open the whole table");
    }
    Long before = asked.before() == null ? null : Intervals.time(asked.before(), "before");
    var close = new Command.ClosePeriod(CatalogLink.newRequest(), request.path("table"), before);
    return catalog
        .write(close.reopeningIf(asked.reopen(), request.askedBy()))
        .thenApply(commit -> HttpResponse.json(Map.of("commit", commit)));
  }

  private CompletableFuture<HttpResponse> history(HttpRequest request) {
    return meta.history(request.path("table"))
        .thenApply(HistoryView::of)
        .thenApply(HttpResponse::json);
  }

  private CompletableFuture<HttpResponse> undo(HttpRequest request) {
    UndoRequest asked = request.json(UndoRequest.class);
    Long commit = asked.commit();
    if (commit == null) {
      throw VarveException.badInput("'commit' is required: the table's history lists them");
    }
    var undo =
        new Command.Undo(
            CatalogLink.newRequest(),
            request.path("table"),
            commit,
            request.askedBy(),
            request.access().includes(Access.ADMIN),
            Boolean.TRUE.equals(asked.acceptLoss()));
    Command sent = undo.reopeningIf(asked.reopen(), request.askedBy());
    return meta.lossInUndo(undo.table(), commit)
        .thenCompose(loss ->
            loss.isEmpty() || undo.acceptsLoss()
                ? carryOut(sent, loss.orElse(null))
                : undoIfDrop(undo, loss.get()));
  }

  /** A dropped table has no readable rows that its lost files could take the place of. */
  private CompletableFuture<HttpResponse> undoIfDrop(Command.Undo undo, String loss) {
    return meta.history(undo.table())
        .thenCompose(history -> {
          if (history.changes().stream()
              .anyMatch(
                  each -> each.commit() == undo.commit() && each.kind() != Change.Kind.DROP)) {
            throw new VarveException(
                ErrorCode.CONFLICT,
                loss
                    + " Nothing was undone. With \"acceptLoss\": true, queries on their hours fail until those are replaced, and a unique table gives up their rows.");
          }
          return carryOut(undo, loss);
        });
  }

  private CompletableFuture<HttpResponse> carryOut(Command undo, @Nullable String warning) {
    return catalog.write(undo).thenApply(job -> HttpResponse.json(new Undone(job, warning)));
  }
}
