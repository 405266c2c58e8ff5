package io.varve.timeline;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.varve.base.ErrorCode;
import io.varve.base.Interval;
import io.varve.base.Since;
import io.varve.base.VarveException;
import io.varve.timeline.index.Order;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A name for the committed rows of tables at one commit.
 *
 * @param millis the metadata leader's calendar time then
 * @param tables sorted, or null for all
 * @param interval the times that it keeps, or null for all
 * @param origins by table, for those that had a stream or had lost rows to retention
 */
public record NamedSnapshot(
    String name,
    long commit,
    long millis,
    @Nullable List<String> tables,
    @Since(6) @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Interval interval,
    @Since(6) @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Completeness complete,
    @Since(6) @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Map<String, Origins> origins) {
  public static final Order<String, NamedSnapshot> ORDER = Order.by(NamedSnapshot::name);

  /** Joins a table's name to that of a snapshot. Neither can hold it. */
  public static final String AT = "@";

  public NamedSnapshot(String name, long commit, long millis, @Nullable List<String> tables) {
    this(name, commit, millis, tables, null, null, null);
  }

  /**
   * Where a table's rows in a snapshot begin and end.
   *
   * @param offsets for each stream and partition, the next offset
   * @param retainedFrom the end of what retention had dropped, or null
   */
  @Since(6)
  public record Origins(Map<String, Map<Integer, Long>> offsets, @Nullable Long retainedFrom) {}

  /** All that there are, sorted by name. */
  public record All(List<NamedSnapshot> snapshots) {
    /** The snapshot of that name, or {@code NOT_FOUND}. */
    public NamedSnapshot require(String name) {
      return snapshots.stream()
          .filter(each -> each.name.equals(name))
          .findFirst()
          .orElseThrow(
              () -> new VarveException(ErrorCode.NOT_FOUND, "There is no snapshot named " + name));
    }
  }

  public Map<String, Origins> originsByTable() {
    return Objects.requireNonNullElse(origins, Map.of());
  }

  /** Refuses a scan that would take the times which it has not kept for times without rows. */
  public void requireCovers(TableView whole, String table, Interval read) {
    if (interval != null
        && !whole.schema().keyed()
        && read.start() < read.end()
        && !interval.encloses(read)) {
      throw VarveException.badInput(
          "Snapshot %s keeps only %s, and the query reaches outside that. Filter each use of its table %s by __time, in a subquery if it is joined."
              .formatted(name, interval, table));
    }
  }
}
