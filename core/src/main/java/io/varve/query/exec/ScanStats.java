package io.varve.query.exec;

import io.netty.buffer.ByteBuf;
import io.varve.rpc.Wire;
import io.varve.schema.Column;
import io.varve.schema.Projection;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * What a scan read, along with the scans merged into it. Rows are those looked at after pruning.
 *
 * @param blocks how many row batches it was given, such as those of fresh rows
 * @param fetched how many files it had to wait for object storage for
 */
public record ScanStats(
    long segments, long blocks, long rawRows, List<ProjectionUse> projections, long fetched) {
  public static final ScanStats NONE = new ScanStats(0, 0, 0, List.of());

  /**
   * The rows read from projections of one shape. {@code columns} are the table's, time included.
   */
  public record ProjectionUse(long grainMillis, List<Integer> columns, long rows) {
    /** For people, as in {@code PT1H by [country, device]}. */
    public String describe(List<Column> table) {
      return Duration.ofMillis(grainMillis)
          + " by "
          + columns.stream()
              .filter(c -> c != 0)
              .map(c ->
                  (Projection.isSample(c) ? "a sketch of " : "")
                      + table.get(Projection.sourceOf(c)).name())
              .toList();
    }

    private boolean sameShape(ProjectionUse other) {
      return grainMillis == other.grainMillis && columns.equals(other.columns);
    }
  }

  public ScanStats(long segments, long blocks, long rawRows, List<ProjectionUse> projections) {
    this(segments, blocks, rawRows, projections, 0);
  }

  public ScanStats withFetched(long files) {
    return new ScanStats(segments, blocks, rawRows, projections, files);
  }

  public long projectionRows() {
    long rows = 0;
    for (ProjectionUse use : projections) {
      rows += use.rows;
    }
    return rows;
  }

  public ScanStats plus(ScanStats other) {
    List<ProjectionUse> all = new ArrayList<>(projections);
    for (ProjectionUse use : other.projections) {
      int at = 0;
      while (at < all.size() && !all.get(at).sameShape(use)) {
        at++;
      }
      long rows = use.rows + (at < all.size() ? all.remove(at).rows : 0);
      all.add(at, new ProjectionUse(use.grainMillis, use.columns, rows));
    }
    return new ScanStats(
        segments + other.segments,
        blocks + other.blocks,
        rawRows + other.rawRows,
        all,
        fetched + other.fetched);
  }

  public void write(ByteBuf out) {
    Wire.writeVarLong(out, segments);
    Wire.writeVarLong(out, blocks);
    Wire.writeVarLong(out, rawRows);
    Wire.writeVarLong(out, fetched);
    Wire.writeVarInt(out, projections.size());
    for (ProjectionUse use : projections) {
      Wire.writeVarLong(out, use.grainMillis);
      Wire.writeVarLong(out, use.rows);
      Wire.writeVarInt(out, use.columns.size());
      use.columns.forEach(column -> Wire.writeVarInt(out, column));
    }
  }

  public static ScanStats read(ByteBuf in) {
    long segments = Wire.readVarLong(in);
    long blocks = Wire.readVarLong(in);
    long rawRows = Wire.readVarLong(in);
    long fetched = Wire.readVarLong(in);
    List<ProjectionUse> projections = new ArrayList<>();
    for (int left = Wire.readCount(in); left > 0; left--) {
      long grainMillis = Wire.readVarLong(in);
      long rows = Wire.readVarLong(in);
      Integer[] columns = new Integer[Wire.readCount(in)];
      Arrays.setAll(columns, _ -> Wire.readVarInt(in));
      projections.add(new ProjectionUse(grainMillis, List.of(columns), rows));
    }
    return new ScanStats(segments, blocks, rawRows, projections, fetched);
  }
}
