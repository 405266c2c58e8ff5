package io.varve.client;

import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The attempts to load one path into one table of one cluster. That the table lacks an attempt does
 * not end it, since the table may stand in for a dropped one, or be in a copy of the cluster.
 */
final class LoadRecords implements AutoCloseable {
  /** A day less than the cluster remembers a producer. */
  private static final Duration REMEMBERED = Duration.ofDays(6);

  /**
   * Its log's title is the producer's name, the time and the width.
   *
   * @param width how many columns the table had, which releases up to 0.2.0 did not note
   */
  record Attempt(String producer, Instant began, @Nullable Integer width, SentLog log) {
    private static @Nullable Attempt in(SentLog log) {
      String title = log.title();
      if (title == null || log.batches() == 0) {
        return null;
      }
      String[] words = title.split(" ", 3);
      return new Attempt(
          words[0],
          Instant.parse(words[1]),
          words.length > 2 ? Integer.valueOf(words[2]) : null,
          log);
    }

    private boolean expired() {
      return began.plus(REMEMBERED).isBefore(Instant.now());
    }
  }

  private final Path file;
  private final Path base;
  private final List<SentLog> logs = new ArrayList<>();

  /** Releases up to 0.2.0 kept one log for all clusters. */
  private final List<SentLog> shared = new ArrayList<>();

  LoadRecords(String cluster, String table, Path file, String label) {
    this.file = file;
    base = Disk.stateFile("load", table, file, label, cluster);
    do {
      logs.add(SentLog.open(nextPath()));
    } while (Files.exists(nextPath()));
    Path ofAllClusters = Disk.stateFile("load", table, file, label);
    if (Files.exists(ofAllClusters)) {
      shared.add(SentLog.open(ofAllClusters));
    }
  }

  private Path nextPath() {
    return Path.of(base + "." + logs.size());
  }

  /** The latest attempt whose producer passes a test. It throws if only time has made that fail. */
  @Nullable Attempt latest(Predicate<String> inTable) {
    List<Attempt> all =
        Stream.concat(logs.stream(), shared.stream())
            .flatMap(log -> Stream.ofNullable(Attempt.in(log)))
            .sorted(Comparator.comparing(Attempt::began).reversed())
            .toList();
    Attempt found = all.stream().filter(it -> inTable.test(it.producer)).findFirst().orElse(null);
    Attempt judged = found != null || all.isEmpty() ? found : all.getFirst();
    if (judged != null && judged.expired()) {
      throw new VarveException(
          ErrorCode.CONFLICT,
          file
              + ": a load of it began at "
              + judged.began
              + ", too long ago to tell which rows the table has. To add all its rows, give --as with a new name");
    }
    return found;
  }

  Attempt begin(String producer, int width) {
    SentLog log = logs.stream().filter(each -> isFree(each, producer)).findFirst().orElse(null);
    if (log == null) {
      log = SentLog.open(nextPath());
      logs.add(log);
    }
    Instant now = Instant.now();
    log.restart(producer + " " + now + " " + width);
    return new Attempt(producer, now, width, log);
  }

  private static boolean isFree(SentLog log, String producer) {
    Attempt held = Attempt.in(log);
    return held == null || held.expired() || held.producer.equals(producer);
  }

  @Override
  public void close() {
    logs.forEach(SentLog::close);
    shared.forEach(SentLog::close);
  }
}
