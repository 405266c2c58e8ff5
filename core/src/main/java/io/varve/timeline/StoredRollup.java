package io.varve.timeline;

import io.varve.base.Interval;
import io.varve.schema.Projection;
import io.varve.segment.rollup.RollupShape;
import io.varve.timeline.index.PackedCodec;
import io.varve.timeline.index.PackedList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import tools.jackson.databind.annotation.JsonDeserialize;
import tools.jackson.databind.annotation.JsonSerialize;

/**
 * Pre-aggregates of all the rows that a span of buckets had at one commit, in files of their own.
 *
 * @param cut that commit, which began its build and names it
 * @param origin minted then, so that its files are kept as long as segments of that age would be
 * @param builder the session that builds or built it
 * @param plan the builder's fingerprint of the shapes that it tried to make
 * @param totals of the rows that it covers: their number, then each column's count and sum
 * @param raisedCuts by bucket, where a compaction has given those rows later commits
 * @param staleSlots those that it no longer answers for, since an edit has changed their rows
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
    List<Layer> layers) {
  /**
   * See {@link RollupShape}.
   *
   * @param ownKey whether its files are placed by its first column, and not by the table's key
   */
  public record Shape(long grain, List<Integer> groupedBy, List<Integer> measures, boolean ownKey) {
    public Shape(long grain, List<Integer> groupedBy, List<Integer> measures) {
      this(grain, groupedBy, measures, false);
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

  /** It covers a bucket's entries through this commit, and no others. */
  public long cutOf(long bucket) {
    return raisedCuts.getOrDefault(bucket, cut);
  }

  public long coveredRows() {
    return totals.getFirst();
  }

  /** Whether its files have something of a column's values. */
  public boolean reads(int column) {
    return layers.stream()
        .flatMap(each -> Stream.concat(each.shape.groupedBy.stream(), each.shape.measures.stream()))
        .anyMatch(each -> Projection.sourceOf(each) == column);
  }

  public Stream<StoredSegment> files() {
    return layers.stream().flatMap(layer -> layer.files.stream());
  }

  public StoredRollup withLayers(List<Layer> others) {
    return new StoredRollup(
        span, cut, origin, builder, plan, totals, raisedCuts, staleSlots, others);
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
        layers);
  }

  public StoredRollup withCut(long bucket, long raised) {
    Map<Long, Long> cuts = new HashMap<>(raisedCuts);
    cuts.put(bucket, raised);
    return new StoredRollup(span, cut, origin, builder, plan, totals, cuts, staleSlots, layers);
  }
}
