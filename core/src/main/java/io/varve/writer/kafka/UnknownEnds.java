package io.varve.writer.kafka;

import io.varve.base.Clock;
import io.varve.timeline.command.LogPosition;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A task's partitions whose leaders did not tell their ranges. Nothing is taken from them, and they
 * are asked again without holding up the others. A new leader may serve fetches long before it
 * tells, so only that question shows that a partition is back.
 */
final class UnknownEnds {
  private static final Duration ASK_EVERY = Duration.ofMillis(500);

  private final KafkaLink link;
  private final SortedMap<Integer, LogPosition> positions;
  private final long sinceNanos = Clock.SYSTEM.nanos();
  private final List<CompletableFuture<Boolean>> answers = new ArrayList<>();
  private final Pauses.Chore asking;

  UnknownEnds(KafkaLink link, SortedMap<Integer, LogPosition> positions) {
    this.link = link;
    this.positions = positions;
    asking = link.pauses().new Chore();
  }

  /** Asks if it is time to, and says whether some leader has told. */
  boolean anyIsBack() {
    if (positions.isEmpty()) {
      return false;
    }
    answers.removeIf(answer -> !answer.getNow(true));
    if (answers.stream().anyMatch(CompletableFuture::isDone)) {
      return true;
    }
    if (asking.claim(ASK_EVERY)) {
      answers.addAll(new TopicWatch(link).askForEnds(List.copyOf(positions.keySet())));
      link.refresh();
    }
    return false;
  }

  /** At most that wait, but none that delays the next question. */
  Duration patience(Duration wait) {
    return positions.isEmpty() || wait.compareTo(ASK_EVERY) < 0 ? wait : ASK_EVERY;
  }

  /** An election is waited out, unless a partition's start depends on when it ends. */
  @Nullable String why() {
    for (var each : positions.entrySet()) {
      if (each.getValue().offset() < 0
          || Clock.SYSTEM.nanos() - sinceNanos > KafkaLink.TIMEOUT.toNanos()) {
        return link.whyUnserved(each.getKey());
      }
    }
    return null;
  }
}
