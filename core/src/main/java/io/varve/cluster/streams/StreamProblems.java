package io.varve.cluster.streams;

import io.varve.timeline.Inbox;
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

  /** A sentence or more for each stream that does not run, or that rejects most of its records. */
  public static List<String> of(Timeline timeline) {
    List<String> problems = new ArrayList<>();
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
          problems.add(name + ": " + warning);
        }
      }
    }
    return problems;
  }

  /** Why some or all of a stream is not being read. */
  public static @Nullable String obstacle(TableView table, StreamView stream) {
    if (stream.error() != null) {
      return stream.error();
    }
    if (stream.rejecting() == StreamView.Rejecting.FULL) {
      return "No more rejected records can be kept, so reading has stopped. Replay or discard those at %s, or raise maxRejectedBytes."
          .formatted(listing(table, stream));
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
    return stream.rejecting() == StreamView.Rejecting.MOST
        ? "Most of its latest records were rejected. See why at %s, then replay or discard them."
            .formatted(listing(table, stream))
        : null;
  }

  private static String listing(TableView table, StreamView stream) {
    return "/v1/tables/" + table.name() + "/streams/" + stream.name() + "/rejected";
  }
}
