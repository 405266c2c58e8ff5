package io.varve.router.postgres;

import io.varve.base.ErrorCode;
import io.varve.base.Tenant;
import io.varve.base.VarveException;
import io.varve.http.Grant;
import io.varve.query.exec.Limits;
import io.varve.query.exec.QueryMemory;
import io.varve.query.plan.Value;
import io.varve.query.sql.parse.SqlQuery;
import io.varve.router.postgres.catalog.CatalogQuery;
import io.varve.router.postgres.dialect.Command;
import io.varve.router.postgres.dialect.ParameterTypes;
import io.varve.router.postgres.dialect.Token;
import io.varve.router.postgres.dialect.Tokens;
import io.varve.router.postgres.dialect.Translation;
import io.varve.router.postgres.types.Field;
import io.varve.router.postgres.types.PgType;
import io.varve.router.postgres.types.Rows;
import io.varve.router.scatter.HeldCommit;
import io.varve.router.sql.Inspections;
import io.varve.router.sql.Listed;
import io.varve.router.sql.SqlResult;
import io.varve.router.sql.SqlRoutes;
import io.varve.router.sql.Statements;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Runs and describes one session's queries and changes. Its futures may end on any thread. */
record Queries(SqlRoutes.Installed sql, Settings settings) {
  /** {@code marks} tells what the rows came from. */
  record Answer(Rows rows, SqlResult marks) {}

  /** Who sends a statement, and what completes if they stop waiting. */
  record Caller(Grant grant, CompletableFuture<Void> cancellation) {}

  record Description(List<PgType> parameters, @Nullable List<Field> fields) {}

  CompletableFuture<Answer> run(Portal portal, Caller caller, @Nullable HeldCommit held) {
    Prepared statement = portal.statement;
    Prepared.OnTables onTables = statement.onTables;
    if (onTables == null) {
      CatalogQuery query = Objects.requireNonNull(statement.onCatalog);
      return sql.inspections()
          .run(
              callOf(statement.tokens().text(), List.of(), caller, null),
              (tables, limits) ->
                  query.run(statement.parameters, portal.parameters, tables, settings, limits),
              Rows::count)
          .thenApply(found -> new Answer(found.value(), found.marks()));
    }
    Translation.Filled filled =
        onTables.translation().fill(portal.parameters, statement.parameters, settings.zone());
    return sql.statements()
        .run(
            callOf(filled.sql(), filled.values(), caller, held),
            (result, _) -> {
              requireWhole(result, settings);
              List<Field> fields = onTables.names().fieldsOf(result.columns());
              return new Answer(new Rows.Batch(fields, result.columns(), result.rows()), result);
            });
  }

  private Statements.Call callOf(
      String text, List<Value> values, Caller caller, @Nullable HeldCommit held) {
    SqlQuery query =
        settings.context().query(text, values, System.currentTimeMillis()).withStrictCasts();
    return Statements.Call.of(query, settings.context(), caller.grant, caller.cancellation, held);
  }

  static void requireWhole(SqlResult result, Settings settings) {
    if (result.partial() && !settings.isSet(Settings.ALLOW_PARTIAL)) {
      throw new VarveException(
          ErrorCode.UNAVAILABLE,
          "The answer would be partial: some rows that are not yet acknowledged are out of reach."
              + " Try again, or SET varve.live = off to count only acknowledged ones");
    }
  }

  /** All that could name a table which the caller may read. LOOKUP takes one as a string. */
  static Stream<String> namesIn(Portal portal, Grant grant) {
    Tenant tenant = grant.tenant();
    return Stream.concat(
            portal.statement.tokens().list().stream().map(Token::text),
            portal.parameters.stream().map(String::valueOf))
        .filter(name -> tenant == null || tenant.tables().containsKey(name));
  }

  /** The types of a statement's parameters, and of its query's columns. */
  CompletableFuture<Description> describe(Prepared statement, Caller caller) {
    return sql.inspections()
        .runUnlogged(
            callOf("", List.of(), caller, null),
            (tables, limits) -> described(statement, tables, limits, caller),
            _ -> 0)
        .thenCompose(Inspections.Found::value);
  }

  private CompletableFuture<Description> described(
      Prepared statement, List<Listed> tables, Limits limits, Caller caller) {
    CatalogQuery onCatalog = statement.onCatalog;
    Map<String, PgType> columns = new HashMap<>();
    (onCatalog == null ? inputsOf(statement.tokens(), tables) : onCatalog.inputs())
        .forEach(field -> columns.merge(field.name(), field.type(), ParameterTypes::wider));
    var open = new ParameterTypes(statement.tokens(), columns::get);
    List<PgType> types = open.complete(statement.parameters);
    Prepared.OnTables onTables = statement.onTables;
    if (onTables == null || !(statement.command instanceof Command.Query)) {
      List<Field> fields =
          onCatalog != null && statement.command instanceof Command.Query
              ? onCatalog.run(types, null, tables, settings, limits).fields()
              : null;
      return CompletableFuture.completedFuture(new Description(types, fields));
    }
    Translation.Filled filled =
        onTables.translation().fill(open.samples(types), types, settings.zone());
    Statements.Call call = callOf(filled.sql(), filled.values(), caller, null);
    QueryMemory memory = sql.memory().open();
    return CompletableFuture.completedFuture(call)
        .thenCompose(_ -> sql.statements().columnsOf(call, memory))
        .whenComplete((_, _) -> memory.close())
        .thenApply(found -> new Description(types, onTables.names().fieldsOf(found)));
  }

  private static Stream<Field> inputsOf(Tokens tokens, List<Listed> tables) {
    Set<String> names = tokens.list().stream().map(Token::text).collect(Collectors.toSet());
    return tables.stream()
        .filter(table -> names.contains(table.name()))
        .flatMap(table -> table.columns().stream())
        .map(Field::of);
  }
}
