package io.varve.timeline.catalog;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.varve.base.Since;
import io.varve.timeline.Arrival;
import io.varve.timeline.KeptOffsets;
import io.varve.timeline.Positions;
import io.varve.timeline.StreamView;
import io.varve.timeline.TableView;
import io.varve.timeline.index.Order;
import java.util.AbstractList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A table's source positions when a lock was granted. The producers are shared, not copied.
 *
 * @param retainedFrom for each table that its job reads, the end of what retention had dropped
 */
record LockPositions(
    long lock,
    Map<String, Map<Integer, Long>> streams,
    List<TableBook.Producer> producers,
    @Since(5) @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Map<String, Long> retainedFrom,
    @Since(7) @JsonInclude(JsonInclude.Include.NON_NULL)
        @Nullable Map<String, Map<Integer, List<KeptOffsets.Span>>> except) {
  static final Order<Long, LockPositions> ORDER = Order.byLong(LockPositions::lock);

  static LockPositions of(Rules rules, long lock, TableView table, TableBook book) {
    if (rules.since(Rules.V3)) {
      return new LockPositions(lock, StreamPositions.of(table, book), book.producers(), null, null);
    }
    Map<String, Map<Integer, Long>> streams = new TreeMap<>();
    table.streams().forEach(stream -> streams.put(stream.name(), book.offsets(stream)));
    return new LockPositions(lock, streams, book.producers(), null, null);
  }

  /** The same positions, which a snapshot writes without the producers' hashes. */
  LockPositions lean() {
    return new LockPositions(lock, streams, new Lean(producers), retainedFrom, except);
  }

  LockPositions reading(@Nullable Map<String, Long> retained) {
    return new LockPositions(lock, streams, producers, retained, except);
  }

  LockPositions withProducersOf(LockPositions earlier) {
    return new LockPositions(lock, streams, earlier.producers, retainedFrom, except);
  }

  /** Leaves out what streams have read that is late for an arrival. */
  LockPositions endingAt(Arrival arrival, TableView table) {
    Map<String, Map<Integer, Long>> earlier = new TreeMap<>(streams);
    Map<String, Map<Integer, List<KeptOffsets.Span>>> kept = new TreeMap<>();
    for (StreamView stream : table.streams()) {
      String topicId = stream.topicId();
      if (topicId != null && arrival.divides(topicId) && streams.containsKey(stream.name())) {
        Map<Integer, Long> offsets = new TreeMap<>(streams.get(stream.name()));
        offsets.replaceAll((partition, at) -> Math.min(at, arrival.endOf(topicId, partition)));
        earlier.put(stream.name(), offsets);
        kept.put(stream.name(), arrival.keptOf(topicId).spans());
      }
    }
    kept.values().removeIf(Map::isEmpty);
    return new LockPositions(lock, earlier, producers, retainedFrom, kept.isEmpty() ? null : kept);
  }

  LockPositions filedUnder(long commit) {
    return new LockPositions(commit, streams, producers, retainedFrom, except);
  }

  LockPositions withoutStreams() {
    return new LockPositions(lock, Map.of(), producers, retainedFrom, null);
  }

  long size() {
    return producers.size()
        + streams.values().stream().mapToLong(Map::size).sum()
        + (except == null
            ? 0
            : except.values().stream().mapToLong(each -> new KeptOffsets(each).count()).sum());
  }

  Positions positions() {
    Map<String, Long> nextSeqs = new TreeMap<>();
    producers.forEach(producer -> nextSeqs.put(producer.id(), producer.nextSeq()));
    return new Positions(streams, nextSeqs, except);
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
