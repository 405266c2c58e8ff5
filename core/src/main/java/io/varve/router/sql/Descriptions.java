package io.varve.router.sql;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.varve.base.Tenant;
import io.varve.query.exec.MemoryPool;
import io.varve.query.exec.QueryMemory;
import io.varve.query.sql.Typing;
import io.varve.query.sql.expr.Blanks;
import io.varve.query.sql.expr.ParameterType;
import io.varve.query.sql.operator.Operator;
import io.varve.query.sql.parse.Ddl;
import io.varve.query.sql.parse.DdlParser;
import io.varve.query.sql.relation.Source;
import io.varve.query.sql.run.Template;
import io.varve.router.scatter.QueryOptions;
import io.varve.schema.Column;
import io.varve.timeline.Timeline;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Tells what the planner finds in a statement, without running it. A call's parameters may all be
 * null, except for text that names a table or a snapshot. Thread-safe.
 */
public final class Descriptions {
  private static final int MAX_CACHED_CHARACTERS = 1 << 19;
  private static final int ENTRY_OVERHEAD = 64;
  private static final int BYTES_A_CHARACTER = 40;
  private static final Source DEFINITIONS = new Source.SystemTable("INFORMATION_SCHEMA", "TABLES");
  private static final Set<Source> OF_THE_ROUTER =
      Set.of(RouterTables.QUERIES.name(), RouterTables.COSTS.name());

  /** {@code tables} are those that a tenant may name. Its filters change no type. */
  private record Question(String sql, List<Blanks.Mark> marks, @Nullable Set<String> tables) {}

  private final SqlService service;
  private final MemoryPool memory;

  /** An INSERT writes to today's table, even if it reads a snapshot. */
  private final Supplier<Timeline> present;

  /** Some drivers prepare each query anew, and leave every type open. */
  private final Cache<Question, Typing> known =
      Caffeine.newBuilder()
          .maximumWeight(MAX_CACHED_CHARACTERS)
          .weigher(Descriptions::weightOf)
          .executor(Runnable::run)
          .build();

  Descriptions(SqlService service, MemoryPool memory, Supplier<Timeline> present) {
    this.present = present;
    this.service = service;
    this.memory = memory;
  }

  private static int weightOf(Question question, Typing typing) {
    return ENTRY_OVERHEAD
        + question.sql.length()
        + (int) (Template.bytesOf(typing.plan()) / BYTES_A_CHARACTER);
  }

  /** The types of a query's open parameters. */
  public CompletableFuture<Map<Integer, ParameterType>> parametersOfQuery(
      Statements.Call call, List<Blanks.Mark> marks) {
    return typing(call, marks).thenApply(Typing::inferred);
  }

  /** The same for a statement that writes, which only an INSERT or a CREATE TABLE AS can have. */
  public CompletableFuture<Map<Integer, ParameterType>> parametersOfChange(
      Statements.Call call, List<Blanks.Mark> marks) {
    // A tenant may not write, and so must not learn a table's types in this way.
    return switch (call.grant().tenant() == null ? DdlParser.parse(call.query()) : null) {
      case Ddl.Insert insert ->
          charged(
              call,
              options ->
                  service.bind(
                      call.query().withSql(insert.rows()),
                      null,
                      options,
                      (rows, tables) ->
                          Typing.ofInserted(
                              rows, marks, Inserts.targetsOf(insert, present.get()), tables)));
      case Ddl.CreateTable table when table.query() != null ->
          bound(call, table.query(), marks).thenApply(Typing::inferred);
      case null, default -> CompletableFuture.completedFuture(Map.of());
    };
  }

  /** The columns of a query's result, once all its parameters have types. */
  public CompletableFuture<List<Column>> columnsOf(Statements.Call call, List<Blanks.Mark> marks) {
    if (DdlParser.takes(call.query().sql())
        && DdlParser.parse(call.query()) instanceof Ddl.Show show) {
      return CompletableFuture.completedFuture(Listings.columnsOf(show));
    }
    return typing(call, marks)
        .thenApply(it -> it.plan().explain() ? Explanation.COLUMNS : it.plan().columns());
  }

  /** The tables, views and system tables that a query reads, and whose rows a commit decides. */
  public CompletableFuture<List<Source>> inputsOf(Statements.Call call) {
    if (DdlParser.takes(call.query().sql())) {
      return CompletableFuture.completedFuture(List.of(DEFINITIONS));
    }
    return charged(call, options -> service.operators(call.query(), call.grant().tenant(), options))
        .thenApply(plan ->
            Stream.concat(
                    plan.scans().stream().map(Operator.Scan::source),
                    plan.views().views().stream().map(view -> new Source.Table(view.name())))
                .filter(input -> !OF_THE_ROUTER.contains(input))
                .toList());
  }

  private CompletableFuture<Typing> typing(Statements.Call call, List<Blanks.Mark> marks) {
    Tenant tenant = call.grant().tenant();
    var question =
        new Question(call.query().sql(), marks, tenant == null ? null : tenant.tables().keySet());
    Typing earlier = known.getIfPresent(question);
    if (earlier != null && service.surelyFits(earlier.plan(), tenant, call.options())) {
      return CompletableFuture.completedFuture(earlier);
    }
    return bound(call, question.sql, marks)
        .thenApply(found -> {
          if (found.ofAnyValues()) {
            known.put(question, found);
          }
          return found;
        });
  }

  private CompletableFuture<Typing> bound(
      Statements.Call call, String sql, List<Blanks.Mark> marks) {
    return charged(
        call,
        options ->
            service.bind(
                call.query().withSql(sql),
                call.grant().tenant(),
                options,
                (query, tables) -> Typing.ofQuery(query, marks, tables)));
  }

  private <T> CompletableFuture<T> charged(
      Statements.Call call, Function<QueryOptions, CompletableFuture<T>> work) {
    QueryOptions options = call.options();
    QueryMemory account = memory.open();
    return work.apply(options.chargedTo(account)).whenComplete((_, _) -> account.close());
  }
}
