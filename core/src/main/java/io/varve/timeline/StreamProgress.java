package io.varve.timeline;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What a stream has committed.
 *
 * @param committed for each partition, the next offset; negative while a reset is unresolved
 * @param rejected how many bad records it has skipped
 * @param rejectedFiles those that are still kept, oldest first
 * @param refills the replaces since, committed or not, that may add some of those
 * @param repeated how many of its rows lost to others in a unique table
 * @param formerSources those of the rejected records, oldest first
 * @param commit at which all this held, or 0 from release 0.4.0
 * @param heldFiles of rejected records that are not listed only because earlier rows are set aside
 * @param latestEvents the greatest event time of each partition that has had an event
 * @param epochs those of the committed positions, or none from release 0.6.0
 */
public record StreamProgress(
    Map<Integer, Long> committed,
    long rejected,
    long filtered,
    List<RejectFile> rejectedFiles,
    List<Refill> refills,
    long repeated,
    List<FormerSource> formerSources,
    long commit,
    List<RejectFile> heldFiles,
    Map<Integer, Long> latestEvents,
    Map<Integer, Integer> epochs) {
  public StreamProgress {
    formerSources = Objects.requireNonNullElse(formerSources, List.of());
    heldFiles = Objects.requireNonNullElse(heldFiles, List.of());
    latestEvents = Objects.requireNonNullElse(latestEvents, Map.of());
    epochs = Objects.requireNonNullElse(epochs, Map.of());
  }

  /** Whether some partition is to go on from an end of its log that no writer has found yet. */
  public boolean seeksStart() {
    return committed.values().stream().anyMatch(offset -> offset < 0);
  }

  /**
   * Leaves out the offsets of a unique table whose rows a query would lack.
   *
   * @param served the timeline that the query reads
   * @param table as it was after these offsets were given, or later
   */
  public StreamProgress servedBy(@Nullable Timeline served, TableView table, StreamView stream) {
    boolean current = served != null && served.commit() >= table.inbox().changedAt();
    if (current || table.inbox().sealed() == null || stream.topicId() == null) {
      return this;
    }
    Map<Integer, Long> sealed =
        Optional.ofNullable(served)
            .map(timeline -> timeline.table(table.name()))
            .filter(then -> then.id() == table.id())
            .map(then -> then.inbox().sealed())
            .map(topics -> topics.get(stream.topicId()))
            .orElse(Map.of());
    Map<Integer, Long> shown = new TreeMap<>(committed);
    shown.replaceAll((partition, offset) -> Math.min(offset, sealed.getOrDefault(partition, 0L)));
    return new StreamProgress(
        shown,
        rejected,
        filtered,
        rejectedFiles,
        refills,
        repeated,
        formerSources,
        commit,
        heldFiles,
        latestEvents,
        epochs);
  }
}
