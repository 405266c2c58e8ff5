package io.varve.query.sql.expr;

import io.varve.query.function.Formula;
import io.varve.query.function.Formula.Op;
import io.varve.query.function.Formula.Step;
import io.varve.query.plan.Expr;
import io.varve.query.plan.Value;
import io.varve.schema.ColumnType;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Builds calls of {@link Formula}: one for each operator while binding, and fused for the plan. */
public final class Formulas {
  private Formulas() {}

  /** Puts some numbers on the stack, and takes some steps. The result has a plain type. */
  static Expr of(ColumnType type, List<Expr> numbers, Step... then) {
    List<Step> steps = new ArrayList<>(numbers.stream().map(Formulas::taking).toList());
    steps.addAll(List.of(then));
    return call(type, steps, Exprs.map(numbers, Typed::bare));
  }

  private static Step taking(Expr number) {
    return switch (number.type()) {
      case STRING -> Step.of(Typed.isText(number) ? Op.TEXT : Op.WIDE);
      case DOUBLE -> Step.of(Op.REAL);
      default -> Step.of(Op.UNITS, Decimals.scaleOf(number));
    };
  }

  private static Expr call(ColumnType type, List<Step> steps, List<Expr> numbers) {
    List<Expr> arguments = new ArrayList<>(List.of(Exprs.of(Formula.spell(steps))));
    arguments.addAll(numbers);
    return new Expr.Call(Formula.NAME, List.copyOf(arguments), type);
  }

  /**
   * The same values, with less text made on the way: a formula takes in those that feed it, and
   * moves into the branches of a choice. The expression must be {@link Typed#stripped}.
   */
  public static Expr fused(Expr expr) {
    Expr inner = Exprs.mapChildren(expr, Formulas::fused);
    if (inner instanceof Expr.IsNull(Expr tested)
        && isFormula(tested)
        && tested.type() == ColumnType.STRING) {
      return new Expr.IsNull(fused(ColumnType.DOUBLE, stepsOf(tested), numbersOf(tested)));
    }
    return isFormula(inner) ? fused(inner.type(), stepsOf(inner), numbersOf(inner)) : inner;
  }

  private static Expr fused(ColumnType type, List<Step> given, List<Expr> operands) {
    List<Step> steps = new ArrayList<>();
    List<Expr> numbers = new ArrayList<>();
    Iterator<Expr> next = operands.iterator();
    for (Step step : given) {
      Expr number = step.op().takesNumber() ? next.next() : null;
      // A constant is better computed once.
      if (number != null && step.op() == Op.WIDE && isFormula(number) && varies(number)) {
        steps.addAll(stepsOf(number));
        numbers.addAll(numbersOf(number));
        continue;
      }
      steps.add(step);
      if (number != null) {
        numbers.add(number);
      }
    }
    Expr moved = intoChoice(type, steps, numbers);
    return moved != null ? moved : call(type, steps, numbers);
  }

  /** Null unless one number is a choice among texts, and the others cost nothing to repeat. */
  private static @Nullable Expr intoChoice(ColumnType type, List<Step> steps, List<Expr> numbers) {
    List<Expr> computed =
        numbers.stream().filter(number -> varies(number) && !number.children().isEmpty()).toList();
    if (type == ColumnType.STRING
        || computed.size() != 1
        || computed.getFirst().type() != ColumnType.STRING) {
      return null;
    }
    Expr choice = computed.getFirst();
    UnaryOperator<Expr> inBranch =
        branch -> fused(type, steps, Exprs.map(numbers, n -> n.equals(choice) ? branch : n));
    return switch (choice) {
      case Expr.Case e ->
          new Expr.Case(
              e.conditions(),
              Exprs.map(e.results(), inBranch),
              inBranch.apply(e.otherwise()),
              type);
      // The next choice is for a null that came in, and not for one that the steps made.
      case Expr.Coalesce e when steps.stream().noneMatch(Formulas::makesNulls) ->
          new Expr.Coalesce(Exprs.map(e.choices(), inBranch), type);
      default -> null;
    };
  }

  private static boolean makesNulls(Step step) {
    return step.op() == Op.TEXT || step.op() == Op.OR_NULL;
  }

  private static boolean varies(Expr expr) {
    return !Exprs.isConstant(expr);
  }

  private static boolean isFormula(Expr expr) {
    return expr instanceof Expr.Call call && call.name().equals(Formula.NAME);
  }

  private static List<Step> stepsOf(Expr formula) {
    Value steps = ((Expr.Literal) formula.children().getFirst()).value();
    return Formula.parse(String.valueOf(steps.text()));
  }

  private static List<Expr> numbersOf(Expr formula) {
    return formula.children().subList(1, formula.children().size());
  }
}
