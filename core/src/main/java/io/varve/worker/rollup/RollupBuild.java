package io.varve.worker.rollup;

import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.schema.Slots;
import io.varve.schema.TableSchema;
import io.varve.segment.EncodedSegment;
import io.varve.segment.KeyCells;
import io.varve.segment.RollupFile;
import io.varve.segment.RollupFileWriter;
import io.varve.segment.Segment;
import io.varve.segment.SegmentSummary;
import io.varve.segment.rollup.Rollup;
import io.varve.segment.rollup.RollupChooser;
import io.varve.segment.rollup.RollupShape;
import io.varve.timeline.Archives;
import io.varve.timeline.Entry;
import io.varve.timeline.StoredRollup;
import io.varve.timeline.StoredRollup.Layer;
import io.varve.timeline.StoredRollup.Shape;
import io.varve.timeline.StoredSegment;
import io.varve.timeline.TableView;
import io.varve.timeline.Timeline;
import io.varve.timeline.command.Command;
import io.varve.timeline.command.Outcome;
import io.varve.worker.env.Capacity;
import io.varve.worker.env.Run;
import io.varve.worker.env.TaskBuffers;
import io.varve.worker.env.WorkerContext;
import io.varve.worker.env.WorkerPool;
import io.varve.worker.rewrite.InputSplit;
import io.varve.worker.rewrite.InputSplitter;
import io.varve.worker.rewrite.Inputs;
import io.varve.worker.rewrite.Packer;
import io.varve.worker.rewrite.Passes;
import io.varve.worker.rollup.RollupSources.Raw;
import io.varve.worker.rollup.RollupSources.Rolled;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Carries out one build: makes and stages its files a few slots at a time, and commits them.
 *
 * <p>Segments are divided by the table's key. So a layer with a key of its own first gets
 * <i>drafts</i>, each of some segments. A second sweep adds those up, by the slots of that key.
 */
final class RollupBuild {
  private static final Logger LOG = LoggerFactory.getLogger(RollupBuild.class);

  /** A layer with more rows for each that it covers is hardly quicker to read than those. */
  private static final double MAX_SHARE = 0.6;

  /** Drafts are staged as a layer that is never committed, so the catalog sees to their end. */
  private static final Shape DRAFTS = new Shape(1, List.of(0), List.of());

  /** A layer is judged by its drafts only once they fill so many outputs, for they shrink less. */
  private static final int JUDGED_DRAFT_OUTPUTS = 16;

  /** How many groups some files have, and how many raw rows those stand for. */
  private record Size(long groups, long rawRows) {
    static final Size NONE = new Size(0, 0);

    boolean shrinks(long from) {
      return groups <= Math.max(RollupChooser.MIN_ROWS, (long) (MAX_SHARE * (double) from));
    }
  }

  /** The inputs that were fetched together, for the rows of some slots. */
  private record Pass(long slots, Set<Entry> inputs, Inputs fetched, TaskBuffers buffers) {}

  /** What decides when a file ends. Any edit ends those without the table's key. */
  private record Fate(boolean draft, boolean lacksKey, Duration retention) {
    static final Comparator<Fate> ORDER =
        Comparator.comparing(Fate::draft)
            .thenComparing(Fate::lacksKey)
            .thenComparing(Fate::retention);
  }

  /** The build and its table, as some timeline shows them. */
  private record View(TableView table, StoredRollup build) {}

  private final WorkerContext context;
  private final WorkerPool pool;
  private final String table;
  private final TableSchema schema;
  private final StoredRollup begun;
  private final List<RollupSources> layers;

  /** Of the shapes that may outlive the rows. */
  private final Map<Shape, Duration> retentions = new HashMap<>();

  /** Drafts and earlier rollups' files, as entries, so that they are fetched as segments are. */
  private final Map<StoredSegment, Entry> rolledFiles = new HashMap<>();

  private final Map<Shape, Queue<StoredSegment>> drafts = new ConcurrentHashMap<>();

  /** Of the files so far, for each shape that has not been given up. */
  private final Map<Shape, Size> sizes = new ConcurrentHashMap<>();

  /** Null once the catalog has ended the build. */
  private volatile @Nullable View latest;

  RollupBuild(WorkerContext context, WorkerPool pool, TableView table, StoredRollup build) {
    this.context = context;
    this.pool = pool;
    this.table = table.name();
    schema = table.schema();
    begun = build;
    latest = new View(table, build);
    RollupPlan plan = RollupPlan.of(table, build.span(), context.capacity());
    plan.archived()
        .forEach(shape -> retentions.put(shape, new Archives(schema).retentionOf(shape)));
    layers =
        plan.shapes().stream()
            .filter(
                shape -> !shape.keepsRows() || build.coveredRows() <= context.capacity().keptRows())
            .map(shape -> RollupSources.of(table, build, shape, context.capacity()))
            .flatMap(Optional::stream)
            .toList();
    layers.forEach(layer -> sizes.put(layer.shape, Size.NONE));
  }

  private synchronized Entry entryOf(StoredSegment file) {
    long noOrigin = -1L - rolledFiles.size();
    return rolledFiles.computeIfAbsent(
        file, _ -> new Entry(noOrigin, 0, Entry.Source.MERGE, 0, file, 0, 0));
  }

  /** It stops soon, as {@code CANCELLED}, once a timeline lacks the build. */
  void onTimeline(Timeline timeline) {
    TableView now = timeline.table(table);
    StoredRollup build = now == null ? null : now.rollups().buildIndex().find(begun.span());
    latest =
        now == null || build == null || build.cut() != begun.cut() ? null : new View(now, build);
  }

  private View view() {
    View view = latest;
    if (view == null) {
      throw new VarveException(ErrorCode.CANCELLED, "The rows of the rollup have changed");
    }
    return view;
  }

  CompletableFuture<Outcome.Done> run() {
    return pool.supply(() ->
            slotGroups(inputs(rawIn(Slots.ALL), Slots.ALL), each -> Long.bitCount(slotsOf(each))))
        .thenCompose(groups -> pool.forEachAsync(groups, this::build))
        .thenCompose(_ ->
            WorkerPool.inTurn(wanted().filter(layer -> layer.shape.ownKey()).toList(), this::sweep))
        .thenComposeAsync(_ -> commit(), context.loop());
  }

  /** For each shape that has not been given up. */
  private Map<Shape, List<Raw>> rawIn(long slots) {
    View view = view();
    Map<Shape, List<Raw>> raw = new LinkedHashMap<>();
    wanted().forEach(layer -> raw.put(layer.shape, layer.rawIn(view.table, view.build, slots)));
    return raw;
  }

  private Stream<RollupSources> wanted() {
    return layers.stream().filter(layer -> sizes.containsKey(layer.shape));
  }

  private List<Entry> inputs(Map<Shape, List<Raw>> raw, long slots) {
    return Stream.concat(
            layers.stream()
                .flatMap(layer -> layer.rolled(false).stream())
                .flatMap(rolled -> rolled.files().stream())
                .map(this::entryOf),
            raw.values().stream().flatMap(List::stream).map(Raw::entry))
        .filter(entry -> (slotsOf(entry) & slots) != 0)
        .distinct()
        .toList();
  }

  private long slotsOf(Entry entry) {
    return entry.stored().summary().slotsBy(schema.keyColumn());
  }

  /** Slots are divided as finely as the inputs are, so that few inputs are fetched twice. */
  private static List<Long> slotGroups(List<Entry> inputs, ToIntFunction<Entry> slotCount) {
    double spread =
        inputs.stream()
            .mapToDouble(each -> (double) Run.rowsOf(each) * slotCount.applyAsInt(each))
            .sum();
    long usual = Math.round(1.4 * spread / (double) Math.max(1, Run.rowsOf(inputs)));
    int size = Integer.highestOneBit(Math.clamp(usual, 1, Slots.COUNT));
    return IntStream.range(0, Slots.COUNT / size)
        .mapToObj(group -> (Slots.ALL >>> (Slots.COUNT - size)) << (group * size))
        .toList();
  }

  private CompletableFuture<?> build(long slots) {
    return pool.supply(() -> rawIn(slots)).thenCompose(raw -> build(slots, raw));
  }

  private CompletableFuture<Void> build(long slots, Map<Shape, List<Raw>> raw) {
    List<Entry> inputs = inputs(raw, slots);
    if (inputs.isEmpty() || raw.isEmpty()) {
      return CompletableFuture.completedFuture(null);
    }
    return new Passes(context, pool, context.fetches(), schema.keyColumn(), false)
        .run(
            new InputSplit(List.of(inputs), slots),
            (split, fetched, buffers) ->
                pool.supply(() ->
                        write(
                            new Pass(
                                split.slots(), new HashSet<>(split.entries()), fetched, buffers),
                            raw))
                    .thenComposeAsync(this::stage, context.loop()));
  }

  private Fate fateOf(Shape shape) {
    return new Fate(shape.ownKey(), !hasKey(shape), retentions.getOrDefault(shape, Duration.ZERO));
  }

  /** Files share an object only if they end together. */
  private List<Layer> write(Pass pass, Map<Shape, List<Raw>> raw) {
    List<Layer> made = new ArrayList<>();
    Map<Fate, List<RollupSources>> alike = new TreeMap<>(Fate.ORDER);
    wanted()
        .forEach(
            each -> alike.computeIfAbsent(fateOf(each.shape), _ -> new ArrayList<>()).add(each));
    for (List<RollupSources> together : alike.values()) {
      Packer packer = new Packer(context);
      List<Shape> shapes = new ArrayList<>();
      for (RollupSources layer : together) {
        write(
            pass,
            layer,
            raw.getOrDefault(layer.shape, List.of()),
            file -> {
              packer.add(file);
              shapes.add(layer.shape);
            });
      }
      var _ = view();
      List<StoredSegment> files = packer.finish();
      for (int i = 0; i < files.size(); i++) {
        Shape shape = shapes.get(i);
        if (shape.ownKey()) {
          draftsOf(shape).add(files.get(i));
        }
        made.add(new Layer(shape.ownKey() ? DRAFTS : shape, List.of(files.get(i))));
      }
    }
    return made;
  }

  private void write(Pass pass, RollupSources layer, List<Raw> raw, Consumer<EncodedSegment> sink) {
    Shape shape = layer.shape;
    if (shape.keepsRows()) {
      copy(pass, layer, raw, sink);
      return;
    }
    RollupFileWriter writer = writerOf(shape, schema.keyColumn());
    for (Raw rows : raw) {
      if (pass.inputs.contains(rows.entry())) {
        writer.add(
            pass.fetched.get(rows.entry()), rows.slots() & pass.slots, slotsOf(rows.entry()));
      }
    }
    for (Rolled rolled : layer.rolled(false)) {
      open(rolled, pass).forEach(file -> writer.add(file, rolled.slots() & pass.slots));
    }
    write(
        writer,
        shape,
        Integer.MAX_VALUE,
        shape.ownKey(),
        file -> sink.accept(placed(file, shape, pass.slots)));
  }

  /** No slot of a layer that keeps rows is ever stale, so every source serves all of the pass. */
  private void copy(Pass pass, RollupSources layer, List<Raw> raw, Consumer<EncodedSegment> sink) {
    List<Segment> rolled = new ArrayList<>();
    layer.rolled(false).forEach(each -> rolled.addAll(segmentsOf(each, pass)));
    List<Segment> segments =
        raw.stream().map(Raw::entry).filter(pass.inputs::contains).map(pass.fetched::get).toList();
    new RowCopier(schema, context.capacity(), pass.slots, pass.buffers)
        .copy(
            rolled,
            segments,
            file -> {
              var _ = view(); // Rows that were erased meanwhile must not be uploaded.
              sink.accept(file);
            });
  }

  private RollupFileWriter writerOf(Shape shape, int key) {
    return new RollupFileWriter(
        schema, key, shape.inSlots(Slots.ALL), begun.span(), context.capacity().bytesPerThread());
  }

  private void write(
      RollupFileWriter writer,
      Shape shape,
      int fileRows,
      boolean draft,
      Consumer<EncodedSegment> sink) {
    boolean whole =
        writer.write(
            fileRows,
            file -> {
              var _ = view(); // Rows that were erased meanwhile must not be uploaded.
              sink.accept(file);
              sizes.computeIfPresent(
                  shape, (_, size) -> ifWorthwhile(size, shape, file.summary(), draft));
            });
    if (!whole) {
      sizes.remove(shape);
    }
  }

  private Queue<StoredSegment> draftsOf(Shape shape) {
    return drafts.computeIfAbsent(shape, _ -> new ConcurrentLinkedQueue<>());
  }

  /** Makes a layer with a key of its own, from its drafts and from earlier layers with that key. */
  private CompletableFuture<?> sweep(RollupSources layer) {
    Shape shape = layer.shape;
    int key = shape.groupedBy().getFirst();
    sizes.put(shape, Size.NONE);
    List<Rolled> sources = new ArrayList<>(layer.rolled(true));
    sources.add(new Rolled(begun, new Layer(shape, List.copyOf(draftsOf(shape))), Slots.ALL));
    List<Entry> all =
        sources.stream().flatMap(each -> each.files().stream()).map(this::entryOf).toList();
    Passes passes = new Passes(context, pool, context.fetches(), key, false);
    Passes.Step step =
        (split, fetched, buffers) ->
            pool.supply(() ->
                    addUp(
                        new Pass(split.slots(), new HashSet<>(split.entries()), fetched, buffers),
                        shape,
                        sources))
                .thenComposeAsync(this::stage, context.loop());
    return pool.forEachAsync(
        slotGroups(all, RollupBuild::slotsSpanned),
        slots -> {
          List<Entry> inputs =
              all.stream().filter(each -> (InputSplitter.slotsOf(each, key) & slots) != 0).toList();
          return inputs.isEmpty() || !sizes.containsKey(shape)
              ? CompletableFuture.completedFuture(null)
              : passes.run(new InputSplit(List.of(inputs), slots), step);
        });
  }

  /** A key with few values has few slots, but they lie far apart, and need no file each. */
  private static int slotsSpanned(Entry file) {
    return Long.bitCount(KeyCells.slotsOf(file.stored().summary().cells()));
  }

  private List<Layer> addUp(Pass pass, Shape shape, List<Rolled> sources) {
    RollupFileWriter writer = writerOf(shape, shape.groupedBy().getFirst());
    sources.forEach(rolled -> open(rolled, pass).forEach(file -> writer.add(file, pass.slots)));
    Packer packer = new Packer(context);
    int fileRows = Math.ceilDiv(context.capacity().outputRows(schema), Slots.COUNT);
    write(writer, shape, fileRows, false, file -> packer.add(placed(file, shape, pass.slots)));
    var _ = view();
    return List.of(new Layer(shape, packer.finish()));
  }

  private boolean hasKey(Shape shape) {
    return shape.followsKey(schema.keyColumn());
  }

  /** A large layer is judged by its first files, which spares the work on the others. */
  private @Nullable Size ifWorthwhile(
      Size before, Shape shape, SegmentSummary file, boolean draft) {
    int counts = RollupFile.columnOf(shape.inSlots(Slots.ALL), Rollup.ROW_COUNT);
    Size size =
        new Size(before.groups + file.rows(), before.rawRows + file.totals()[2 * counts + 1]);
    long large = (draft ? JUDGED_DRAFT_OUTPUTS : 1L) * Capacity.STANDARD.outputRows(schema);
    boolean pays =
        size.groups > large
            ? size.shrinks(size.rawRows)
            : draft || size.shrinks(begun.coveredRows());
    return pays || retentions.containsKey(shape) ? size : null;
  }

  private List<RollupFile> open(Rolled rolled, Pass pass) {
    RollupShape shape = rolled.layer().shape().inSlots(Slots.ALL);
    return segmentsOf(rolled, pass).stream()
        .map(file -> new RollupFile(file.raw(), shape, rolled.rollup().span()))
        .toList();
  }

  /** A damaged rollup is dropped, so that the next build does without it. */
  private List<Segment> segmentsOf(Rolled rolled, Pass pass) {
    StoredRollup rollup = rolled.rollup();
    List<Segment> files = new ArrayList<>();
    for (StoredSegment file : rolled.files()) {
      Entry entry = rolledFiles.get(file);
      if (entry != null && pass.inputs.contains(entry)) {
        if (pass.fetched.damageOf(entry) != null) {
          var _ = context.settle(new Command.DropRollup(table, rollup.span(), rollup.cut()));
        }
        files.add(pass.fetched.get(entry));
      }
    }
    return files;
  }

  /** A file without a key goes to one of its slots, and each rollup picks another. */
  private EncodedSegment placed(EncodedSegment file, Shape shape, long slots) {

    int key = shape.ownKey() ? shape.groupedBy().getFirst() : schema.keyColumn();
    SegmentSummary own = file.summary();
    return new EncodedSegment(
        file.bytes(),
        hasKey(shape) || shape.ownKey()
            ? own.placedBy(key, own.slots(), own.cells())
            : own.placedBy(key, Slots.oneOf(slots, begun.cut()), KeyCells.ALL));
  }

  private CompletableFuture<?> stage(List<Layer> made) {
    return context
        .settle(new Command.StageRollup(context.random().nextLong(), begun.cut(), made))
        .thenApply(outcome -> {
          if (outcome instanceof Outcome.Refused) {
            // They may hold erased rows.
            List<String> keys =
                begun.withLayers(made).files().map(each -> each.file().key()).distinct().toList();
            var _ = context.metadata().submit(new Command.CondemnOrphans(keys));
          }
          return outcome.expect(Outcome.Done.class);
        });
  }

  private CompletableFuture<Outcome.Done> commit() {
    List<Shape> kept = wanted().map(layer -> layer.shape).toList();
    if (!kept.containsAll(retentions.keySet())
        && view().table.rollups().archivesIn(begun.span()).isEmpty()) {
      LOG.warn(
          "Table {} keeps the rows of {} past its retention, since a projection with a retention cannot be rolled up there: a sum overflows or is NaN, or one key has too many groups",
          table,
          begun.span());
    }
    return context.settle(
        new Command.CommitRollup(context.random().nextLong(), table, begun.cut(), kept),
        Outcome.Done.class);
  }
}
