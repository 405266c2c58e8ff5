package io.varve.query.exec;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.varve.query.exec.group.GroupParts;
import io.varve.query.exec.group.Grouper;
import io.varve.query.exec.kernel.Batch;
import io.varve.query.exec.kernel.Cells;
import io.varve.query.exec.kernel.Kernel;
import io.varve.query.exec.kernel.Kernels;
import io.varve.query.exec.kernel.Scratch;
import io.varve.query.exec.kernel.Workspace;
import io.varve.query.exec.read.InputReader;
import io.varve.query.exec.read.Reading;
import io.varve.query.exec.read.RowSink;
import io.varve.query.exec.read.Span;
import io.varve.query.exec.rows.RowCollector;
import io.varve.query.plan.Expr;
import io.varve.segment.column.RowBatch;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** What a scan has found so far, within its limits: groups that may still grow, and final rows. */
final class Results implements RowSink {
  private static final int STREAM_PIECE_ROWS = 1 << 16;
  private static final long STREAM_PIECE_BYTES = 32 << 20;

  /** A string is copied out of its dictionary, decoded, and perhaps kept. */
  private static final int COPIES_OF_TEXT = 3;

  private final CompiledSelect stage;
  private final Workspace workspace;
  private final Limits limits;
  private final QueryMemory.Charge charge;
  private final @Nullable Consumer<RowBatch> sink;
  private final RowCollector rows;
  private final @Nullable Results then;
  private @Nullable Grouper groups;
  private @Nullable ManyGroups many;
  private @Nullable Runnable partCloser;
  private boolean groupsClosed;

  Results(
      CompiledSelect stage,
      Workspace workspace,
      Limits limits,
      QueryMemory.Charge charge,
      @Nullable Consumer<RowBatch> sink) {
    this.stage = stage;
    this.workspace = workspace;
    this.limits = limits;
    this.charge = charge;
    this.sink = sink;
    rows =
        new RowCollector(
            stage.select(),
            workspace,
            limits::checkWanted,
            sink != null && stage.select().order().isEmpty() ? this::drainIfLarge : null);
    CompiledSelect outer = stage.then();
    then = outer == null ? null : new Results(outer, workspace.withOwnKeys(), limits, charge, sink);
  }

  private Grouper groups() {
    if (groups == null) {
      groups = new Grouper(stage.select(), workspace, limits.fastPaths());
    }
    return groups;
  }

  @Override
  public IntConsumer feed(Reading reading, Batch batch) {
    return stage.select().grouped()
        ? groups().feed(batch.kernels(), reading.aggregates(), reading.keptKeys())
        : rows.feed(batch);
  }

  @Override
  public boolean full() {
    return rows.full();
  }

  @Override
  public long lowestUseful() {
    return rows.lowestUseful();
  }

  @Override
  public long highestUseful() {
    return rows.highestUseful();
  }

  @Override
  public @Nullable String lastUsefulText() {
    return rows.lastUsefulText();
  }

  private void drainIfLarge() {
    if (sink != null
        && !rows.ordered()
        && (rows.heldRows() >= STREAM_PIECE_ROWS
            || rows.bytes() >= Math.min(STREAM_PIECE_BYTES, limits.maxBytes() / 4))) {
      drainTo(sink);
    }
  }

  @Override
  public void checkLimits() {
    drainIfLarge();
    long bytes = bytes();
    // First, since a scan may be suspended in the check. One that is too large should hear that.
    if (bytes <= limits.maxBytes()) {
      charge(bytes);
    }
    limits.check(bytes, groups == null ? 0 : groups.groups(), sink == null ? rows.resultRows() : 0);
  }

  @Override
  public void expect(long bytes) {
    charge(bytes() + COPIES_OF_TEXT * bytes);
  }

  void charge(long bytes) {
    Scratch scratch = workspace.scratch();
    long arrays = limits.memory().lingers() || scratch.isLarge() ? scratch.bytes() : 0;
    // They lie in an array that doubles. Kernels that make more than that pay for themselves.
    long passing = 2 * Math.min(workspace.strings().bytes(), InputReader.MAX_PASSING_STRING_BYTES);
    charge.growTo(bytes + arrays + passing + workspace.meter().cachedBytes());
  }

  long bytes() {
    return tableBytes() + (many == null ? 0 : many.bytes());
  }

  /** What it holds besides the groups that are set aside. */
  long tableBytes() {
    return rows.bytes() + (then == null ? 0 : then.bytes()) + (groups == null ? 0 : groups.bytes());
  }

  /** What its next check can hand to the sink. */
  long drainableBytes() {
    return (sink != null && !rows.ordered() ? rows.bytes() : 0)
        + (then == null ? 0 : then.drainableBytes());
  }

  void drain() {
    if (sink != null && !rows.ordered()) {
      drainTo(sink);
    }
  }

  private void drainTo(Consumer<RowBatch> consumer) {
    RowBatch piece = rows.drain();
    if (piece.rows() > 0) {
      consumer.accept(piece);
    }
  }

  /** The times of the rows that could still get into the result. */
  Span usefulTimes() {
    return stage.ordersRowsByTime()
        ? new Span(rows.lowestUseful(), rows.highestUseful())
        : Span.ALL;
  }

  @Override
  public boolean crowded() {
    return groups != null
        && groups.hashedEntries() > (many == null ? ManyGroups.CACHED_ENTRIES : many.maxEntries())
        && limits.fastPaths()
        && limits.maxGroups() == Integer.MAX_VALUE;
  }

  @Override
  public void setGroupsAside() {
    groups().moveTo(many().parts);
    many().dropRepeats();
  }

  private ManyGroups many() {
    if (many == null) {
      many = new ManyGroups(stage.select(), workspace, limits);
    }
    return many;
  }

  /** If some groups are set aside, the rest join them, as they must in the end. */
  void setRestAside() {
    if (hasAside() && groups != null && (groups.groups() > 0 || groups.hashedEntries() > 0)) {
      groups.moveTo(many().parts);
    }
  }

  /** Takes over what another has set aside. */
  void takeAsideFrom(Results other) {
    other.setRestAside();
    if (other.hasAside()) {
      many().parts.takeAll(other.many().parts);
    }
  }

  private boolean hasAside() {
    return many != null && many.parts.bytes() > 0;
  }

  /** If any groups are set aside, removes all groups, as the runs of each part. */
  List<List<byte[]>> takeParts() {
    if (!hasAside()) {
      return List.of();
    }
    setRestAside();
    checkLimits();
    return IntStream.range(0, GroupParts.COUNT)
        .mapToObj(many().parts::take)
        .filter(runs -> !runs.isEmpty())
        .toList();
  }

  /** Adds a part whose groups may still grow. */
  void addOpenPart(List<byte[]> runs) {
    many().condense(runs);
    checkLimits();
  }

  /** Adds a part whose groups are complete. */
  void addWholePart(List<byte[]> runs) {
    if (rows.full()) {
      return;
    }
    Grouper part = many().merged;
    many().merge(runs);
    if (stage.select().groupBy().isEmpty()) {
      part.settle();
      ByteBuf settled = Unpooled.buffer();
      part.write(settled, true);
      groups().merge(settled);
    } else {
      if (partCloser == null) {
        partCloser = closerOf(part);
      }
      partCloser.run();
    }
    part.clear();
  }

  /** Takes the groups as complete, and turns those that pass HAVING into rows. */
  void closeGroups() {
    takeParts().forEach(this::addWholePart);
    if (stage.select().grouped() && !groupsClosed) {
      groups();
    }
    groupsClosed = true;
    if (groups != null) {
      closerOf(groups).run();
      groups = null;
    }
  }

  private Runnable closerOf(Grouper closing) {
    Batch batch = new Batch(workspace, stage.groupColumns(), stage.select().having());
    IntConsumer decode =
        count -> {
          for (int column : stage.groupColumns()) {
            closing.decode(column, count, batch.column(column));
          }
        };
    boolean late = then == null && limits.fastPaths() && !stage.choosesGroupsByStrings();
    IntConsumer collector =
        then != null
            ? then.taking(batch.kernels(), stage.select().outputs())
            : late ? rows.feed(batch, decode) : rows.feed(batch);
    return () -> {
      for (int from = 0; from < closing.groups() && !rows.full(); from += Cells.CAPACITY) {
        int count = Math.min(Cells.CAPACITY, closing.groups() - from);
        for (int column : stage.groupColumns()) {
          closing.load(column, from, count, batch.column(column));
        }
        if (!late) {
          decode.accept(count);
        }
        collector.accept(batch.filter(count));
        if (then != null && workspace.strings().bytes() > InputReader.MAX_PASSING_STRING_BYTES) {
          workspace.strings().forget();
        }
        checkLimits();
      }
    };
  }

  /** What adds so many rows, whose columns are expressions over another batch. */
  private IntConsumer taking(Kernels kernels, List<Expr> columns) {
    Reading reading = stage.readPlan(false).raw();
    int[] indexes = reading.indexes();
    List<Kernel> sources = kernels.buildAll(IntStream.of(indexes).mapToObj(columns::get).toList());
    Batch batch = new Batch(workspace, indexes, reading.residual());
    IntConsumer consumer = batch.passingTo(feed(reading, batch), this::checkLimits);
    return count -> {
      for (int i = 0; count > 0 && i < indexes.length; i++) {
        Cells source = sources.get(i).evaluate(count, null);
        Cells target = batch.column(indexes[i]);
        System.arraycopy(source.values, 0, target.values, 0, count);
        target.nulls = source.nulls;
      }
      if (count > 0) {
        consumer.accept(count);
      }
    };
  }

  void write(ByteBuf out, boolean peer) {
    checkLimits();
    if (then != null) {
      then.write(out, false);
    }
    out.writeBoolean(groupsClosed).writeBoolean(groups != null);
    if (groups != null) {
      groups.write(out, peer);
    }
    out.writeBoolean(hasAside());
    if (hasAside()) {
      many().parts.write(out);
    }
    out.writeBoolean(rows.heldRows() > 0);
    if (rows.heldRows() > 0) {
      rows.write(out);
    }
  }

  void merge(ByteBuf in) {
    if (then != null) {
      then.merge(in);
    }
    groupsClosed |= in.readBoolean();
    if (in.readBoolean()) {
      groups().merge(in);
    }
    if (in.readBoolean()) {
      many().parts.merge(in);
    }
    if (in.readBoolean()) {
      rows.merge(in);
    }
    if (hasAside() && bytes() > limits.maxBytes() / 2) {
      many().dropRepeats();
    }
    checkLimits();
  }

  RowBatch finish() {
    closeGroups();
    checkLimits();
    if (then != null) {
      return then.finish();
    }
    if (sink != null) {
      drainTo(sink);
    }
    return rows.drain();
  }
}
