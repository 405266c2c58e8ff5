package io.varve.query.exec.kernel;

import io.varve.base.VarveException;
import io.varve.query.plan.Expr;
import io.varve.query.plan.ScalarFunction;
import io.varve.query.plan.TimeBuckets;
import io.varve.query.plan.Value;
import io.varve.schema.ColumnType;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongUnaryOperator;

/** Builds the kernels of expressions over one set of input vectors, folding what is constant. */
public final class Kernels {
  private final Workspace workspace;
  private final Bindings bindings;
  private final StringPool strings;
  private final Scratch scratch;
  private final Runnable checkIn;
  private final Cells[] inputs;
  private final Map<Expr, Cells> positions = new HashMap<>();

  /** {@code inputs} holds a vector at the index of each column that the expressions read. */
  public Kernels(Workspace workspace, Cells[] inputs) {
    this.workspace = workspace;
    this.bindings = workspace.bindings();
    this.strings = workspace.strings();
    this.scratch = workspace.scratch();
    this.checkIn = workspace.checkIn();
    this.inputs = inputs;
  }

  /** Says where the values of a {@link Repeater#POSITION} are. */
  void supply(Expr position, Cells values) {
    positions.put(position.children().getLast(), values);
  }

  public Kernel build(Expr expr) {
    return switch (expr) {
      case Expr.ColumnRef column -> input(inputs[column.index()]);
      case Expr.Literal _, Expr.Param _ -> constant(bindings.valueOf(expr));
      case Expr.Call call when call.name().equals(Repeater.POSITION) ->
          input(Objects.requireNonNull(positions.get(call.arguments().getLast())));
      case Expr.Case choice -> {
        List<Kernel> operands =
            new ArrayList<>(choice.conditions().stream().map(this::buildFilter).toList());
        operands.addAll(buildAll(choice.results()));
        operands.add(build(choice.otherwise()));
        yield operation(expr, operands);
      }
      default -> operation(expr, buildAll(expr.children()));
    };
  }

  /** Builds a kernel that is true where a condition is, and otherwise false or null. */
  public Kernel buildFilter(Expr condition) {
    if (!(condition instanceof Expr.And || condition instanceof Expr.Or)) {
      return build(condition);
    }
    List<Kernel> terms = condition.children().stream().map(this::buildFilter).toList();
    Kernel kernel =
        condition instanceof Expr.And
            ? new FilterKernel(new ArrayList<>(terms), scratch.cells(), scratch.mask(), false)
            : logic(1, terms);
    return foldedIfConstant(kernel, ColumnType.BOOLEAN, terms);
  }

  /** The same for some terms of a filter, of which it applies those that raise no error. */
  Kernel buildEarlyFilter(List<Expr> terms) {
    List<Kernel> kernels = new ArrayList<>(terms.stream().map(this::buildFilter).toList());
    return new FilterKernel(kernels, scratch.cells(), scratch.mask(), true);
  }

  public List<Kernel> buildAll(List<Expr> exprs) {
    List<Kernel> kernels = new ArrayList<>(exprs.size());
    for (Expr expr : exprs) {
      kernels.add(build(expr));
    }
    return kernels;
  }

  /** Builds a kernel whose values have the same bits whenever they are equal. */
  public Kernel buildCanonical(Expr expr) {
    Kernel kernel = build(expr);
    return expr.type() == ColumnType.DOUBLE ? map(kernel, Doubles::canonical) : kernel;
  }

  private static Kernel input(Cells vector) {
    return (_, _) -> vector;
  }

  private Constant constant(Value value) {
    long bits = value.text() == null ? value.bits() : strings.pin(value.text());
    return new Constant(value.missing(), bits, scratch);
  }

  private Kernel operation(Expr expr, List<Kernel> operands) {
    return foldedIfConstant(combine(expr, operands), expr.type(), operands);
  }

  private Kernel foldedIfConstant(Kernel kernel, ColumnType type, List<Kernel> operands) {
    for (Kernel operand : operands) {
      if (!(operand instanceof Constant)) {
        return kernel;
      }
    }
    return fold(kernel, type);
  }

  private Kernel fold(Kernel kernel, ColumnType type) {
    Cells result;
    try {
      result = kernel.evaluate(1, null);
    } catch (VarveException _) {
      checkIn.run(); // Throws again if the query itself was stopped.
      return kernel; // It fails again if a row reaches it, which CASE or FILTER may prevent.
    }
    return type == ColumnType.STRING && !result.isNull(0)
        ? constant(Value.ofString(strings.text(result.values[0])))
        : new Constant(result.isNull(0), result.values[0], scratch);
  }

  private Kernel combine(Expr expr, List<Kernel> operands) {
    return switch (expr) {
      case Expr.Arithmetic e ->
          new ArithmeticKernel(
              e.op(),
              e.type() == ColumnType.DOUBLE,
              operands.get(0),
              operands.get(1),
              scratch.cells());
      case Expr.Compare e -> compare(e.op(), e.left().type(), operands.get(0), operands.get(1));
      case Expr.And _ -> logic(0, operands);
      case Expr.Or _ -> logic(1, operands);
      case Expr.Not _ ->
          compare(
              Expr.Compare.Op.EQ,
              ColumnType.BOOLEAN,
              operands.getFirst(),
              constant(Value.ofBoolean(false)));
      case Expr.IsNull _ -> new IsNullKernel(operands.getFirst(), scratch.cells());
      case Expr.In e -> in(e.operand().type(), operands);
      case Expr.Like e -> call(new LikeFunction(e.escape()), expr, operands);
      case Expr.Case e -> caseOf(e.conditions().size(), operands);
      case Expr.Coalesce _ -> coalesce(operands);
      case Expr.Cast e -> cast(e, operands);
      case Expr.TimeFloor e ->
          new TimeFloorKernel(operands.getFirst(), TimeBuckets.of(e), scratch.cells());
      case Expr.Call e -> call(bindings.functions().bind(e), expr, operands);
      case Expr.ColumnRef _, Expr.Literal _, Expr.Param _, Expr.Planned _ ->
          throw new IllegalArgumentException(expr + " is no operation");
    };
  }

  private Kernel compare(Expr.Compare.Op op, ColumnType type, Kernel left, Kernel right) {
    if (type == ColumnType.STRING && op != Expr.Compare.Op.EQ && op != Expr.Compare.Op.NE) {
      ScalarFunction order =
          (texts, result) -> result.setLong(texts.getString(0).compareTo(texts.getString(1)));
      Kernel sign = new CallKernel(order, List.of(left, right), List.of(type, type), workspace);
      return compare(op, ColumnType.LONG, sign, constant(Value.ofLong(0)));
    }
    return new CompareKernel(op, ordered(left, type), ordered(right, type), scratch.cells());
  }

  /** Gives values whose bits compare as the values do. For strings that holds of equality only. */
  private Kernel ordered(Kernel kernel, ColumnType type) {
    if (type == ColumnType.STRING && !(kernel instanceof Constant)) {
      Kernel canonical = map(kernel, strings::canonical);
      return (rows, skip) -> (strings.hasCopies() ? canonical : kernel).evaluate(rows, skip);
    }
    if (type != ColumnType.DOUBLE) {
      return kernel;
    }
    return kernel instanceof Constant constant
        ? new Constant(constant.missing(), Doubles.toOrdered(constant.value()), scratch)
        : map(kernel, Doubles::toOrdered);
  }

  private Kernel logic(long decisive, List<Kernel> terms) {
    return new LogicKernel(decisive, terms, scratch.cells(), scratch.mask());
  }

  /** One set lookup for all the constant candidates, or else equality with each of the others. */
  private Kernel in(ColumnType type, List<Kernel> operands) {
    Kernel operand = operands.getFirst();
    LongOpenHashSet members = new LongOpenHashSet();
    List<Kernel> terms = new ArrayList<>();
    terms.add(map(ordered(operand, type), value -> members.contains(value) ? 1 : 0));
    for (Kernel candidate : operands.subList(1, operands.size())) {
      if (ordered(candidate, type) instanceof Constant constant && !constant.missing()) {
        members.add(constant.value());
      } else {
        terms.add(compare(Expr.Compare.Op.EQ, type, operand, candidate));
      }
    }
    return terms.size() == 1 ? terms.getFirst() : logic(1, terms);
  }

  private Kernel caseOf(int conditions, List<Kernel> operands) {
    List<ChoiceKernel.Branch> branches = new ArrayList<>();
    for (int i = 0; i < conditions; i++) {
      branches.add(new ChoiceKernel.Branch(operands.get(i), operands.get(conditions + i)));
    }
    return choice(branches, operands.getLast());
  }

  private Kernel coalesce(List<Kernel> operands) {
    List<ChoiceKernel.Branch> branches = new ArrayList<>();
    for (Kernel operand : operands.subList(0, operands.size() - 1)) {
      branches.add(new ChoiceKernel.Branch(null, operand));
    }
    return choice(branches, operands.getLast());
  }

  private Kernel choice(List<ChoiceKernel.Branch> branches, Kernel otherwise) {
    return new ChoiceKernel(branches, otherwise, scratch.cells(), scratch.mask(), scratch.mask());
  }

  private Kernel cast(Expr.Cast cast, List<Kernel> operands) {
    ColumnType from = cast.operand().type();
    if (Casts.isFree(from, cast.type())) {
      return operands.getFirst();
    }
    if (from == ColumnType.STRING) {
      return call(Casts.fromText(cast.type()), cast, operands);
    }
    return cast.type() == ColumnType.STRING
        ? call(Casts.toText(from), cast, operands)
        : map(operands.getFirst(), Casts.numeric(from, cast.type()));
  }

  private Kernel call(ScalarFunction function, Expr expr, List<Kernel> operands) {
    List<ColumnType> types = expr.children().stream().map(Expr::type).toList();
    return new CallKernel(function, operands, types, workspace);
  }

  private Kernel map(Kernel operand, LongUnaryOperator function) {
    return new MapKernel(operand, function, scratch.cells());
  }
}
