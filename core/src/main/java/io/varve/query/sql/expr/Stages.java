package io.varve.query.sql.expr;

import io.varve.query.function.Functions;
import io.varve.query.plan.Aggregate;
import io.varve.query.plan.Expr;
import io.varve.query.plan.Select;
import io.varve.query.plan.SortKey;
import io.varve.schema.Column;
import io.varve.schema.ColumnType;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Builds and rewrites whole stages. */
public final class Stages {
  private Stages() {}

  public static Select project(@Nullable Expr filter, List<Expr> outputs) {
    return new Select(
        filter, List.of(), List.of(), null, List.copyOf(outputs), List.of(), 0, Select.NO_LIMIT);
  }

  /** A stage that gives each group's keys and aggregates. */
  public static Select group(@Nullable Expr filter, List<Expr> keys, List<Aggregate> given) {
    // With neither, a stage would not group at all.
    List<Aggregate> aggregates =
        keys.isEmpty() && given.isEmpty() ? List.of(Aggregate.countRows()) : List.copyOf(given);
    List<Expr> row = new ArrayList<>(Exprs.references(keys));
    aggregates.forEach(aggregate -> row.add(new Expr.ColumnRef(row.size(), aggregate.type())));
    return new Select(
        filter, List.copyOf(keys), aggregates, null, row, List.of(), 0, Select.NO_LIMIT);
  }

  public static Select withFilter(Select stage, @Nullable Expr filter) {
    return new Select(
        filter,
        stage.groupBy(),
        stage.aggregates(),
        stage.having(),
        stage.outputs(),
        stage.order(),
        stage.offset(),
        stage.limit());
  }

  /** The same rows or groups, with other outputs, and all of them in any order. */
  public static Select withOutputs(Select stage, List<Expr> outputs) {
    return new Select(
        stage.filter(),
        stage.groupBy(),
        stage.aggregates(),
        stage.having(),
        List.copyOf(outputs),
        List.of(),
        0,
        Select.NO_LIMIT);
  }

  /** A stage that does only another's outputs, order and limit, rewritten. */
  public static Select ending(Select stage, @Nullable Expr filter, UnaryOperator<Expr> f) {
    return new Select(
        filter,
        List.of(),
        List.of(),
        null,
        Exprs.map(stage.outputs(), f),
        Exprs.mapOrder(stage.order(), f),
        stage.offset(),
        stage.limit());
  }

  /** Rewrites the expressions that read a stage's input. */
  public static Select mapInput(Select stage, UnaryOperator<Expr> f) {
    Select all = stage.grouped() ? Exprs.map(withoutEnding(stage), f) : Exprs.map(stage, f);
    return stage.grouped()
        ? new Select(
            all.filter(),
            all.groupBy(),
            all.aggregates(),
            stage.having(),
            stage.outputs(),
            stage.order(),
            stage.offset(),
            stage.limit())
        : all;
  }

  private static Select withoutEnding(Select stage) {
    return new Select(
        stage.filter(),
        stage.groupBy(),
        stage.aggregates(),
        null,
        List.of(),
        List.of(),
        0,
        Select.NO_LIMIT);
  }

  /** Each of a stage's expressions. */
  public static Stream<Expr> exprsOf(Select stage) {
    return Stream.of(
            Stream.ofNullable(stage.filter()),
            stage.groupBy().stream(),
            stage.aggregates().stream().flatMap(aggregate -> aggregate.exprs().stream()),
            Stream.ofNullable(stage.having()),
            stage.outputs().stream(),
            stage.order().stream().map(SortKey::expr))
        .flatMap(exprs -> exprs);
  }

  /** Those that read its input. */
  public static Stream<Expr> inputExprsOf(Select stage) {
    return exprsOf(stage.grouped() ? withoutEnding(stage) : stage);
  }

  /** Whether it has no LIMIT and no OFFSET. */
  public static boolean keepsAll(Select stage) {
    return stage.offset() == 0 && stage.limit() == Select.NO_LIMIT;
  }

  /** Whether the same rows give the same result, in whatever order they come. */
  public static boolean isRepeatable(Select stage) {
    return keepsAll(stage) && stage.aggregates().stream().allMatch(Aggregate::isRepeatable);
  }

  /** The input's column that an output is, as it is or as a group's key, or -1. */
  public static int inputAt(Select stage, int output) {
    return inputOf(stage, stage.outputs().get(output));
  }

  /** The same, for a value that could be one of its outputs. */
  public static int inputOf(Select stage, Expr output) {
    int column = Exprs.columnOf(output);
    if (!stage.grouped() || column < 0) {
      return column;
    }
    return column < stage.groupBy().size() ? Exprs.columnOf(stage.groupBy().get(column)) : -1;
  }

  public static Select renumbered(Select stage, IntUnaryOperator place) {
    return mapInput(stage, expr -> Exprs.renumbered(expr, place));
  }

  /** Whether it does nothing but filter rows, compute columns and sort. */
  public static boolean onlyProjects(Select stage) {
    return stage.equals(
        new Select(
            stage.filter(),
            List.of(),
            List.of(),
            null,
            stage.outputs(),
            stage.order(),
            0,
            Select.NO_LIMIT));
  }

  /** Whether it also gives at most one row for each. Only scalar functions are known to. */
  public static boolean mapsEachRow(Select stage) {
    return onlyProjects(stage)
        && Stream.concat(Stream.ofNullable(stage.filter()), stage.outputs().stream())
            .allMatch(Stages::isScalar);
  }

  private static boolean isScalar(Expr expr) {
    boolean known =
        switch (expr) {
          case Expr.Call call -> !Functions.overloads(call.name()).isEmpty();
          case Expr.ColumnRef _,
              Expr.Literal _,
              Expr.Param _,
              Expr.Arithmetic _,
              Expr.Condition _,
              Expr.Case _,
              Expr.Coalesce _,
              Expr.Cast _,
              Expr.TimeFloor _ ->
              true;
          case Expr.Planned planned -> !planned.readsRows();
        };
    return known && expr.children().stream().allMatch(Stages::isScalar);
  }

  /** The input's columns that a stage reads. */
  public static BitSet columnsRead(Select stage) {
    BitSet columns = new BitSet();
    Select _ =
        mapInput(
            stage,
            expr -> {
              columns.or(Exprs.columnsOf(expr));
              return expr;
            });
    return columns;
  }

  public static List<Column> unnamed(List<ColumnType> types) {
    return IntStream.range(0, types.size())
        .mapToObj(i -> new Column("#" + (i + 1), types.get(i)))
        .toList();
  }
}
