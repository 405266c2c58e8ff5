package io.varve.writer.stream;

import io.varve.input.RecordReader;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The greatest event time that each partition has among some records. */
final class LatestEvents {
  private final Int2LongMap byPartition = new Int2LongOpenHashMap();

  void add(int partition, long millis) {
    if (millis > byPartition.getOrDefault(partition, RecordReader.NO_TIME)) {
      byPartition.put(partition, millis);
    }
  }

  void addAll(LatestEvents others) {
    others.byPartition.forEach(this::add);
  }

  /** As a commit has them. */
  @Nullable Map<Integer, Long> toMap() {
    return byPartition.isEmpty() ? null : new TreeMap<>(byPartition);
  }
}
