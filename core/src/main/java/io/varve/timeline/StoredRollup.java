package io.varve.timeline;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonInclude;
import io.varve.base.Interval;
import io.varve.base.Since;
import io.varve.schema.ColumnType;
import io.varve.schema.Projection;
import io.varve.schema.TableSchema;
import io.varve.segment.rollup.RollupShape;
import io.varve.timeline.index.PackedCodec;
import io.varve.timeline.index.PackedList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.annotation.JsonDeserialize;
import tools.jackson.databind.annotation.JsonSerialize;

/**
 * Pre-aggregates or a copy of the rows that a span of buckets had at one commit, in files of their
 * own.
 *
 * @param cut that commit, which began its build and names it
 * @param origin minted then, so that its files are kept as long as segments of that age would be
 * @param builder the session that builds or built it
 * @param plan the builder's fingerprint of the shapes that it tried to make
 * @param totals of the rows that it covers: their number, then each column's count and sum
 * @param raisedCuts by bucket, where a compaction has given those rows later commits. It is {@link
 *     #HOLE} where they have been replaced.
 * @param staleSlots those that it no longer answers for, since an edit has changed their rows
 * @param until where it ends, if that is before its span does
 * @param forArchive whether it was built once its rows were due to go. No other may take their
 *     place, since nothing would have noticed the loss of its files.
 * @param archivedIn the commit that dropped its rows, if it is one of the {@link Archives}, or 0
 */
public record StoredRollup(
    Interval span,
    long cut,
    long origin,
    long builder,
    int plan,
    List<Long> totals,
    Map<Long, Long> raisedCuts,
    long staleSlots,
    List<Layer> layers,
    @Since(6) @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long until,
    @Since(6) @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean forArchive,
    @Since(6) @JsonInclude(JsonInclude.Include.NON_DEFAULT) long archivedIn) {
  /** The cut in a bucket that it does not answer for. No entry is that early. */
  public static final long HOLE = 0;

  private static final Set<ColumnType> NUMBERS = Set.of(ColumnType.LONG, ColumnType.DOUBLE);

  /**
   * See {@link RollupShape}.
   *
   * @param ownKey whether its files are placed by its first column, and not by the table's key
   */
  public record Shape(long grain, List<Integer> groupedBy, List<Integer> measures, boolean ownKey) {
    public Shape(long grain, List<Integer> groupedBy, List<Integer> measures) {
      this(grain, groupedBy, measures, false);
    }

    /** That of one of a projection's {@link Projection#parts}, in a span of some length. */
    public static Shape of(TableSchema schema, Projection part, long grain, long length) {
      List<Integer> measures =
          part.measures().stream()
              .map(schema::indexOf)
              .filter(column -> NUMBERS.contains(schema.columns().get(column).type()))
              .distinct()
              .toList();
      return new Shape(
          grain, part.sortOrder(schema, grain < length), measures, part.ownKey(schema) >= 0);
    }

    /** That of a layer whose files are segments of the table, in order of its key and time. */
    public static Shape ofRows(int tableKey) {
      return new Shape(0, List.of(tableKey, 0), List.of());
    }

    public boolean keepsRows() {
      return grain == 0;
    }

    /** Whether a file's slots are those that its rows have by the table's key. */
    public boolean followsKey(int tableKey) {
      return !ownKey && groupedBy.contains(tableKey);
    }

    public RollupShape inSlots(long slots) {
      return RollupShape.of(grain, groupedBy, measures, true, slots);
    }
  }

  /**
   * All the covered rows in one shape. A file's summary names the table's key column, and the slots
   * whose readers read it: those of its keys, or any one slot if the shape lacks the key. If the
   * shape has a key of its own, the summary names that column, and the slots of its values.
   */
  public record Layer(
      Shape shape,
      @JsonSerialize(using = PackedCodec.Writer.class)
          @JsonDeserialize(using = Packing.SegmentsReader.class)
          List<StoredSegment> files) {
    public Layer {
      files = PackedList.of(SegmentPacker.INSTANCE, files);
    }

    public long rows() {
      return SegmentPacker.rowsIn(files);
    }
  }

  /** It covers a bucket's entries through this commit, and no others. An archive covers none. */
  public long cutOf(long bucket) {
    return isArchive() || (until != null && bucket >= until)
        ? HOLE
        : raisedCuts.getOrDefault(bucket, cut);
  }

  /** The part of its span that it was built of. */
  public Interval times() {
    return until == null ? span : new Interval(span.start(), until);
  }

  /** The starts of the buckets of which its files have rows that are no longer the table's. */
  public List<Long> holes() {
    return raisedCuts.containsValue(HOLE)
        ? raisedCuts.keySet().stream().filter(each -> cutOf(each) == HOLE).sorted().toList()
        : List.of();
  }

  public boolean keepsRows() {
    return layers.stream().anyMatch(each -> each.shape.keepsRows());
  }

  public long coveredRows() {
    return totals.getFirst();
  }

  /** Whether its files have something of a column's values. */
  public boolean reads(int column) {
    return keepsRows()
        || layers.stream()
            .flatMap(
                each -> Stream.concat(each.shape.groupedBy.stream(), each.shape.measures.stream()))
            .anyMatch(each -> Projection.sourceOf(each) == column);
  }

  public Stream<StoredSegment> files() {
    return layers.stream().flatMap(layer -> layer.files.stream());
  }

  public StoredRollup withLayers(List<Layer> others) {
    return new StoredRollup(
        span,
        cut,
        origin,
        builder,
        plan,
        totals,
        raisedCuts,
        staleSlots,
        others,
        until,
        forArchive,
        archivedIn);
  }

  public StoredRollup withLayersThat(Predicate<Layer> wanted) {
    return withLayers(layers.stream().filter(wanted).toList());
  }

  public boolean has(Shape shape) {
    return layers.stream().anyMatch(each -> each.shape.equals(shape));
  }

  public StoredRollup withOrigin(long other) {
    return new StoredRollup(
        span,
        cut,
        other,
        builder,
        plan,
        totals,
        raisedCuts,
        staleSlots,
        layers,
        until,
        forArchive,
        archivedIn);
  }

  /** Whether it is all that is left of its rows. */
  @JsonIgnore
  public boolean isArchive() {
    return archivedIn != 0;
  }

  public StoredRollup archivedIn(long commit) {
    return new StoredRollup(
        span,
        cut,
        origin,
        builder,
        plan,
        totals,
        Map.of(),
        staleSlots,
        layers,
        until,
        forArchive,
        commit);
  }

  /** It keeps no sums, which are no longer true and could tell an erased value. */
  public StoredRollup withStaleSlots(long more) {
    return new StoredRollup(
        span,
        cut,
        origin,
        builder,
        plan,
        List.of(coveredRows()),
        raisedCuts,
        staleSlots | more,
        layers,
        until,
        forArchive,
        archivedIn);
  }

  public StoredRollup withCut(long bucket, long raised) {
    Map<Long, Long> cuts = new HashMap<>(raisedCuts);
    cuts.put(bucket, raised);
    return new StoredRollup(
        span,
        cut,
        origin,
        builder,
        plan,
        totals,
        cuts,
        staleSlots,
        layers,
        until,
        forArchive,
        archivedIn);
  }
}
