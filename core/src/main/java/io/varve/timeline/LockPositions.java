package io.varve.timeline;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** A table's source positions when a lock was granted. The producers are shared, not copied. */
record LockPositions(
    long lock, Map<String, Map<Integer, Long>> streams, List<TableBook.Producer> producers) {
  static final Order<Long, LockPositions> ORDER = Order.byLong(LockPositions::lock);

  static LockPositions of(long lock, TableView table, TableBook book) {
    Map<String, Map<Integer, Long>> streams = new TreeMap<>();
    table.streams().forEach(stream -> streams.put(stream.name(), book.offsets(stream)));
    return new LockPositions(lock, streams, book.producers());
  }

  Positions positions() {
    Map<String, Long> nextSeqs = new TreeMap<>();
    producers.forEach(producer -> nextSeqs.put(producer.id(), producer.nextSeq()));
    return new Positions(streams, nextSeqs);
  }
}
