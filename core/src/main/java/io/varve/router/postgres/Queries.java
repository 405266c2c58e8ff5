package io.varve.router.postgres;

import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.http.Grant;
import io.varve.query.plan.Value;
import io.varve.query.sql.expr.Blanks;
import io.varve.query.sql.expr.ParameterType;
import io.varve.query.sql.parse.SqlQuery;
import io.varve.query.sql.relation.Source;
import io.varve.router.postgres.catalog.CatalogQuery;
import io.varve.router.postgres.dialect.Command;
import io.varve.router.postgres.dialect.ParameterTypes;
import io.varve.router.postgres.dialect.Translation;
import io.varve.router.postgres.types.Field;
import io.varve.router.postgres.types.PgType;
import io.varve.router.postgres.types.Rows;
import io.varve.router.scatter.HeldCommit;
import io.varve.router.sql.SqlResult;
import io.varve.router.sql.SqlRoutes;
import io.varve.router.sql.Statements;
import io.varve.schema.Column;
import io.varve.schema.ColumnType;
import io.varve.schema.Decimal;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Runs and describes one session's queries and changes. Its futures may end on any thread. */
record Queries(SqlRoutes.Installed sql, Settings settings) {
  static final Value NO_TEXT = Value.nullOf(ColumnType.STRING);

  /** {@code marks} tells what the rows came from. */
  record Answer(Rows rows, SqlResult marks) {}

  /** Who sends a statement, what completes if they stop waiting, and their current time. */
  record Caller(Grant grant, CompletableFuture<Void> cancellation, long nowMillis) {}

  record Description(List<PgType> parameters, @Nullable List<Field> fields) {}

  CompletableFuture<Answer> run(Portal portal, Caller caller, @Nullable HeldCommit held) {
    Prepared statement = portal.statement;
    Prepared.OnTables onTables = statement.onTables;
    if (onTables == null) {
      CatalogQuery query = Objects.requireNonNull(statement.onCatalog);
      return sql.inspections()
          .run(
              callOf(statement.tokens().text(), List.of(), caller, held),
              (tables, limits) ->
                  query.run(statement.parameters, portal.parameters, tables, settings, limits),
              Rows::count)
          .thenApply(found -> new Answer(found.value(), found.marks()));
    }

    return sql.statements()
        .run(
            callOf(portal, caller, held),
            (result, _) -> {
              requireWhole(result, settings);
              List<Field> fields = fieldsOf(onTables, result.columns());
              return new Answer(new Rows.Batch(fields, result.columns(), result.rows()), result);
            });
  }

  private Statements.Call callOf(Portal portal, Caller caller, @Nullable HeldCommit held) {
    Translation.Filled filled =
        Objects.requireNonNull(portal.statement.onTables)
            .translation()
            .fill(portal.parameters, portal.statement.parameters, settings.zone());
    return callOf(filled.sql(), filled.values(), caller, held);
  }

  private Statements.Call callOf(
      String text, List<Value> values, Caller caller, @Nullable HeldCommit held) {
    SqlQuery query =
        settings
            .context()
            .query(text, values, caller.nowMillis)
            .withStrictCasts()
            .withPostgres(true);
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

  /** The tables and views that a query on tables reads. */
  CompletableFuture<List<Source>> inputsOf(Portal portal, Caller caller) {
    return sql.descriptions().inputsOf(callOf(portal, caller, null));
  }

  /**
   * The types of the parameters of a statement on tables.
   *
   * @param texts the values that came as text, and nulls for the others. They count only where they
   *     name a table or a snapshot
   */
  CompletableFuture<List<PgType>> typesOf(
      Prepared statement, List<Value> texts, Caller caller, @Nullable HeldCommit held) {
    Translation translation = Objects.requireNonNull(statement.onTables).translation();
    List<PgType> given = statement.parameters;
    List<Blanks.Mark> marks = ParameterTypes.marksOf(given, translation.slots());
    Statements.Call call = callOf(translation, texts, caller, held);
    CompletableFuture<Map<Integer, ParameterType>> inferred =
        marks.stream().allMatch(mark -> mark.type() != null)
            ? CompletableFuture.completedFuture(Map.of())
            : statement.command instanceof Command.Change
                ? sql.descriptions().parametersOfChange(call, marks)
                : sql.descriptions().parametersOfQuery(call, marks);
    return inferred.thenApply(found -> ParameterTypes.completed(given, translation.slots(), found));
  }

  private Statements.Call callOf(
      Translation translation, List<Value> texts, Caller caller, @Nullable HeldCommit held) {
    List<Value> values = translation.slots().stream().map(it -> texts.get(it.parameter())).toList();
    return callOf(translation.marked(), values, caller, held);
  }

  /** The types of a statement's parameters, and of its query's columns. */
  CompletableFuture<Description> describe(
      Prepared statement, Caller caller, @Nullable HeldCommit held) {
    boolean hasRows = statement.command instanceof Command.Query;
    Prepared.OnTables onTables = statement.onTables;
    if (onTables == null) {
      CatalogQuery query = Objects.requireNonNull(statement.onCatalog);
      return sql.inspections()
          .runUnlogged(
              callOf("", List.of(), caller, held),
              (tables, limits) -> query.describe(statement.parameters, tables, settings, limits),
              _ -> 0)
          .thenApply(found ->
              new Description(found.value().parameters(), hasRows ? found.value().fields() : null));
    }
    List<Value> none = Collections.nCopies(statement.parameters.size(), NO_TEXT);
    Translation translation = onTables.translation();
    Statements.Call call = callOf(translation, none, caller, held);
    return typesOf(statement, none, caller, held)
        .thenCompose(types ->
            hasRows
                ? sql.descriptions()
                    .columnsOf(call, ParameterTypes.marksOf(types, translation.slots()))
                    .thenApply(found -> new Description(types, fieldsOf(onTables, found)))
                : CompletableFuture.completedFuture(new Description(types, null)));
  }

  /** The digits of a computed decimal may follow from a parameter's value, so they are not told. */
  private static List<Field> fieldsOf(Prepared.OnTables query, List<Column> columns) {
    List<Field> fields = query.names().fieldsOf(columns);
    if (!query.translation().slots().isEmpty()) {
      fields.replaceAll(field ->
          field.hasDigits() && field.precision() > Decimal.MAX_PRECISION
              ? new Field(field.name(), field.type())
              : field);
    }
    return fields;
  }
}
