package io.varve.query.sql.bind;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.varve.base.VarveException;
import io.varve.query.exec.Limits;
import io.varve.query.plan.Expr;
import io.varve.query.plan.TransformStep;
import io.varve.query.sql.expr.AssignmentCast;
import io.varve.query.sql.expr.Coercion;
import io.varve.query.sql.expr.Exprs;
import io.varve.query.sql.expr.Scope;
import io.varve.query.sql.operator.Operator.Scan;
import io.varve.query.sql.operator.Operator.Stage;
import io.varve.query.sql.operator.Subquery;
import io.varve.query.sql.parse.Lexed;
import io.varve.query.sql.parse.Parser;
import io.varve.query.sql.parse.SqlErrors;
import io.varve.query.sql.parse.SqlQuery;
import io.varve.query.sql.relation.PlannedQuery;
import io.varve.query.sql.relation.Source;
import io.varve.schema.Column;
import io.varve.schema.TableSchema;
import io.varve.schema.Transform;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Binds a table's {@code expr} and {@code where} to the columns of {@link Transform#asInput}. */
public final class TransformBinder {

  private static final int MAX_CHARACTERS = 16_384;
  private static final Duration BINDING_TIME = Duration.ofSeconds(30);
  private static final Cache<TableSchema, List<TransformStep>> BOUND =
      Caffeine.newBuilder().maximumSize(128).executor(Runnable::run).build();

  private final Transform transform;
  private final List<Column> columns;
  private final Scope readable;
  private final Coercion.Use use;
  private final List<TransformStep> steps = new ArrayList<>();
  private final BitSet begun = new BitSet();
  private final BitSet done = new BitSet();

  private TransformBinder(Transform transform, TableSchema table, Coercion.Use use) {
    this.transform = transform;
    this.columns = Transform.asInput(table).columns();
    this.readable = Scope.of(List.of(), Transform.asInput(table).sqlColumns());
    this.use = use;
  }

  /**
   * Each step follows those that it reads. The filter comes as early as it can, so that the rows
   * which it drops raise no errors. Throws {@code BAD_INPUT} for SQL that does not fit.
   */
  public static List<TransformStep> stepsOf(TableSchema table) {
    Transform transform = table.transform();
    return transform == null
        ? List.of()
        : BOUND.get(
            table,
            _ -> new TransformBinder(transform, table, Coercion.Use.STORED_DEFINITION).bindAll());
  }

  /**
   * SQL of a definition that runs, but fails the checks of a write.
   *
   * @param column the column whose {@code expr} it is, or null for the {@code where}
   */
  public record Slip(@Nullable String column, String sql, String complaint) {
    /** An earlier release may have taken it, and then it must not stop other changes. */
    public void refuseUnlessIn(@Nullable TableSchema current) {
      Transform stored = current == null ? null : current.transform();
      if (stored == null || !sql.equals(column == null ? stored.where() : stored.sqlOf(column))) {
        throw VarveException.badInput(complaint);
      }
    }
  }

  /** For a new definition. It throws as {@link #stepsOf} does. */
  public static List<Slip> slipsOf(TableSchema table) {
    Transform transform = table.transform();
    if (transform == null) {
      return List.of();
    }
    var strict = new TransformBinder(transform, table, Coercion.Use.WRITE);
    List<Slip> slips = new ArrayList<>();
    for (TransformStep step : stepsOf(table)) {
      String name =
          step.column() == TransformStep.WHERE ? null : strict.columns.get(step.column()).name();
      String sql = Objects.requireNonNull(name == null ? transform.where() : transform.sqlOf(name));
      try {
        var _ = strict.bind(step.column(), sql);
      } catch (VarveException misfit) {
        slips.add(new Slip(name, sql, strict.complaint(step.column(), misfit)));
      }
    }
    return slips;
  }

  private List<TransformStep> bindAll() {
    String where = transform.where();
    if (transform.derived().stream().mapToLong(each -> each.sql().length()).sum()
            + Objects.toString(where, "").length()
        > MAX_CHARACTERS) {
      throw VarveException.badInput(
          "A table's 'expr' and 'where' may have " + MAX_CHARACTERS + " characters in all");
    }
    if (where != null) {
      add(TransformStep.WHERE, where);
    }
    for (int column = 0; column < columns.size(); column++) {
      derive(column);
    }
    return List.copyOf(steps);
  }

  private void derive(int column) {
    String name = columns.get(column).name();
    String sql = transform.sqlOf(name);
    if (sql == null || done.get(column)) {
      return;
    }
    if (begun.get(column)) {
      throw VarveException.badInput(
          "The 'expr' of %s depends on %1$s itself. To read a field of that name, add a column with another name, its 'path' and \"stored\": false"
              .formatted(name));
    }
    begun.set(column);
    add(column, sql);
    done.set(column);
  }

  private void add(int column, String sql) {
    TransformStep step;
    try {
      step = bind(column, sql);
    } catch (VarveException misfit) {
      throw VarveException.badInput(complaint(column, misfit));
    }
    Exprs.columnsOf(step.expr()).stream().forEach(this::derive);
    steps.add(step);
  }

  private String complaint(int column, VarveException misfit) {
    return (column == TransformStep.WHERE
            ? "'where'"
            : "The 'expr' of " + columns.get(column).name())
        + " is not valid. "
        + misfit.getMessage();
  }

  private TransformStep bind(int column, String sql) {
    Lexed lexed =
        Lexed.ofJob(new SqlQuery(sql, List.of(), SqlQuery.DEFAULT_ZONE, 0))
            .within(Limits.within(BINDING_TIME));
    Binding binding = Binding.of(lexed, use);
    Expr value =
        ExprBinder.ofRows(binding, "a table's definition", readable).bind(Parser.condition(lexed));
    if (Subquery.isIn(value) || binding.literals().readsNow()) {
      throw SqlErrors.invalid(
          "A row must always give the same value, so it can have no subquery and no current time");
    }
    Expr fitted =
        column == TransformStep.WHERE
            ? Exprs.passes(binding.coercion().condition(value, "It"))
            : AssignmentCast.of(value, Exprs::columnOf, columns.get(column), binding.coercion());
    binding.literals().requireComputable(fitted);
    Stage row = Stage.projecting(new Scan(new Source.Nothing(), columns), null, List.of(fitted));
    PlannedQuery plan = binding.jobPlan(new BoundQuery(row, List.of(""))).query();
    return new TransformStep(column, plan.stages().getFirst().outputs().getFirst(), plan.params());
  }
}
