package io.varve.writer.stream;

import io.varve.timeline.Arrival;
import io.varve.timeline.KeptOffsets;
import io.varve.timeline.StreamView;
import io.varve.timeline.TableView;
import io.varve.writer.source.RecordSource.SourceRecord;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Where a topic ended when the requests of backfills arrived. Each replaces the rows of the earlier
 * records and keeps those of the <i>late</i> ones, so no segment may have both in its hours.
 */
record Watersheds(String topicId, List<Arrival> arrivals) {
  /** In each partition, the first records come before the rest. */
  record Parts(List<SourceRecord> first, List<SourceRecord> rest) {}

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

  List<Long> ids() {
    return arrivals.stream().map(Arrival::id).toList();
  }

  /** Takes the first records that lie on one side of the first watershed that runs between them. */
  @Nullable Parts part(List<SourceRecord> records) {
    for (Arrival arrival : arrivals) {
      Map<Integer, Boolean> beginsLate = new HashMap<>();
      records.forEach(each -> beginsLate.putIfAbsent(each.partition(), isLate(each, arrival)));
      boolean late = !beginsLate.containsValue(false);
      Parts parts = new Parts(new ArrayList<>(), new ArrayList<>());
      Set<Integer> crossed = new HashSet<>();
      for (SourceRecord record : records) {
        if (isLate(record, arrival) != late) {
          crossed.add(record.partition());
        }
        (crossed.contains(record.partition()) ? parts.rest() : parts.first()).add(record);
      }
      if (!crossed.isEmpty()) {
        return parts;
      }
    }
    return null;
  }

  /** Whether some of the records lie where early and late ones may take turns. */
  boolean weaveThrough(List<SourceRecord> records) {
    return arrivals.stream()
        .filter(each -> !each.keptOf(topicId).equals(KeptOffsets.NONE))
        .anyMatch(each ->
            records.stream()
                .anyMatch(record -> record.offset() < each.endOf(topicId, record.partition())));
  }

  /** The records, by the ids of the arrivals that they are early for. */
  Map<List<Long>, List<SourceRecord>> bySide(List<SourceRecord> records) {
    return records.stream()
        .collect(
            Collectors.groupingBy(
                record ->
                    arrivals.stream()
                        .filter(each -> !isLate(record, each))
                        .map(Arrival::id)
                        .toList(),
                LinkedHashMap::new,
                Collectors.toList()));
  }

  /** The ids of the arrivals that a record came after. */
  List<Long> before(SourceRecord record) {
    return arrivals.stream().filter(each -> isLate(record, each)).map(Arrival::id).toList();
  }

  /** Whether a generation has rows on another side than that of being late for just these. */
  boolean separate(Generation generation, List<Long> lateFor) {
    return arrivals.stream()
        .anyMatch(each ->
            generation.hasRowsIn(each.interval())
                && generation.lateFor().contains(each.id()) != lateFor.contains(each.id()));
  }

  private boolean isLate(SourceRecord record, Arrival arrival) {
    return arrival.hasLate(topicId, record.partition(), record.offset(), record.offset() + 1);
  }
}
