package io.varve.worker.unique;

import io.varve.schema.Slots;
import io.varve.schema.TableSchema;
import io.varve.segment.column.BlockView;
import io.varve.segment.column.RowBatch;
import io.varve.timeline.BackfillCuts;
import io.varve.timeline.StoredSegment;
import io.varve.timeline.command.Command;
import io.varve.worker.env.Capacity;
import io.varve.worker.env.WorkerContext;
import io.varve.worker.env.WorkerPool;
import io.varve.worker.rewrite.BinPacking;
import io.varve.worker.rewrite.Packer;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Writes a seal's winners as a merge of their appends would, and its spares in other objects. */
final class SealWriter {
  /** Outputs are this share of the largest, so that several threads write a busy second's rows. */
  private static final int OUTPUT_SHARE = 4;

  /** Rows of one bucket and one side of its cuts that make one segment. */
  private record Output(Command.Sifted into, List<BlockView> parts) {
    long rows() {
      return parts.stream().mapToLong(BlockView::rows).sum();
    }
  }

  /** Outputs that share a thread and an object, and then the segments of each. */
  private record Pack(boolean spare, List<Output> outputs, List<List<StoredSegment>> written) {}

  private final WorkerContext context;
  private final WorkerPool pool;
  private final TableSchema schema;
  private final List<Command.Sifted> sifted = new ArrayList<>();
  private final List<Output> winners = new ArrayList<>();
  private final List<Output> spares = new ArrayList<>();
  private final List<Output> asides = new ArrayList<>();

  SealWriter(WorkerContext context, WorkerPool pool, TableSchema schema) {
    this.context = context;
    this.pool = pool;
    this.schema = schema;
  }

  /**
   * Takes a bucket's new rows of one side.
   *
   * @param groups of slots, into which the winners are to be divided
   * @param spared whether the losers are kept
   */
  void add(long bucket, long side, List<Sieve.Verdict> verdicts, int groups, boolean spared) {
    Command.Sifted into = open(bucket, side);
    Map<Integer, List<BlockView>> byGroup = new TreeMap<>();
    verdicts.forEach(verdict -> divide(verdict.winningRows(), groups, byGroup));
    byGroup.values().forEach(parts -> winners.addAll(outputsOf(into, parts.stream())));
    if (spared) {
      spares.addAll(outputsOf(into, verdicts.stream().map(Sieve.Verdict::losingRows)));
    }
  }

  /** Takes a closed bucket's rows. They share no object, since no erasure would rewrite that. */
  void setAside(long bucket, List<Sieve.Verdict> verdicts) {
    Command.Sifted into = open(bucket, BackfillCuts.LATE);
    asides.addAll(outputsOf(into, verdicts.stream().map(Sieve.Verdict::winningRows)));
  }

  private Command.Sifted open(long bucket, long side) {
    sifted.add(new Command.Sifted(bucket, new ArrayList<>(), new ArrayList<>(), side));
    return sifted.getLast();
  }

  private void divide(BlockView rows, int groups, Map<Integer, List<BlockView>> byGroup) {
    if (groups == 1) {
      byGroup.computeIfAbsent(0, _ -> new ArrayList<>()).add(rows);
      return;
    }
    byte[] slots = RowBatch.concat(List.of(rows.project(new int[] {schema.keyColumn()}))).slots(0);
    List<IntArrayList> members = Stream.generate(IntArrayList::new).limit(groups).toList();
    for (int row = 0; row < slots.length; row++) {
      members.get(slots[row] * groups / Slots.COUNT).add(row);
    }
    for (int group = 0; group < groups; group++) {
      byGroup
          .computeIfAbsent(group, _ -> new ArrayList<>())
          .add(rows.take(members.get(group).toIntArray()));
    }
  }

  private List<Output> outputsOf(Command.Sifted into, Stream<BlockView> parts) {
    int most = Math.ceilDiv(context.capacity().outputRows(schema), OUTPUT_SHARE);
    return BinPacking.of(parts.filter(part -> part.rows() > 0).toList(), BlockView::rows, most)
        .stream()
        .map(some -> new Output(into, some))
        .toList();
  }

  CompletableFuture<List<Command.Sifted>> write() {
    List<Pack> packs =
        new ArrayList<>(Stream.concat(packsOf(winners, false), packsOf(spares, true)).toList());
    asides.forEach(output -> packs.add(new Pack(false, List.of(output), new ArrayList<>())));
    return pool.forEach(packs, this::upload).thenApply(_ -> gather(packs));
  }

  private Stream<Pack> packsOf(List<Output> outputs, boolean spare) {
    Capacity capacity = context.capacity();
    return BinPacking.of(
            outputs, each -> capacity.weight(each.rows(), 1), capacity.packRows(schema))
        .stream()
        .map(some -> new Pack(spare, some, new ArrayList<>()));
  }

  private void upload(Pack pack) {
    Packer packer = new Packer(context);
    IntArrayList ends = IntArrayList.of(0);
    for (Output output : pack.outputs) {
      packer.write(schema, output.parts, 0);
      ends.add(packer.segments());
    }
    List<StoredSegment> all = packer.finish();
    for (int i = 0; i < pack.outputs.size(); i++) {
      pack.written.add(all.subList(ends.getInt(i), ends.getInt(i + 1)));
    }
  }

  private List<Command.Sifted> gather(List<Pack> packs) {
    for (Pack pack : packs) {
      for (int i = 0; i < pack.outputs.size(); i++) {
        Command.Sifted into = pack.outputs.get(i).into;
        (pack.spare ? into.spares() : into.winners()).addAll(pack.written.get(i));
      }
    }
    return List.copyOf(sifted);
  }
}
