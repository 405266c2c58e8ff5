package io.varve.cluster.streams;

import io.varve.timeline.Inbox;
import io.varve.timeline.KeptRejects;
import io.varve.timeline.StreamView;
import io.varve.timeline.TableView;
import io.varve.timeline.Task;
import io.varve.timeline.Timeline;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** What is wrong with streams, as the timeline shows it. */
public final class StreamProblems {
  private StreamProblems() {}

  /** A sentence or more for each stream that does not run, and then for each that has a warning. */
  public static List<String> of(Timeline timeline) {
    List<String> problems = new ArrayList<>();
    List<String> warnings = new ArrayList<>();
    for (TableView table : timeline.tables()) {
      if (table.inbox().problem() != null && table.streams().isEmpty()) {
        problems.add("Table " + table.name() + " has stalled: " + table.inbox().problem());
      }
      if (table.streams().isEmpty() && rowsAside(table) != null) {
        problems.add("Table " + table.name() + ": " + rowsAside(table));
      }
      for (StreamView stream : table.streams()) {
        String name = "Stream " + stream.name() + " of table " + table.name();
        String obstacle = obstacle(table, stream);
        String warning = warning(table, stream);
        if (obstacle != null) {
          problems.add(
              name
                  + (stream.state() == StreamView.State.FAILED ? " has failed: " : " has stalled: ")
                  + obstacle);
        } else if (warning != null) {
          warnings.add(name + ": " + warning);
        }
      }
    }
    problems.addAll(warnings);
    return problems;
  }

  /** The timeline does not show deleted streams, whose rejected records are kept all the same. */
  public static @Nullable String ofDeleted(List<KeptRejects> kept) {
    List<KeptRejects> left = kept.stream().filter(KeptRejects::deleted).toList();
    return left.isEmpty()
        ? null
        : "A deleted stream has left rejected records at %s%s. Discard them, or create it again and replay them."
            .formatted(
                listing(left.getFirst().table(), left.getFirst().stream()),
                left.size() == 1 ? "" : ", and so have %d more".formatted(left.size() - 1));
  }

  /** Why some or all of a stream is not being read. */
  public static @Nullable String obstacle(TableView table, StreamView stream) {
    if (stream.error() != null) {
      return stream.error();
    }
    if (stream.rejecting() == StreamView.Rejecting.FULL) {
      return "No more rejected records can be kept, so reading has stopped. Replay or discard those at %s, or raise maxRejectedBytes."
          .formatted(listing(table.name(), stream.name()));
    }
    String problems =
        table.tasksOf(stream.name()).stream()
            .map(task -> task.lacksWriter() ? "No writer is running." : task.error())
            .filter(Objects::nonNull)
            .distinct()
            .collect(Collectors.joining(" "));
    return problems.isEmpty() ? table.inbox().problem() : problems;
  }

  /** Why waiting will not get all of a stream's rows committed. */
  static @Nullable String whyStuck(TableView table, StreamView stream) {
    String obstacle = obstacle(table, stream);
    return obstacle != null ? obstacle : uncommittable(table, stream);
  }

  /** Why some rows of a stream that is being read cannot be committed. */
  private static @Nullable String uncommittable(TableView table, StreamView stream) {
    for (Task task : table.tasks()) {
      if (task.standsIn() && task.stream().equals(stream.name())) {
        return task.error();
      }
    }
    return rowsAside(table);
  }

  private static @Nullable String rowsAside(TableView table) {
    List<Inbox.Append> asides = table.inbox().asides();
    if (asides.isEmpty()) {
      return null;
    }
    for (Inbox.Append each : asides) {
      Inbox.Aside aside = Objects.requireNonNull(each.aside());
      if (aside.loss() != null) {
        return ("Rows of %s were set aside in object %s, which is missing or damaged. Put that back, or"
                + " reset every partition of the table's streams to its committed offset. Events from"
                + " there on that were deleted meanwhile then come back.")
            .formatted(Instant.ofEpochMilli(aside.bucket()), aside.object());
      }
    }
    Inbox.Aside first = Objects.requireNonNull(asides.getFirst().aside());
    return ("New rows of %s can't be checked for repeats, because object %s is missing or damaged."
            + " Put that back, or replace the bucket with \"caughtUp\": false. The committed"
            + " offsets wait for the rows that are set aside: %d so far.")
        .formatted(
            Instant.ofEpochMilli(first.bucket()),
            first.object(),
            asides.stream().mapToLong(Inbox.Append::rows).sum());
  }

  public static @Nullable String warning(TableView table, StreamView stream) {
    String debt = uncommittable(table, stream);
    if (debt != null) {
      return debt;
    }
    String which =
        switch (stream.rejecting()) {
          case MOST -> "Most of its latest records were rejected";
          case SOME -> "Some of its records were rejected";
          case FULL -> null;
          case null -> null;
        };
    return which == null
        ? null
        : "%s. See why at %s, then replay or discard them."
            .formatted(which, listing(table.name(), stream.name()));
  }

  private static String listing(String table, String stream) {
    return "/v1/tables/" + table + "/streams/" + stream + "/rejected";
  }
}
