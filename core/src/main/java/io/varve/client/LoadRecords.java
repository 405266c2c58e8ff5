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
import java.util.Optional;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Every attempt of the last days to load one path into a table of one name, by cluster. An attempt
 * names the path's bytes before anything is asked or sent for them, and no later one erases it. So
 * whatever became of it, and whichever table had the name, each run can ask its own table about all
 * the bytes that the path has held.
 */
final class LoadRecords implements AutoCloseable {
  /** A day less than the cluster remembers a producer. */
  private static final Duration REMEMBERED = Duration.ofDays(6);

  private static final Comparator<Title> LATEST_FIRST =
      Comparator.comparing(Title::began).reversed();

  /**
   * What a log's title says.
   *
   * @param width how many columns the table had, which releases up to 0.2.0 did not note
   * @param receipt tells it from an earlier attempt with the same bytes, which may have been on
   *     another table: it is a producer that only this attempt's table has
   */
  record Title(String producer, Instant began, @Nullable Integer width, @Nullable String receipt) {
    private static Title of(String line) {
      String[] words = line.split(" ", 4);
      return new Title(
          words[0],
          Instant.parse(words[1]),
          words.length > 2 ? Integer.valueOf(words[2]) : null,
          words.length > 3 ? words[3] : null);
    }

    private boolean expired() {
      return began.plus(REMEMBERED).isBefore(Instant.now());
    }
  }

  record Attempt(Title title, SentLog log) {
    private static @Nullable Attempt in(SentLog log) {
      String title = log.title();
      return title == null ? null : new Attempt(Title.of(title), log);
    }
  }

  /** Another cluster's attempt. Its log is not locked, since that load may be running. */
  private record Elsewhere(Title title, Path log) {}

  /** Whether the table has anything of an attempt that may have sent so many batches. */
  interface InTable {
    boolean test(Title attempt, int sent);
  }

  private final Path file;
  private final Path folder;
  private final String cluster;
  private final List<SentLog> logs = new ArrayList<>();

  /** Releases up to 0.2.0 kept one log for all clusters. */
  private final List<SentLog> shared = new ArrayList<>();

  LoadRecords(String cluster, String table, Path file, String label) {
    this.file = file;
    this.cluster = cluster;
    folder = Disk.stateFile("loads", table, file, label);
    Disk.change(folder, () -> Files.createDirectories(folder));
    do {
      logs.add(SentLog.open(nextPath()));
    } while (Files.exists(nextPath()));
    Path ofAllClusters = Disk.stateFile("load", table, file, label);
    if (Files.exists(ofAllClusters)) {
      shared.add(SentLog.open(ofAllClusters));
    }
  }

  private Path nextPath() {
    return folder.resolve(cluster + "." + logs.size());
  }

  private Stream<Attempt> attempts() {
    return Stream.concat(logs.stream(), shared.stream())
        .flatMap(log -> Stream.ofNullable(Attempt.in(log)));
  }

  /** The names of all the bytes that the path is known to have had. */
  Stream<String> producers() {
    return Stream.concat(attempts().map(Attempt::title), attemptsElsewhere().map(Elsewhere::title))
        .map(Title::producer);
  }

  private Stream<Elsewhere> attemptsElsewhere() {
    return Disk.list(folder).stream()
        .filter(log -> !log.getFileName().toString().startsWith(cluster))
        .flatMap(log -> SentLog.titleOf(log).map(it -> new Elsewhere(Title.of(it), log)).stream());
  }

  /** The latest attempt that passes a test. It throws if only time has made that fail. */
  @Nullable Attempt latest(InTable inTable) {
    List<Attempt> all =
        attempts().sorted(Comparator.comparing(Attempt::title, LATEST_FIRST)).toList();
    Optional<Attempt> found =
        all.stream()
            .filter(it -> inTable.test(it.title, it.log.batches()))
            .findFirst()
            .or(() -> inherit(inTable));
    Attempt judged =
        found.or(() -> all.stream().filter(it -> it.log.batches() > 0).findFirst()).orElse(null);
    if (judged != null && judged.title.expired()) {
      throw new VarveException(
          ErrorCode.CONFLICT,
          file
              + ": a load of it began at "
              + judged.title.began
              + ", too long ago to tell which rows the table has. To add all its rows, give --as with a new name");
    }
    return found.orElse(null);
  }

  /**
   * A restored copy of a cluster has its rows under a new id, and goes on from a copy of its log.
   */
  private Optional<Attempt> inherit(InTable inTable) {
    return attemptsElsewhere()
        .sorted(Comparator.comparing(Elsewhere::title, LATEST_FIRST))
        .filter(it -> inTable.test(it.title, SentLog.batchesOf(it.log)))
        .findFirst()
        .map(original -> {
          logs.add(SentLog.copy(original.log, nextPath()));
          return new Attempt(original.title, logs.getLast());
        });
  }

  Attempt begin(String producer, int width) {
    SentLog log = freeLog(producer);
    boolean repeats =
        Stream.concat(
                attempts().filter(it -> it.log != log).map(Attempt::title),
                attemptsElsewhere().map(Elsewhere::title))
            .anyMatch(it -> it.producer.equals(producer));
    String receipt = repeats ? "load-" + UUID.randomUUID() : null;
    Instant now = Instant.now();
    log.restart(producer + " " + now + " " + width + (repeats ? " " + receipt : ""));
    return new Attempt(new Title(producer, now, width, receipt), log);
  }

  /** One that says nothing which a new attempt with these bytes would not. */
  private SentLog freeLog(String producer) {
    for (SentLog log : logs) {
      Attempt held = Attempt.in(log);
      if (held == null
          || held.title.expired()
          || (log.batches() == 0 && held.title.producer.equals(producer))) {
        return log;
      }
    }
    logs.add(SentLog.open(nextPath()));
    return logs.getLast();
  }

  @Override
  public void close() {
    logs.forEach(SentLog::close);
    shared.forEach(SentLog::close);
  }
}
