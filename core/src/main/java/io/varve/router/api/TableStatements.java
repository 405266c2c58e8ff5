package io.varve.router.api;

import io.varve.base.Clock;
import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.cluster.metadata.DefinitionChange;
import io.varve.cluster.metadata.Metadata;
import io.varve.cluster.metadata.Repeats;
import io.varve.cluster.metadata.TimelineFeed;
import io.varve.query.sql.SqlPlanner;
import io.varve.query.sql.parse.Ddl;
import io.varve.router.scatter.QueryRunner;
import io.varve.schema.TableSchema;
import io.varve.timeline.TableView;
import io.varve.timeline.Timeline;
import io.varve.timeline.View;
import io.varve.timeline.command.Command;
import io.varve.timeline.command.Outcome;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Carries out the statements that change definitions, by the steps of their HTTP forms. Each method
 * waits, and gives a commit at which this router's queries see the change.
 */
public final class TableStatements {
  private static final Duration SEAL_PATIENCE = Duration.ofSeconds(5);

  private final CatalogLink catalog;
  private final TableRoutes routes;

  public TableStatements(Metadata metadata, TimelineFeed feed, QueryRunner queries) {
    catalog = new CatalogLink(metadata, feed, queries);
    routes = new TableRoutes(catalog);
  }

  /** Thrown by a statement whose {@code IF} says that there is nothing to do. */
  private static final class Needless extends RuntimeException {
    private static final long serialVersionUID = 1;
    final long commit;

    Needless(Timeline timeline) {
      super(null, null, false, false);
      commit = timeline.commit();
    }
  }

  /**
   * How a statement has ended.
   *
   * @param changed false if it found nothing to do
   */
  public record Ended(long commit, boolean changed) {
    static Ended of(Outcome.Recalled first) {
      return new Ended(first.commit(), first.rows() == null);
    }
  }

  private Ended once(Sending sending, Supplier<CompletableFuture<Long>> change) {
    Ended ended =
        Repeats.once(
                catalog.metadata(),
                sending.key(),
                null,
                () ->
                    change
                        .get()
                        .thenApply(commit -> new Ended(commit, true))
                        .exceptionallyCompose(failure -> unlessNeedless(sending, failure)),
                Ended::of)
            .join();
    long _ = catalog.observe(ended.commit()).join();
    return ended;
  }

  private CompletableFuture<Ended> unlessNeedless(Sending sending, Throwable failure) {
    return failure.getCause() instanceof Needless needless
        ? Repeats.endUnchanged(catalog.metadata(), sending.key(), needless.commit)
            .thenApply(first -> first.map(Ended::of).orElse(new Ended(needless.commit, false)))
        : CompletableFuture.failedFuture(failure);
  }

  private long define(String name, Sending sending, Function<Timeline, Command> change) {
    return once(sending, () -> catalog.define(name, change.andThen(sending::once))).commit();
  }

  /**
   * Creates a table, in one commit with what else it needs.
   *
   * @param columns gives those that the table is to have
   * @param filling gives the command that queues its first job, or null
   */
  public Ended create(
      Ddl.CreateTable table,
      Sending sending,
      Function<Timeline, List<Ddl.Field>> columns,
      @Nullable BiFunction<TableView, Timeline, Command> filling) {
    Function<Timeline, Command> change =
        timeline -> {
          requireFree(table.name(), table.ifTaken(), timeline);
          TableSchema schema = DefinitionText.created(table, columns.apply(timeline));
          SqlPlanner.checkTransform(schema).accept(null);
          Command put = new Command.PutTable(CatalogLink.newRequest(), table.name(), schema);
          return filling == null
              ? sending.once(put)
              : sending.once(
                  put, filling.apply(new TableView(0, table.name(), schema, List.of()), timeline));
        };
    return once(sending, () -> catalog.define(table.name(), change));
  }

  public long create(Ddl.CreateView view, Sending sending, Function<Timeline, View> binder) {
    return define(
        view.name(),
        sending,
        timeline -> {
          requireFree(view.name(), view.ifTaken(), timeline);
          return new Command.PutView(CatalogLink.newRequest(), binder.apply(timeline));
        });
  }

  private static void requireFree(String name, Ddl.IfTaken ifTaken, Timeline timeline) {
    boolean table = timeline.table(name) != null;
    if (table || (timeline.views().has(name) && ifTaken != Ddl.IfTaken.REPLACE)) {
      throw ifTaken == Ddl.IfTaken.KEEP
          ? new Needless(timeline)
          : new VarveException(
              ErrorCode.CONFLICT,
              "There is a %s named %s already".formatted(table ? "table" : "view", name));
    }
  }

  public long drop(Ddl.Drop drop, Sending sending) {
    String name = drop.name();
    return define(
        name,
        sending,
        timeline -> {
          boolean view = timeline.views().has(name);
          if (!view && timeline.table(name) == null) {
            if (drop.ifExists()) {
              throw new Needless(timeline);
            }
          } else if (view != drop.view()) {
            throw new VarveException(
                ErrorCode.CONFLICT,
                name + (view ? " is a view: use DROP VIEW" : " is a table: use DROP TABLE"));
          }
          return drop.view()
              ? new Command.DropView(CatalogLink.newRequest(), name)
              : new Command.DropTable(CatalogLink.newRequest(), name);
        });
  }

  /** Under version 6, drops a table whose first job has failed, unless it has come into use. */
  public void dropUnused(String name, long id) {
    long _ =
        define(
            name,
            new Sending(null, 0),
            timeline -> {
              TableView table = timeline.table(name);
              if (table == null
                  || table.id() != id
                  || !table.buckets().isEmpty()
                  || !table.streams().isEmpty()) {
                throw new Needless(timeline);
              }
              return new Command.DropTable(CatalogLink.newRequest(), name);
            });
  }

  public long add(Ddl.AddColumns add, Sending sending) {
    Function<Timeline, Command> change =
        timeline -> {
          TableSchema current = timeline.requireTable(add.table()).schema();
          List<Ddl.Field> absent =
              add.columns().stream().filter(column -> current.indexOf(column.name()) < 0).toList();
          if (absent.size() < add.columns().size() && !add.ifAbsent()) {
            throw new VarveException(
                ErrorCode.CONFLICT, "Table " + add.table() + " has a column of that name already");
          }
          if (absent.isEmpty()) {
            throw new Needless(timeline);
          }
          TableSchema schema = DefinitionText.extended(current, absent);
          SqlPlanner.checkTransform(schema).accept(current);
          return sending.once(new Command.PutTable(CatalogLink.newRequest(), add.table(), schema));
        };
    return once(sending, () -> routes.put(add.table(), _ -> false, change)).commit();
  }

  public long alter(Ddl.AlterColumns alter, Sending sending, boolean reopen, String askedBy) {
    List<ColumnChanges.@Nullable Step> steps = new ArrayList<>();
    alter
        .steps()
        .forEach(
            it -> steps.add(new ColumnChanges.Step(it.rename(), it.drop(), it.widen(), it.to())));
    return routes
        .alter(
            alter.table(),
            new ColumnChanges(steps, sending.requestId(), reopen ? true : null),
            askedBy)
        .join();
  }

  public long rename(Ddl.Rename rename, Sending sending) {
    if (rename.swap() && sending.requestId() == null) {
      throw VarveException.badInput(
          "A SWAP needs a \"requestId\", since a repeat would swap the tables back");
    }
    Function<Timeline, Command> change =
        timeline -> {
          var command =
              new Command.RenameTable(
                  CatalogLink.newRequest(), rename.table(), rename.to(), rename.swap());
          return new Command.Define(
              CatalogLink.newRequest(), rename.to(), timeline.commit(), sending.once(command));
        };
    return once(
            sending,
            () -> whenReady(rename.table(), change, Clock.SYSTEM.nanos() + SEAL_PATIENCE.toNanos()))
        .commit();
  }

  /** A unique table is ready between one seal and its next batch. */
  private CompletableFuture<Long> whenReady(
      String name, Function<Timeline, Command> change, long deadline) {
    return new DefinitionChange(catalog.metadata(), catalog.feed(), name)
        .attempt(change)
        .thenCompose(outcome ->
            outcome instanceof Outcome.Refused no
                    && no.reason() == Outcome.Reason.NOT_READY
                    && Clock.SYSTEM.nanos() - deadline < 0
                ? whenReady(name, change, deadline)
                : catalog.observe(outcome.expect(Outcome.Done.class).commit()));
  }
}
