package io.varve.query.exec;

import io.varve.base.Budget;
import io.varve.base.ErrorCode;
import io.varve.base.Interval;
import io.varve.base.VarveException;
import io.varve.query.exec.group.Grouper;
import io.varve.query.exec.kernel.Bindings;
import io.varve.query.exec.kernel.KeyStrings;
import io.varve.query.exec.kernel.Vocabulary;
import io.varve.query.exec.read.ExprShapes;
import io.varve.query.exec.read.KeyFilter;
import io.varve.query.exec.read.Pushdown;
import io.varve.query.exec.read.ReadPlan;
import io.varve.query.exec.read.RollupNeed;
import io.varve.query.exec.read.Span;
import io.varve.query.plan.Aggregate;
import io.varve.query.plan.Expr;
import io.varve.query.plan.FunctionLibrary;
import io.varve.query.plan.Params;
import io.varve.query.plan.Select;
import io.varve.query.plan.SortKey;
import io.varve.query.plan.TimeBuckets;
import io.varve.query.plan.Value;
import io.varve.schema.ColumnType;
import io.varve.segment.column.Block;
import io.varve.segment.column.RowBatch;
import io.varve.segment.rollup.RollupShape;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.LongUnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A stage that is ready to run with any constants. Thread-safe, and worth caching. */
public final class CompiledSelect {
  /** The bound on a node's cache of them, by {@link #weigh}. */
  public static final long MAX_CACHED_BYTES = Budget.STATEMENTS.ofThisProcess();

  private static final int LEAST_BYTES = 4096;
  private static final int BYTES_PER_ENCODED = 8;

  private final Select select;
  private final FunctionLibrary functions;
  private final ReadPlan fast;
  private final ReadPlan plain;
  private final boolean choosesGroupsByStrings;
  private final @Nullable RollupNeed rollupNeed;
  private final int wordColumn;
  private final int[] groupColumns;
  private final int[] paramsBesidesWindow;
  private final int[] paramsOfResults;
  private final @Nullable CompiledSelect then;

  private CompiledSelect(Select select, int width, FunctionLibrary functions) {
    this.select = select;
    this.functions = functions;
    fast = new ReadPlan(select, width, true);
    plain = new ReadPlan(select, width, false);
    rollupNeed = fast.need();
    choosesGroupsByStrings = choosesByStrings(select);
    wordColumn = fast.keepsAnyKey() ? wordColumn(select) : -1;
    List<Expr> results = new ArrayList<>(select.outputs());
    select.order().stream().map(SortKey::expr).forEach(results::add);
    if (select.having() != null) {
      results.add(select.having());
    }
    groupColumns =
        ExprShapes.columns(results).keySet().stream().mapToInt(Integer::intValue).toArray();
    paramsBesidesWindow = paramsBesidesWindow(select);
    Select outer = select.then();
    then =
        outer == null
            ? null
            : compile(outer, select.outputs().stream().map(Expr::type).toList(), functions);
    if (outer != null) {
      Stream.of(outer.filter(), outer.having()).filter(Objects::nonNull).forEach(results::add);
      results.addAll(outer.groupBy());
      outer.aggregates().forEach(aggregate -> results.addAll(aggregate.exprs()));
      results.addAll(outer.outputs());
      outer.order().forEach(key -> results.add(key.expr()));
    }
    paramsOfResults = results.stream().flatMapToInt(ExprShapes::params).distinct().toArray();
  }

  private static int[] paramsBesidesWindow(Select select) {
    List<Expr> exprs = new ArrayList<>(Pushdown.besidesWindow(select.filter()));
    exprs.addAll(select.groupBy());
    for (Aggregate aggregate : select.aggregates()) {
      exprs.addAll(aggregate.exprs());
    }
    return exprs.stream().flatMapToInt(ExprShapes::params).distinct().toArray();
  }

  /** Compiles a stage over rows of the {@code input} types. */
  public static CompiledSelect compile(
      Select select, List<ColumnType> input, FunctionLibrary functions) {
    if (select.groupBy().size() > Grouper.MAX_KEYS) {
      throw new VarveException(
          ErrorCode.TOO_LARGE, "GROUP BY has more than " + Grouper.MAX_KEYS + " keys");
    }
    TypeCheck.check(select, input);
    return new CompiledSelect(select, input.size(), functions);
  }

  /** About how much memory a stage takes once it is compiled, by the length of its encoding. */
  public static int weigh(int encodedBytes) {
    return Math.clamp(LEAST_BYTES + (long) BYTES_PER_ENCODED * encodedBytes, 0, Integer.MAX_VALUE);
  }

  @Nullable CompiledSelect then() {
    return then;
  }

  public Select select() {
    return select;
  }

  /** The times of the rows that the filter can pass. It may be empty. */
  public Interval timeRange(Params params) {
    Span window = fast.pushdown().window(bind(params));
    if (window == null) {
      return Interval.ALL;
    }
    long end = window.high() == Long.MAX_VALUE ? Long.MAX_VALUE : window.high() + 1;
    return window.isEmpty() ? new Interval(0, 0) : new Interval(window.low(), end);
  }

  /**
   * The constants that, with the {@link #timeRange}, decide what groups some rows give. Two runs of
   * a grouped stage that agree on these may exchange partial results of times in both ranges.
   */
  public Params paramsBesidesWindow(Params params) {
    return pick(params, paramsBesidesWindow);
  }

  /** The constants that decide which rows some groups give. */
  public Params paramsOfResults(Params params) {
    return pick(params, paramsOfResults);
  }

  private static Params pick(Params params, int[] indexes) {
    List<Value> values = new ArrayList<>(indexes.length);
    for (int index : indexes) {
      values.add(params.get(index));
    }
    return new Params(values);
  }

  /** What a rollup must hold to answer the stage, or null if none can. */
  public @Nullable RollupNeed rollupNeed() {
    return rollupNeed;
  }

  /** See {@link ReadPlan#canRead}. */
  public boolean canRead(RollupShape shape) {
    return fast.canRead(shape);
  }

  /** See {@link ReadPlan#timeCuts}. */
  public LongUnaryOperator timeCuts(Params params) {
    return fast.timeCuts(bind(params));
  }

  /** The divisions of time that a rollup's grain should fit. */
  public List<TimeBuckets> floors() {
    return fast.floors();
  }

  /** What the filter says of a key column. A table without a key (-1) has no such filter. */
  public KeyFilter keyFilter(Params params, int keyColumn) {
    return fast.pushdown().keyFilter(bind(params), keyColumn);
  }

  /**
   * Whether each group's rows share one value of a column. Scans that divide the rows by that
   * column then hold whole groups, and may use {@link Scan#writeWholeGroups}.
   */
  public boolean groupsBy(int column) {
    return includes(select.groupBy(), column);
  }

  /** Whether rows with equal keys share one value of a column. */
  public static boolean includes(List<Expr> keys, int column) {
    for (Expr key : keys) {
      Expr.ColumnRef plainKey = ExprShapes.asColumn(key);
      // The two zeros of a double are one group, but lie in different slots.
      if (plainKey != null && plainKey.index() == column && key.type() != ColumnType.DOUBLE) {
        return true;
      }
    }
    return false;
  }

  /** Whether a scan can skip more if it gets the newest segments first, instead of the oldest. */
  public boolean prefersNewestFirst() {
    return ordersRowsByTime() && select.order().getFirst().descending();
  }

  boolean ordersRowsByTime() {
    return !select.grouped()
        && !select.order().isEmpty()
        && ExprShapes.isTime(select.order().getFirst().expr());
  }

  public Scan open(Params params, Limits limits) {
    return new Scan(this, bind(params), limits, new KeyStrings(), null);
  }

  /** Opens a scan whose groups take their ids for the {@link #wordColumn} from a vocabulary. */
  public Scan open(Params params, Limits limits, Vocabulary vocabulary) {
    return new Scan(this, bind(params), limits, vocabulary, null);
  }

  /** The one column of strings that its groups hold, if they hold nothing else's. Otherwise -1. */
  public int wordColumn() {
    return wordColumn;
  }

  private static int wordColumn(Select select) {
    List<Expr> words =
        select.groupBy().stream().filter(key -> key.type() == ColumnType.STRING).toList();
    boolean distinctWords =
        select.aggregates().stream()
            .anyMatch(each -> each.distinct() && each.argumentType() == ColumnType.STRING);
    return !distinctWords && words.size() == 1 && words.getFirst() instanceof Expr.ColumnRef column
        ? column.index()
        : -1;
  }

  /**
   * Opens a scan that hands its result to {@code sink} in pieces, the last at {@link Scan#finish}.
   * Unless the stage groups or sorts, it holds only one piece, however many rows there are.
   */
  public Scan stream(Params params, Limits limits, Consumer<RowBatch> sink) {
    return new Scan(this, bind(params), limits, new KeyStrings(), sink);
  }

  /** Runs the whole stage on one block, such as the result of the stage before. */
  public RowBatch run(Params params, Limits limits, Block input) {
    Scan scan = open(params, limits);
    scan.add(input);
    return scan.finish();
  }

  private Bindings bind(Params params) {
    return new Bindings(params, functions);
  }

  ReadPlan readPlan(boolean fastPaths) {
    return fastPaths ? fast : plain;
  }

  /** Whether HAVING or the first sort key reads a string, so that every group's are needed. */
  boolean choosesGroupsByStrings() {
    return choosesGroupsByStrings;
  }

  private static boolean choosesByStrings(Select select) {
    List<Expr> deciding = new ArrayList<>();
    select.order().stream().limit(1).map(SortKey::expr).forEach(deciding::add);
    if (select.having() != null) {
      deciding.add(select.having());
    }
    return ExprShapes.columns(deciding).containsValue(ColumnType.STRING);
  }

  /** The keys and aggregates that HAVING, the outputs and ORDER BY read, in ascending order. */
  int[] groupColumns() {
    return groupColumns;
  }
}
