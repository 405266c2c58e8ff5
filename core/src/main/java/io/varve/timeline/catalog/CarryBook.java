package io.varve.timeline.catalog;

import io.varve.timeline.Carry;
import io.varve.timeline.Entry;
import io.varve.timeline.index.Index;
import io.varve.timeline.index.Order;
import java.util.List;
import java.util.stream.Stream;

/** What an attempt's {@link Carry} has staged, and the files that it keeps until its lock ends. */
record CarryBook(long lock, List<Change> changes) {
  static final Order<Long, CarryBook> ORDER = Order.byLong(CarryBook::lock);

  private static final Order<Long, Change> CHANGES = Order.byLong(each -> each.input().origin());

  /** Where an entry with repeats lies. */
  enum Place {
    OUTPUT,
    TABLE,
    SPARES
  }

  /** The output changes at once, so such a change has no winners. Others wait for the commit. */
  record Change(long bucket, Place place, Entry input, List<Entry> winners, List<Entry> spares) {

    /** Probes may still read the output as it was. */
    Stream<Entry> held() {
      return Stream.concat(
          place == Place.OUTPUT ? Stream.of(input) : winners.stream(), spares.stream());
    }
  }

  CarryBook {
    changes = Index.of(CHANGES, changes);
  }

  boolean changes(long origin) {
    return Index.of(CHANGES, changes).has(origin);
  }

  CarryBook with(Change change) {
    return new CarryBook(lock, Index.of(CHANGES, changes).with(change));
  }
}
