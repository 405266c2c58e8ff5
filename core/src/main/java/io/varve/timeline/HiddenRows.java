package io.varve.timeline;

import io.varve.base.Since;
import java.util.List;

/**
 * What a correction or retention has taken out of a table, and its undo would bring back.
 *
 * @param commit that of the change
 */
@Since(7)
public record HiddenRows(long commit, List<Bucket> buckets) {
  public static final HiddenRows NONE = new HiddenRows(0, List.of());

  /** Asks for those of a table's next such change after a commit. */
  @Since(7)
  public record After(String table, long commit) {}
}
