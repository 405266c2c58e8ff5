package io.varve.query.sql.operator;

import io.varve.base.VarveException;
import io.varve.query.exec.QueryMemory;
import io.varve.query.plan.Expr;
import io.varve.query.plan.Select;
import io.varve.query.sql.expr.Coercion;
import io.varve.query.sql.expr.Exprs;
import io.varve.query.sql.expr.Stages;
import io.varve.query.sql.expr.Typed;
import io.varve.query.sql.operator.Operator.Join;
import io.varve.query.sql.operator.Operator.Scan;
import io.varve.query.sql.operator.Operator.Sets;
import io.varve.query.sql.operator.Operator.Shared;
import io.varve.query.sql.operator.Operator.Stage;
import io.varve.query.sql.operator.Operator.Union;
import io.varve.query.sql.operator.Operator.Unnest;
import io.varve.query.sql.operator.Operator.Windowed;
import io.varve.query.sql.parse.SqlErrors;
import io.varve.query.sql.relation.Schemas;
import io.varve.query.sql.relation.Source;
import io.varve.query.sql.relation.ViewsRead;
import io.varve.schema.Column;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * All that a query does, for any values of its slots. It is made without reading a row.
 *
 * @param names those of the root's columns
 * @param scans every table that it names, wherever it does so
 * @param compound whether some parts must be run before the others can be. Any other plan is one
 *     chain of stages and windows
 * @param explain whether the user asked how the query runs, and not for its rows
 */
public record Plan(
    Stage root,
    List<String> names,
    List<Scan> scans,
    boolean compound,
    Coercion.Use use,
    boolean explain,
    ViewsRead views) {

  /** The bound on a statement's scans, joins and subqueries. */
  public static final int MAX_PARTS = 128;

  /**
   * Applies the rules to what the binder made.
   *
   * @param restriction gives what a table's rows must meet before anything reads them, or null
   */
  public static Plan of(
      Stage bound,
      List<String> names,
      Function<Scan, @Nullable Expr> restriction,
      Coercion.Use use,
      boolean explain,
      QueryMemory memory) {
    Census census = new Census(bound);
    Map<Scan, Expr> filters = new HashMap<>();
    for (Scan scan : census.scans) {
      Optional.ofNullable(restriction.apply(scan)).ifPresent(filter -> filters.put(scan, filter));
    }
    Operator root = filters.isEmpty() ? bound : restricted(bound, filters);
    if (census.compound) {
      root = Sharing.whereRepeated(root);
    }
    if (census.compound || !(root instanceof Stage(Scan _, _))) {
      root = new Narrowing(memory).of(root);
    }
    boolean compound = census.compound && new Census(root).compound;
    return new Plan(
        (Stage) root, names, List.copyOf(census.scans), compound, use, explain, ViewsRead.NONE);
  }

  public Plan through(ViewsRead read) {
    return new Plan(root, names, scans, compound, use, explain, read);
  }

  private static Operator restricted(Operator operator, Map<Scan, Expr> filters) {
    if (operator instanceof Stage(Scan scan, Select select) && filters.containsKey(scan)) {
      // The usual case needs no rule to fuse two stages.
      Expr both =
          Exprs.and(
              Stream.of(filters.get(scan), select.filter()).filter(Objects::nonNull).toList());
      return Operators.mapSubqueries(
          new Stage(scan, Stages.withFilter(select, both)), part -> restricted(part, filters));
    }
    return operator instanceof Scan scan && filters.containsKey(scan)
        ? Stage.projecting(scan, filters.get(scan), scan.columns())
        : Operators.mapParts(operator, part -> restricted(part, filters));
  }

  public static VarveException tooManyParts() {
    return SqlErrors.pastLimit("number of subqueries, joins and unions", MAX_PARTS);
  }

  /** The names and types of the result. */
  public List<Column> columns() {
    return IntStream.range(0, names.size())
        .mapToObj(i -> Typed.column(names.get(i), root.select().outputs().get(i)))
        .toList();
  }

  /** The names of the timeline's tables among its {@link #scans}. */
  public List<String> tables() {
    return scans.stream()
        .flatMap(scan ->
            scan.source() instanceof Source.Table table ? Stream.of(table.table()) : Stream.empty())
        .toList();
  }

  /** Those of its {@link #tables} that it reads as they are, and not {@code AT SNAPSHOT}. */
  public List<String> presentTables() {
    return scans.stream()
        .flatMap(scan ->
            scan.source() instanceof Source.Table table && table.snapshot() == null
                ? Stream.of(table.name())
                : Stream.empty())
        .toList();
  }

  /** Whether each of its names still means what it did, so that binding would give it again. */
  public boolean fits(Schemas schemas) {
    for (Scan scan : scans) {
      if (!views.leadsTo(scan.source(), scan.definition(), schemas)) {
        return false;
      }
    }
    return views.fit(schemas);
  }

  /** The ids of the columns that it reads of a table. */
  public BitSet columnsRead(String table) {
    BitSet read = new BitSet();
    for (Operator operator : operators()) {
      for (Operator input : Operators.inputsOf(operator)) {
        if (input instanceof Scan scan && scan.source().equals(new Source.Table(table))) {
          switch (operator) {
            case Stage stage -> read.or(Stages.columnsRead(stage.select()));
            case Sets sets -> read.or(Stages.columnsRead(sets.groups()));
            default -> read.set(0, scan.definition().size());
          }
        }
      }
    }
    return read;
  }

  /** Every operator, those of subqueries included. */
  public List<Operator> operators() {
    return new Census(root).operators;
  }

  /** One walk over a plan. */
  private static final class Census {
    final List<Operator> operators = new ArrayList<>();
    final Set<Scan> scans = new LinkedHashSet<>();
    boolean compound;
    private final Set<Operator> subqueries = new HashSet<>();
    private int leaves;

    Census(Operator root) {
      visit(root);
    }

    private void visit(Operator operator) {
      operators.add(operator);
      if (operator instanceof Scan scan) {
        // The last scan is no part.
        if (leaves++ > MAX_PARTS) {
          throw tooManyParts();
        }
        if (!(scan.source() instanceof Source.Nothing
            || scan.source() instanceof Source.Rows
            || scan.source() instanceof Source.Outer)) {
          scans.add(scan);
        }
      }
      compound |=
          switch (operator) {
            case Scan _, Stage _, Unnest _, Windowed _ -> false;
            case Join _, Union _, Sets _, Shared _ -> true;
          };
      Operators.inputsOf(operator).forEach(this::visit);
      for (Operator subquery : Operators.subqueriesOf(operator)) {
        compound = true;
        if (subqueries.add(subquery)) {
          visit(subquery);
        }
      }
    }
  }
}
