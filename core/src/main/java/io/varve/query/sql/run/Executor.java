package io.varve.query.sql.run;

import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.query.exec.Limits;
import io.varve.query.exec.QueryMemory;
import io.varve.query.plan.Expr;
import io.varve.query.plan.Select;
import io.varve.query.rows.Batches;
import io.varve.query.rows.HashJoin;
import io.varve.query.sql.expr.Coercion;
import io.varve.query.sql.expr.Computation;
import io.varve.query.sql.expr.Exprs;
import io.varve.query.sql.expr.Literals;
import io.varve.query.sql.expr.Lookup;
import io.varve.query.sql.expr.Stages;
import io.varve.query.sql.expr.Typed;
import io.varve.query.sql.operator.Operator;
import io.varve.query.sql.operator.Operator.Join;
import io.varve.query.sql.operator.Operator.Scan;
import io.varve.query.sql.operator.Operator.Sets;
import io.varve.query.sql.operator.Operator.Shared;
import io.varve.query.sql.operator.Operator.Stage;
import io.varve.query.sql.operator.Operator.Union;
import io.varve.query.sql.operator.Operators;
import io.varve.query.sql.operator.Plan;
import io.varve.query.sql.parse.ExprSize;
import io.varve.query.sql.parse.Lexed;
import io.varve.query.sql.relation.LocalStages;
import io.varve.query.sql.relation.PlannedQuery;
import io.varve.query.sql.relation.Schemas;
import io.varve.query.sql.relation.Source;
import io.varve.schema.Column;
import io.varve.segment.column.RowBatch;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Runs the plans of one statement. Routers and workers differ only in their {@link PlanRunner}.
 *
 * <p>It lowers each operator into the stage that reads it, from the root down. Where that takes
 * rows, it runs a part and waits: a subquery then becomes constants, and a join's smaller side
 * becomes lookups. What is left is one chain of stages, which the caller runs as it sees fit.
 */
public final class Executor {
  private final Coercion coercion;
  private final Schemas schemas;
  private final PlanRunner runner;
  private final Subqueries subqueries = new Subqueries(this);
  private final Map<Operator, CompletableFuture<RowBatch>> started = new HashMap<>();
  private final Map<Operator, Long> counts = new HashMap<>();
  private final ExprSize planned = ExprSize.ofAllParts(QueryMemory.UNCOUNTED);
  private int parts;

  /** {@code statement} gives the values of the slots. */
  public Executor(Lexed statement, Coercion.Use use, Schemas schemas, PlanRunner runner) {
    this.coercion = new Coercion(statement.query.zone(), new Literals(statement), use);
    this.schemas = schemas;
    this.runner = runner;
  }

  /** Runs a plan's parts, and gives what is left. That reads a table, or rows that are at hand. */
  public PlannedQuery lastOf(Plan plan) {
    return filled(lowered(plan.root()), plan.columns(), plan.explain());
  }

  /** The same, where a union's first branch is what is left, and only the others are run. */
  ReplacePlan.Rows streamed(Plan plan) {
    if (!(plan.root() instanceof Stage(Union union, Select stage))
        || !Stages.mapsEachRow(stage)
        || !stage.order().isEmpty()) {
      return new ReplacePlan.Rows(lastOf(plan), null);
    }
    List<Stage> branches =
        union.branches().stream()
            .map(Stage::of)
            .map(branch -> branch.fusible() ? branch.fusedWith(stage) : new Stage(branch, stage))
            .toList();
    return new ReplacePlan.Rows(
        filled(lowered(branches.getFirst()), plan.columns(), false),
        union(branches.subList(1, branches.size())));
  }

  /** The same for one stage over a table, which stays one stage. */
  PlannedQuery withSubqueriesOf(Plan plan) {
    return filled(subqueries.answeredIn(plan.root()), plan.columns(), false);
  }

  /** The same stage, with only stages and windows between it and a scan. */
  Stage lowered(Stage given) {
    limits().checkWanted();
    Stage stage = subqueries.answeredIn(given);
    Select select = stage.select();
    return switch (subqueries.answeredIn(stage.input())) {
      case Scan scan when scan.source() instanceof Source.Table ->
          new LookupPlacement(this).apply(scan, new LookupFilters(this).reversed(select));
      case Scan _ -> stage;
      case Shared shared -> new Stage(Scan.of(rows(shared.input())), select);
      case Join join -> new Joins(this).lowered(join, select);
      case Union union -> new Unions(this).lowered(union, select);
      case Sets sets -> new Stage(Scan.of(new GroupsOfSets(this, sets).rows()), select);
      case Operator other -> Chains.lowered(new Stage(other, select), this::lowered);
    };
  }

  Coercion coercion() {
    return coercion;
  }

  Schemas schemas() {
    return schemas;
  }

  Limits limits() {
    return runner.limits();
  }

  /** Some rows, for another part to match its {@code keys} with. */
  Lookup matching(RowBatch rows, List<Expr> keys) {
    return new Lookup(rows, keys, computation().memory());
  }

  RowBatch rows(Operator operator) {
    return await(start(operator, false));
  }

  RowBatch rows(RowBatch input, Select stage) {
    return rows(new Stage(Scan.of(input), stage));
  }

  /** Joins rows that are at hand. The {@code condition} reads the joined rows. */
  RowBatch joined(HashJoin.Shape shape, RowBatch left, RowBatch right, @Nullable Expr condition) {
    return HashJoin.of(
        shape, left, right, LocalStages.running(test(shape, condition), limits()), limits());
  }

  /**
   * One stage that says of each of a join's pairs whether it meets a condition, if there is one.
   */
  @Nullable PlannedQuery test(HashJoin.Shape shape, @Nullable Expr condition) {
    return condition == null
        ? null
        : part(
            Stage.projecting(
                Scan.of(RowBatch.empty(shape.columns())), null, List.of(Exprs.passes(condition))));
  }

  /** The rows of an operator that others are matched with. */
  RowBatch lookup(Operator operator) {
    return await(start(operator, true));
  }

  /** Runs stages of the same types side by side, and gives all their rows. */
  RowBatch union(List<Stage> branches) {
    List<CompletableFuture<RowBatch>> running = new ArrayList<>();
    for (Stage branch : branches) {
      running.add(start(branch, false));
      if (running.getLast().isCompletedExceptionally()) {
        break; // The others would only put off its error.
      }
    }
    List<RowBatch> results = running.stream().map(this::await).toList();
    Batches.checkSize(
        results.stream().mapToLong(RowBatch::rows).sum(), results.getFirst().width(), limits());
    RowBatch all = RowBatch.concat(results);
    limits().memory().hold(all.heapBytes());
    return all;
  }

  /**
   * Groups some rows at once, so that a {@link Shortcut} sees any error, and gives the stage's
   * rest.
   */
  Stage merged(RowBatch rows, Select stage) {
    Stage groups =
        new Stage(Scan.of(rows), Stages.group(stage.filter(), stage.groupBy(), stage.aggregates()));
    return new Stage(
        Scan.of(LocalStages.runAll(part(groups), limits())),
        Stages.ending(stage, stage.having(), UnaryOperator.identity()));
  }

  /** Equal operators are run once, and so give the very same rows. */
  private CompletableFuture<RowBatch> start(Operator operator, boolean lookup) {
    CompletableFuture<RowBatch> rows = started.get(operator);
    if (rows == null) {
      boolean atHand = operator instanceof Stage(Scan(Source.Rows _, _), _);
      if (!atHand && ++parts > Plan.MAX_PARTS) {
        throw Plan.tooManyParts();
      }
      try {
        rows = runner.run(planned(Stage.of(operator)), lookup);
      } catch (VarveException failure) {
        // A join that tries another strategy must not pay for its sides' failures again.
        rows = CompletableFuture.failedFuture(failure);
      }
      started.put(operator, rows);
    }
    return rows;
  }

  /** Whether the runner takes a {@link Source.Joined}. */
  boolean joinsLargeSides() {
    return runner.joinsLargeSides();
  }

  /** A stage for the runner to run later, as a piece of another part. */
  PlannedQuery planned(Stage stage) {
    return part(lowered(stage));
  }

  /** Counts an operator's rows. */
  long count(Operator operator) {
    long rows = rows(new Stage(operator, Stages.group(null, List.of(), List.of()))).get(0, 0);
    counts.put(operator, rows);
    return rows;
  }

  /** Null unless they have been {@link #count counted}. */
  @Nullable Long knownCount(Operator operator) {
    return counts.get(operator);
  }

  private PlannedQuery part(Stage lowered) {
    if (Operators.belowStages(lowered) instanceof Scan(Source.Outer _, _)) {
      throw new VarveException(
          ErrorCode.TOO_LARGE,
          "This correlated EXISTS has too many rows, or too many for one key. Only one in the WHERE or the select list of a SELECT may have any number");
    }
    return filled(
        lowered,
        lowered.select().outputs().stream().map(output -> Typed.column("", output)).toList(),
        false);
  }

  private PlannedQuery filled(Stage lowered, List<Column> columns, boolean explain) {
    Pipeline pipeline = Pipeline.of(lowered, computation());
    planned.count((int) (pipeline.bytes() / ExprSize.BYTES_A_TERM));
    return pipeline.fill(computation(), columns, explain);
  }

  private Computation computation() {
    return coercion.literals().computation();
  }

  private RowBatch await(CompletableFuture<RowBatch> rows) {
    try {
      return runner.await(rows);
    } catch (CompletionException e) {
      throw VarveException.of(e);
    }
  }
}
