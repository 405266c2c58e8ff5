package io.varve.query.exec;

import io.netty.buffer.ByteBuf;
import io.varve.query.exec.group.Grouper;
import io.varve.query.exec.kernel.Batch;
import io.varve.query.exec.kernel.Cells;
import io.varve.query.exec.kernel.Workspace;
import io.varve.query.exec.read.Reading;
import io.varve.query.exec.read.RowSink;
import io.varve.query.exec.read.Span;
import io.varve.query.exec.rows.RowCollector;
import io.varve.segment.column.RowBatch;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** What a scan has found so far, within its limits: groups that may still grow, and final rows. */
final class Results implements RowSink {
  private static final int STREAM_PIECE_ROWS = 1 << 16;
  private static final long STREAM_PIECE_BYTES = 32 << 20;

  private final CompiledSelect stage;
  private final Workspace workspace;
  private final Limits limits;
  private final QueryMemory.Charge charge;
  private final @Nullable Consumer<RowBatch> sink;
  private final RowCollector rows;
  private @Nullable Grouper groups;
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
    rows = new RowCollector(stage.select(), workspace, limits.fastPaths(), limits::checkWanted);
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
  public void checkLimits() {
    if (sink != null
        && !rows.ordered()
        && (rows.heldRows() >= STREAM_PIECE_ROWS
            || rows.bytes() >= Math.min(STREAM_PIECE_BYTES, limits.maxBytes() / 4))) {
      drainTo(sink);
    }
    long bytes = bytes();
    limits.check(bytes, groups == null ? 0 : groups.groups(), sink == null ? rows.resultRows() : 0);
    charge(bytes);
  }

  void charge(long bytes) {
    charge.growTo(limits.memory().lingers() ? bytes + workspace.scratch().bytes() : bytes);
  }

  long bytes() {
    return rows.bytes() + (groups == null ? 0 : groups.bytes());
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

  /** Takes the groups as complete, and turns those that pass HAVING into rows. */
  void closeGroups() {
    if (stage.select().grouped() && !groupsClosed) {
      groups();
    }
    groupsClosed = true;
    Grouper closing = groups;
    if (closing == null) {
      return;
    }
    Batch batch = new Batch(workspace, stage.groupColumns(), stage.select().having());
    IntConsumer decode =
        count -> {
          for (int column : stage.groupColumns()) {
            closing.decode(column, count, batch.column(column));
          }
        };
    boolean late = limits.fastPaths() && !stage.choosesGroupsByStrings();
    IntConsumer collector = late ? rows.feed(batch, decode) : rows.feed(batch);
    for (int from = 0; from < closing.groups() && !rows.full(); from += Cells.CAPACITY) {
      int count = Math.min(Cells.CAPACITY, closing.groups() - from);
      for (int column : stage.groupColumns()) {
        closing.load(column, from, count, batch.column(column));
      }
      if (!late) {
        decode.accept(count);
      }
      collector.accept(batch.filter(count));
      checkLimits();
    }
    groups = null;
  }

  void write(ByteBuf out, boolean peer) {
    checkLimits();
    out.writeBoolean(groupsClosed).writeBoolean(groups != null);
    if (groups != null) {
      groups.write(out, peer);
    }
    out.writeBoolean(rows.heldRows() > 0);
    if (rows.heldRows() > 0) {
      rows.write(out);
    }
  }

  void merge(ByteBuf in) {
    groupsClosed |= in.readBoolean();
    if (in.readBoolean()) {
      groups().merge(in);
    }
    if (in.readBoolean()) {
      rows.merge(in);
    }
    checkLimits();
  }

  RowBatch finish() {
    closeGroups();
    checkLimits();
    if (sink != null) {
      drainTo(sink);
    }
    return rows.drain();
  }
}
