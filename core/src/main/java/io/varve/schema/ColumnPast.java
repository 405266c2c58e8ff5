package io.varve.schema;

import io.varve.base.Since;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What has become of a column's name. A name and its generation stand for one column of a table for
 * good, though a name alone may pass to another.
 *
 * @param former the names that it has given up, oldest first
 * @param generation how often its present name has passed from one column to another
 * @param dropped whether only its id is left
 */
@Since(6)
public record ColumnPast(List<Name> former, int generation, boolean dropped) {
  public static final ColumnPast NONE = new ColumnPast(List.of(), 0, false);

  /**
   * A name, for as long as one column had it.
   *
   * @param until the commit that took it away, or {@link #HELD}
   */
  public record Name(String text, int generation, long until) {
    public static final long HELD = Long.MAX_VALUE;

    /** As a tenant's filter spells it. */
    public String numbered() {
      return text + "#" + generation;
    }

    /** Shared with no other column. */
    public String unique() {
      return generation == 0 ? text : numbered();
    }
  }

  @Nullable ColumnPast orNull() {
    return equals(NONE) ? null : this;
  }
}
