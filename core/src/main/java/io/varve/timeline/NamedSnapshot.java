package io.varve.timeline;

import io.varve.timeline.index.Order;
import java.util.List;

/**
 * A name for the committed rows of all tables at one commit.
 *
 * @param millis the metadata leader's calendar time then
 */
public record NamedSnapshot(String name, long commit, long millis) {
  public static final Order<String, NamedSnapshot> ORDER = Order.by(NamedSnapshot::name);

  /** All that there are, sorted by name. */
  public record All(List<NamedSnapshot> snapshots) {}
}
