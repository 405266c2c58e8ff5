package io.varve.bench.workload;

import java.time.Duration;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.LongFunction;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * One kind of dashboard query. It sums the workload's measure over a window of time.
 *
 * @param share its weight in the mix
 * @param drawn dimensions that must equal a value drawn for each query, the key first if at all
 * @param fixed a condition that is the same in every query
 * @param bucket the time bucket to group and order by
 * @param top how many of the groups with the highest sums to return, or 0 for all, with counts
 */
public record QueryShape(
    String name,
    double share,
    Window window,
    List<Dimension> drawn,
    @Nullable Condition fixed,
    @Nullable Grain bucket,
    List<Dimension> groups,
    int top) {

  /**
   * The time that a query covers. Its length is log-uniform from {@code shortest} to {@code
   * length}.
   *
   * @param alignment the boundary that two windows in three start on
   * @param past whether it lies anywhere in history, instead of ending now
   */
  public record Window(Duration shortest, Duration length, Grain alignment, boolean past) {
    public static Window last(Duration length, Grain alignment) {
      return last(length, length, alignment);
    }

    public static Window last(Duration shortest, Duration longest, Grain alignment) {
      return new Window(shortest, longest, alignment, false);
    }

    public static Window past(Duration length, Grain alignment) {
      return new Window(length, length, alignment, true);
    }

    long drawMillis(RandomGenerator random) {
      double ratio = (double) length.toMillis() / shortest.toMillis();
      return ratio == 1
          ? length.toMillis()
          : (long) (shortest.toMillis() * Math.pow(ratio, random.nextDouble()));
    }
  }

  /**
   * A condition on one dimension, as SQL and as the codes that meet it.
   *
   * @param spelling the SQL, for some random bits. Every spelling selects the same rows
   */
  public record Condition(
      Dimension dimension, LongFunction<String> spelling, IntPredicate accepts) {
    public String sql(long bits) {
      return spelling.apply(bits);
    }
  }

  public static QueryShape of(String name, double share, Window window) {
    return new QueryShape(name, share, window, List.of(), null, null, List.of(), 0);
  }

  public QueryShape over(Window other) {
    return new QueryShape(name, share, other, drawn, fixed, bucket, groups, top);
  }

  public QueryShape forOne(Dimension... dimensions) {
    return new QueryShape(name, share, window, List.of(dimensions), fixed, bucket, groups, top);
  }

  public QueryShape where(Dimension dimension, String sql, IntPredicate accepts) {
    return where(dimension, _ -> sql, accepts);
  }

  public QueryShape where(Dimension dimension, LongFunction<String> sql, IntPredicate accepts) {
    Condition condition = new Condition(dimension, sql, accepts);
    return new QueryShape(name, share, window, drawn, condition, bucket, groups, top);
  }

  public QueryShape by(Grain grain) {
    return new QueryShape(name, share, window, drawn, fixed, grain, groups, top);
  }

  public QueryShape by(Dimension... dimensions) {
    return new QueryShape(name, share, window, drawn, fixed, bucket, List.of(dimensions), top);
  }

  public QueryShape top(int count) {
    return new QueryShape(name, share, window, drawn, fixed, bucket, groups, count);
  }

  /** Whether answers hold a row count beside each sum. */
  public boolean counts() {
    return top == 0;
  }
}
