package io.varve.writer.stream;

import io.varve.timeline.Arrival;
import io.varve.timeline.StreamView;
import io.varve.timeline.TableView;
import io.varve.writer.source.RecordSource.SourceRecord;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Where a topic ended when the requests of backfills arrived. Each replaces the rows of the earlier
 * records and keeps those of the <i>late</i> ones, so no commit may have both in its hours.
 */
record Watersheds(String topicId, List<Arrival> arrivals) {
  record Sides(List<SourceRecord> early, List<SourceRecord> late) {}

  static final Watersheds NONE = new Watersheds("", List.of());

  static Watersheds of(TableView table, @Nullable StreamView stream) {
    String topicId = stream == null ? null : stream.topicId();
    return topicId == null
        ? NONE
        : new Watersheds(
            topicId, table.arrivals().stream().filter(each -> each.divides(topicId)).toList());
  }

  /** Those whose hours have one of these buckets. */
  Watersheds over(long[] buckets) {
    return new Watersheds(
        topicId,
        arrivals.stream()
            .filter(each -> LongStream.of(buckets).anyMatch(each.interval()::contains))
            .toList());
  }

  /** Parts the records at the first watershed that runs between them. */
  @Nullable Sides part(List<SourceRecord> records) {
    for (Arrival arrival : arrivals) {
      var sides =
          records.stream().collect(Collectors.partitioningBy(each -> isLate(each, arrival)));
      if (sides.values().stream().noneMatch(List::isEmpty)) {
        return new Sides(sides.getOrDefault(false, List.of()), sides.getOrDefault(true, List.of()));
      }
    }
    return null;
  }

  /**
   * The ids of the arrivals before whose ends a transaction was open that has been committed since.
   *
   * @param committed by partition, where batches of committed transactions begin
   */
  List<Long> spoiledBy(Map<Integer, List<Long>> committed) {
    return arrivals.stream()
        .filter(each ->
            each.doubtsAbout(topicId).opened().entrySet().stream()
                .anyMatch(opened ->
                    !Collections.disjoint(
                        opened.getValue(), committed.getOrDefault(opened.getKey(), List.of()))))
        .map(Arrival::id)
        .toList();
  }

  /** The ids of the arrivals that a record came after. */
  List<Long> before(SourceRecord record) {
    return arrivals.stream().filter(each -> isLate(record, each)).map(Arrival::id).toList();
  }

  /** Whether a generation has rows that the row of this record must be kept apart from. */
  boolean separate(Generation generation, SourceRecord record) {
    return arrivals.stream()
        .anyMatch(each ->
            generation.hasRowsIn(each.interval())
                && generation.lateFor().contains(each.id()) != isLate(record, each));
  }

  private boolean isLate(SourceRecord record, Arrival arrival) {
    return record.offset() >= arrival.endOf(topicId, record.partition());
  }
}
