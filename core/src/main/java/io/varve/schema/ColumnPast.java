package io.varve.schema;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.varve.base.Since;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What has become of a column. A name and its generation stand for one column of a table for good,
 * though a name alone may pass to another.
 *
 * @param former the names that it has given up, oldest first
 * @param generation how often its present name has passed from one column to another
 * @param dropped whether only its id is left
 * @param olderRowsEnd if it was added to its table, a time beyond all the rows from before that
 * @param restated whether a row may hold another value in it than its event would give today
 * @param filterNames null unless those changed as its table took another's name
 */
@Since(6)
public record ColumnPast(
    List<Name> former,
    int generation,
    boolean dropped,
    @Nullable Long olderRowsEnd,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean restated,
    @Since(7) @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable FilterNames filterNames) {
  public static final ColumnPast NONE = new ColumnPast(List.of(), 0, false, null, false);

  public ColumnPast(
      List<Name> former,
      int generation,
      boolean dropped,
      @Nullable Long olderRowsEnd,
      boolean restated) {
    this(former, generation, dropped, olderRowsEnd, restated, null);
  }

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

  ColumnPast with(List<Name> otherFormer, int otherGeneration, boolean isDropped) {
    return new ColumnPast(
        otherFormer, otherGeneration, isDropped, olderRowsEnd, restated, filterNames);
  }

  ColumnPast with(FilterNames names) {
    return new ColumnPast(
        former,
        generation,
        dropped,
        olderRowsEnd,
        restated,
        names.equals(FilterNames.NONE) ? null : names);
  }

  public FilterNames inFilters() {
    return filterNames == null ? FilterNames.NONE : filterNames;
  }

  ColumnPast asRestated() {
    return new ColumnPast(former, generation, dropped, olderRowsEnd, true, filterNames);
  }

  /** Whether a row of that time may have been stored before the column was added. */
  public boolean mayBeLaterThan(long time) {
    return olderRowsEnd != null && time < olderRowsEnd;
  }

  @Nullable ColumnPast orNull() {
    return equals(NONE) ? null : this;
  }
}
