package io.varve.router.api;

import io.varve.cluster.metadata.MetaStatus;
import io.varve.cluster.streams.StreamProblems;
import io.varve.timeline.Archives;
import io.varve.timeline.Job;
import io.varve.timeline.Node;
import io.varve.timeline.TableView;
import io.varve.timeline.Timeline;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What an operator must know of the cluster, in the order in which to deal with it. */
final class Problems {
  private static final int MAX_NAMED = 5;

  private Problems() {}

  /** Null if all is well. */
  static @Nullable String of(MetaStatus meta, Timeline timeline) {
    List<String> problems = new ArrayList<>(Stream.ofNullable(meta.problem()).toList());
    // A router that has no timeline yet knows of no node.
    if (!timeline.equals(Timeline.EMPTY)) {
      missingRoles(timeline, problems);
    }
    if (!meta.lost().isEmpty()) {
      problems.add(
          "Dead, or cut off from metadata, object storage or Kafka: %s."
              .formatted(some(meta.lost().stream().map(Node::name).toList(), ", ")));
    }
    List<String> reports =
        timeline.nodes().stream()
            .filter(node -> meta.reportOf(node) != null)
            .map(node -> node.name() + ": " + meta.reportOf(node))
            .toList();
    if (!reports.isEmpty()) {
      problems.add(some(reports, " "));
    }
    List<String> streams = StreamProblems.of(timeline);
    if (!streams.isEmpty()) {
      problems.add(some(streams, " "));
    }
    List<String> stuck = timeline.tables().stream().flatMap(Problems::stuckDaysOf).toList();
    if (!stuck.isEmpty()) {
      problems.add(some(stuck, " "));
    }
    problems.addAll(ZoneProblems.of(meta.replicas(), timeline.placement()));
    return problems.isEmpty() ? null : String.join(" ", problems);
  }

  private static Stream<String> stuckDaysOf(TableView table) {
    List<String> days =
        Archives.stuckDaysOf(table).stream()
            .map(day ->
                LocalDate.ofInstant(Instant.ofEpochMilli(day.start()), ZoneOffset.UTC).toString())
            .toList();
    return days.isEmpty()
        ? Stream.empty()
        : Stream.of(
            "Table %s keeps the rows of %s past its retention, since a projection with a retention cannot be rolled up there. Correct the rows whose sum overflows or is NaN, or the key that has too many groups."
                .formatted(table.name(), some(days, ", ")));
  }

  private static void missingRoles(Timeline timeline, List<String> problems) {
    if (lacks(timeline, Node.STORE)) {
      problems.add("No store is running, so queries fail.");
    }
    if (lacks(timeline, Node.WRITER)) {
      problems.add("No writer is running, so appends fail and streams stand still.");
    }
    if (lacks(timeline, Node.WORKER) && !timeline.jobs().stream().allMatch(Job::finished)) {
      problems.add("No worker is running, so jobs wait.");
    }
  }

  private static boolean lacks(Timeline timeline, String role) {
    return timeline.nodes().stream().noneMatch(node -> node.role().equals(role));
  }

  private static String some(List<String> all, String separator) {
    String named = all.stream().limit(MAX_NAMED).collect(Collectors.joining(separator));
    return all.size() > MAX_NAMED
        ? "%s (and %d more)".formatted(named, all.size() - MAX_NAMED)
        : named;
  }
}
