package io.varve.timeline.catalog;

import io.varve.timeline.Positions;
import io.varve.timeline.TableView;
import io.varve.timeline.index.Order;
import java.util.AbstractList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** A table's source positions when a lock was granted. The producers are shared, not copied. */
record LockPositions(
    long lock, Map<String, Map<Integer, Long>> streams, List<TableBook.Producer> producers) {
  static final Order<Long, LockPositions> ORDER = Order.byLong(LockPositions::lock);

  static LockPositions of(Rules rules, long lock, TableView table, TableBook book) {
    if (rules.since(Rules.V3)) {
      return new LockPositions(lock, StreamPositions.of(table, book), book.producers());
    }
    Map<String, Map<Integer, Long>> streams = new TreeMap<>();
    table.streams().forEach(stream -> streams.put(stream.name(), book.offsets(stream)));
    return new LockPositions(lock, streams, book.producers());
  }

  /** The same positions, which a snapshot writes without the producers' hashes. */
  LockPositions lean() {
    return new LockPositions(lock, streams, new Lean(producers));
  }

  long size() {
    return producers.size() + streams.values().stream().mapToLong(Map::size).sum();
  }

  Positions positions() {
    Map<String, Long> nextSeqs = new TreeMap<>();
    producers.forEach(producer -> nextSeqs.put(producer.id(), producer.nextSeq()));
    return new Positions(streams, nextSeqs);
  }

  private static final class Lean extends AbstractList<TableBook.Producer> {
    private final List<TableBook.Producer> producers;

    Lean(List<TableBook.Producer> producers) {
      this.producers = producers;
    }

    @Override
    public TableBook.Producer get(int index) {
      return producers.get(index).withoutHashes();
    }

    @Override
    public int size() {
      return producers.size();
    }
  }
}
