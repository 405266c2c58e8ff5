package io.varve.store.layout;

import io.varve.base.Interval;
import io.varve.query.exec.CompiledSelect;
import io.varve.query.plan.Params;
import io.varve.store.image.BucketGroup;
import io.varve.store.image.TableImage;
import java.util.List;

/**
 * One query, as far as it bears on layouts.
 *
 * @param window its times, cut down to about those that the table has
 * @param unrolled the times that no stored rollup answered, which may reach beyond the window
 * @param alignment of the boundaries by which it groups, or 0 if it has none
 * @param slots those that this store was asked for
 */
public record LayoutQuery(
    CompiledSelect select,
    Params params,
    Interval window,
    List<Interval> unrolled,
    long alignment,
    long slots) {
  public static LayoutQuery of(
      CompiledSelect select,
      Params params,
      Interval times,
      List<Interval> unrolled,
      long slots,
      TableImage image) {
    List<BucketGroup> groups = image.groups().values();
    long first = groups.isEmpty() ? 0 : groups.getFirst().span().start();
    long last = groups.isEmpty() ? 0 : groups.getLast().span().end();
    Interval window =
        new Interval(Math.clamp(times.start(), first, last), Math.clamp(times.end(), first, last));
    return new LayoutQuery(
        select, params, window, unrolled, Grains.alignment(select.floors(), window), slots);
  }

  /** Whether a layout could have served it in some times. */
  boolean reads(Interval times) {
    return unrolled.stream().anyMatch(window.intersect(times)::overlaps);
  }
}
