package io.varve.query.exec.group;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.varve.query.exec.kernel.Cells;
import io.varve.query.exec.kernel.KeptStrings;
import io.varve.query.exec.kernel.Kernel;
import io.varve.query.exec.kernel.Kernels;
import io.varve.query.exec.kernel.KeyIds;
import io.varve.query.exec.kernel.KeyStrings;
import io.varve.query.exec.kernel.Scratch;
import io.varve.query.exec.kernel.Vocabulary;
import io.varve.query.exec.kernel.Workspace;
import io.varve.query.plan.Aggregate;
import io.varve.query.plan.Expr;
import io.varve.query.plan.Select;
import io.varve.schema.ColumnType;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** The groups of one scan. Raw rows, projections' rows and other scans' groups all add to them. */
public final class Grouper {
  /** A group's null flags share one word. */
  public static final int MAX_KEYS = Long.SIZE;

  private final Select select;
  private final Workspace workspace;
  private final KeptStrings<KeyIds> kept;
  private final GroupKeys keys;
  private final GroupsOfRows assignment;
  private final List<Accumulator> accumulators = new ArrayList<>();
  private int capacity;

  public Grouper(Select select, Workspace workspace, boolean shortcuts) {
    this.select = select;
    this.workspace = workspace;
    kept = new KeptStrings<>(workspace.strings(), workspace.keyStrings(), workspace.meter().room());
    keys = new GroupKeys(select.groupBy(), workspace, kept);
    Scratch scratch = workspace.scratch();
    assignment =
        new GroupsOfRows(
            scratch, shortcuts ? new DirectIndex(select.groupBy().size() + 1, workspace) : null);
    for (Aggregate aggregate : select.aggregates()) {
      accumulators.add(distinctIfAsked(aggregate, accumulatorOf(aggregate), shortcuts));
    }
    makeRoom();
  }

  private Accumulator accumulatorOf(Aggregate aggregate) {
    ColumnType type = aggregate.argumentType();
    boolean text = type == ColumnType.STRING;
    boolean max = aggregate.kind() == Aggregate.Kind.MAX;
    return switch (aggregate.kind()) {
      case COUNT -> new Count();
      case SUM ->
          text
              ? new RationalSum(
                  aggregate.distinct() ? kept.pool()::text : workspace.strings()::text,
                  workspace.strings())
              : sumOf(type);
      case WIDE_SUM -> new LongSum(workspace.strings());
      case AVG -> new Average(sumOf(type), new Count());
      case MIN, MAX ->
          text
              ? new StringExtreme(workspace.strings(), max)
              : new NumberExtreme(type == ColumnType.DOUBLE, max);
      case APPROX_COUNT_DISTINCT ->
          new Sketches.DistinctCount(
              text ? workspace.strings() : null, aggregate.size(), workspace.meter());
      case THETA, THETA_UNION ->
          new Sketches.Theta(aggregate, workspace.strings(), workspace.meter());
      case EARLIEST, LATEST ->
          new ValueAtExtreme(type, workspace.strings(), aggregate.kind() == Aggregate.Kind.LATEST);
      case VAR_POP, VAR_SAMP -> new Variance(type, aggregate.kind() == Aggregate.Kind.VAR_SAMP);
      case STRING_AGG -> new JoinedStrings(aggregate, workspace.strings());
      case APPROX_QUANTILE ->
          new Sketches.Quantile(type, aggregate.fraction(), aggregate.size(), workspace.meter());
    };
  }

  private static Sum sumOf(ColumnType type) {
    return type == ColumnType.DOUBLE ? new DoubleSum() : new LongSum(null);
  }

  private Accumulator distinctIfAsked(Aggregate aggregate, Accumulator inner, boolean shortcuts) {
    boolean text = aggregate.argumentType() == ColumnType.STRING;
    return switch (aggregate.kind()) {
      case COUNT, SUM, WIDE_SUM, AVG, VAR_POP, VAR_SAMP, APPROX_QUANTILE ->
          aggregate.distinct()
              ? new Distinct(inner, text ? kept : null, workspace, shortcuts)
              : inner;
      case MIN, MAX, APPROX_COUNT_DISTINCT, THETA, THETA_UNION, EARLIEST, LATEST, STRING_AGG ->
          inner;
    };
  }

  private void makeRoom() {
    if (capacity < keys.capacity()) {
      capacity = keys.capacity();
      for (Accumulator accumulator : accumulators) {
        long before = accumulator.bytes();
        accumulator.grow(capacity);
        workspace.meter().grew(accumulator.bytes() - before);
      }
    }
  }

  /**
   * Returns what adds a batch of so many rows, from the inputs that {@code kernels} read.
   *
   * @param keptKeys a bit for each key, and then each aggregate, whose strings come as ids of the
   *     {@link KeyStrings} already
   */
  public IntConsumer feed(Kernels kernels, List<AggregateInput> inputs, long keptKeys) {
    List<Kernel> keyKernels = new ArrayList<>();
    for (Expr key : select.groupBy()) {
      keyKernels.add(kernels.buildCanonical(key));
    }
    List<OperandKernels> operands = new ArrayList<>();
    for (int i = 0; i < inputs.size(); i++) {
      operands.add(
          new OperandKernels(
              select.aggregates().get(i), inputs.get(i), kernels, workspace.scratch()));
    }
    return rows -> {
      keys.assign(keyKernels, keptKeys, rows, assignment);
      makeRoom();
      for (int i = 0; i < operands.size(); i++) {
        int bit = keyKernels.size() + i;
        long before = accumulators.get(i).bytes();
        Operands batch = operands.get(i).evaluate(assignment, accumulators.get(i));
        if (bit < Long.SIZE && (keptKeys >>> bit & 1) != 0) {
          ((Distinct) accumulators.get(i)).addKept(assignment, batch);
        } else {
          accumulators.get(i).add(assignment, batch);
        }
        workspace.meter().grew(accumulators.get(i).bytes() - before);
      }
    };
  }

  public int groups() {
    return keys.groups();
  }

  public long bytes() {
    long bytes = keys.bytes() + (kept.pool() instanceof KeyStrings own ? own.bytes() : 0);
    for (Accumulator accumulator : accumulators) {
      bytes += accumulator.bytes();
    }
    return bytes;
  }

  /**
   * Puts a column of {@code count} groups in {@code out}. The keys precede the aggregates. No
   * kernel may read it before {@link #decode}.
   */
  public void load(int column, int from, int count, Cells out) {
    out.nulls = null;
    int aggregate = column - select.groupBy().size();
    if (aggregate < 0) {
      keys.load(column, from, count, out);
    } else {
      accumulators.get(aggregate).results(from, count, out);
    }
  }

  /** Turns the strings of a loaded column into those that kernels read. */
  public void decode(int column, int count, Cells cells) {
    if (column < select.groupBy().size()) {
      keys.decode(column, count, cells);
    }
  }

  /** A {@code peer} has the same vocabulary, if any, and then needs no strings. */
  public void write(ByteBuf out, boolean peer) {
    KeyStrings strings = ownStrings();
    int[] spelled = peer ? null : spell(strings);
    strings.write(upTo(strings.size()), strings.size(), out);
    int[] all = upTo(groups());
    keys.write(all, spelled, null, out);
    for (Accumulator accumulator : accumulators) {
      accumulator.write(all, out);
    }
  }

  static int[] upTo(int end) {
    int[] numbers = new int[end];
    for (int i = 0; i < end; i++) {
      numbers[i] = i;
    }
    return numbers;
  }

  private KeyStrings ownStrings() {
    return kept.pool() instanceof KeyStrings own ? own : new KeyStrings();
  }

  private int @Nullable [] spell(KeyStrings into) {
    return kept.pool() instanceof Vocabulary shared ? keys.spell(shared, into) : null;
  }

  /** The size of its largest hash table. */
  public int hashedEntries() {
    int most = Math.max(keys.hashed(), kept.pool() instanceof KeyStrings own ? own.size() : 0);
    for (Accumulator accumulator : accumulators) {
      most = accumulator instanceof Distinct distinct ? Math.max(most, distinct.pairs()) : most;
    }
    return most;
  }

  /**
   * Sets every group aside, and starts again with none. Without keys, the one group's distinct
   * values are divided instead. No batch may hold the id of a kept string at that moment.
   */
  public void moveTo(GroupParts parts) {
    KeyStrings strings = ownStrings();
    int[] spelled = spell(strings);
    int[] stringHashes = strings.hashes();
    long[] hashes = keys.hashes(spelled, stringHashes);
    int[][] members = GroupParts.divide(hashes);
    int[][][] pairs = new int[accumulators.size()][][];
    for (int i = 0; i < pairs.length; i++) {
      if (accumulators.get(i) instanceof Distinct distinct) {
        pairs[i] =
            select.groupBy().isEmpty()
                ? distinct.divideByValue(stringHashes)
                : distinct.divideByGroup(hashes);
      }
    }
    int[] places = new int[hashes.length];
    PickedStrings picked = new PickedStrings(strings);
    ByteBuf head = Unpooled.buffer();
    ByteBuf body = Unpooled.buffer();
    for (int part = 0; part < GroupParts.COUNT; part++) {
      int[] groups = members[part];
      for (int place = 0; place < groups.length; place++) {
        places[groups[place]] = place;
      }
      keys.write(groups, spelled, picked, body.clear());
      int entries = groups.length;
      for (int i = 0; i < pairs.length; i++) {
        if (accumulators.get(i) instanceof Distinct distinct) {
          distinct.write(pairs[i][part], places, picked, body);
          entries += pairs[i][part].length;
        } else {
          accumulators.get(i).write(groups, body);
        }
      }
      picked.drainTo(head.clear());
      if (entries > 0) {
        parts.add(part, ByteBufUtil.getBytes(head.writeBytes(body)));
      }
    }
    clear();
  }

  /** For a stage without keys: promises that its distinct values will come to no scan again. */
  public void settle() {
    ownStrings().clear();
    for (Accumulator accumulator : accumulators) {
      if (accumulator instanceof Distinct distinct) {
        distinct.settle();
      }
    }
  }

  /** Forgets every group. */
  public void clear() {
    ownStrings().clear();
    keys.clear();
    assignment.clear();
    for (int i = 0; i < accumulators.size(); i++) {
      Accumulator empty = accumulatorOf(select.aggregates().get(i));
      if (accumulators.get(i) instanceof Distinct distinct) {
        distinct.clear(empty);
      } else {
        accumulators.set(i, empty);
      }
    }
    capacity = 0;
    makeRoom();
  }

  /** Adds the groups that another scan of the same stage wrote. */
  public void merge(ByteBuf in) {
    int[] stringIds = kept.pool() instanceof KeyStrings own ? own.merge(in) : noStrings(in);
    var renumbering = new Accumulator.Renumbering(keys.merge(in, stringIds, assignment), stringIds);
    makeRoom();
    for (Accumulator accumulator : accumulators) {
      long before = accumulator.bytes();
      accumulator.merge(in, renumbering);
      workspace.meter().grew(accumulator.bytes() - before);
    }
  }

  private static int[] noStrings(ByteBuf in) {
    if (in.readIntLE() != 0) {
      throw new IllegalArgumentException("A scan with a vocabulary takes only its peers' groups");
    }
    return new int[0];
  }
}
