package io.varve.client;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.DSYNC;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;

import io.varve.base.ErrorCode;
import io.varve.base.Interval;
import io.varve.base.VarveException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A replace's lock, as a file carries it from an export to its backfill. */
public record Lock(long id, String table, Interval interval) {
  static final String NOT_CAUGHT_UP = "\"caughtUp\": false";
  private static final String REOPEN = "\"reopen\": true";
  private static final Duration RENEW_EVERY = Duration.ofMinutes(1);

  /** For an export, which takes its rows from the lock. */
  static Lock take(Api api, String table, Interval interval, Duration lease, boolean reopen) {
    return take(
        table,
        interval,
        lease,
        false,
        reopen,
        (path, request) -> api.patiently(() -> api.send("POST", path, request)).json());
  }

  /**
   * For files that exist already, so the lock hides no row that has come since the first try. With
   * {@code caughtUp}, the table's streams first commit all that Kafka holds.
   */
  static Lock takeForFiles(
      FirstTry first,
      String table,
      Interval interval,
      Duration lease,
      boolean caughtUp,
      boolean reopen) {
    return take(
        table,
        interval,
        lease,
        caughtUp,
        reopen,
        (path, request) -> first.send(path, request, "backfillId"));
  }

  private static Lock take(
      String table,
      Interval interval,
      Duration lease,
      boolean caughtUp,
      boolean reopen,
      BiFunction<String, Map<String, ?>, Json> send) {
    Map<String, Object> request = new TreeMap<>();
    if (reopen) {
      request.put("reopen", true);
    }
    request.put("caughtUp", caughtUp);
    request.put("interval", interval.toString());
    request.put("leaseSeconds", lease.toSeconds());
    try {
      return new Lock(
          send.apply(Api.tablePath(table) + "/replaces", request).get("id").number(),
          table,
          interval);
    } catch (VarveException refusal) {
      if (refusal.getMessage().contains(REOPEN)) {
        throw new VarveException(refusal.code(), refusal.getMessage().replace(REOPEN, "--reopen"));
      }
      if (refusal.getMessage().contains(NOT_CAUGHT_UP)) {
        throw new VarveException(
            refusal.code(), refusal.getMessage().replace(NOT_CAUGHT_UP, "--ignore-streams"));
      }
      throw refusal.code() == ErrorCode.CONFLICT
              && refusal.getMessage().matches("Replace \\d+ holds .*")
          ? new VarveException(
              ErrorCode.CONFLICT,
              refusal.getMessage() + ". Wait for it, or end it with: varve unlock ID")
          : refusal;
    }
  }

  /** A lock file's contents. */
  private record Saved(Lock lock, boolean unfinished) {}

  static Lock read(Path file) {
    return load(file).lock();
  }

  static boolean isOfUnfinishedExport(Path file) {
    return load(file).unfinished();
  }

  /** Until its export has finished, any file beside a lock holds the rows of an earlier time. */
  static Lock readOfFinishedExport(Path file) {
    Saved saved = load(file);
    if (saved.unfinished()) {
      throw new VarveException(
          ErrorCode.CONFLICT,
          "The export that wrote "
              + file
              + " did not finish, so your files may lack rows. Run it again");
    }
    return saved.lock();
  }

  private static Saved load(Path file) {
    Saved saved = parse(file);
    if (saved == null) {
      throw VarveException.badInput(file + " is not the .lock file of an export");
    }
    return saved;
  }

  private static @Nullable Saved parse(Path file) {
    byte[] bytes =
        Disk.at(
            file,
            () -> {
              try (InputStream in = Files.newInputStream(file)) {
                return in.readNBytes(1 << 10);
              }
            });
    try {
      Json lock = Json.parse(bytes);
      return new Saved(
          new Lock(
              lock.get("id").number(),
              lock.get("table").text(),
              new Interval(lock.get("start").number(), lock.get("end").number())),
          "true".equals(lock.get("unfinished").textOrNull()));
    } catch (VarveException | NumberFormatException _) {
      return null;
    }
  }

  /** The lock in the file, if it is still held on just these rows. */
  static @Nullable Lock resume(Api api, Path file, String table, Interval interval) {
    Lock lock = Files.exists(file) ? read(file) : null;
    return lock != null
            && lock.table.equals(table)
            && lock.interval.equals(interval)
            && lock.isHeld(api)
        ? lock
        : null;
  }

  /** The lock in the file, on any rows. A file of that name may also be {@code flock}'s. */
  static @Nullable Lock stillHeld(Api api, Path file) {
    Saved saved = Files.isRegularFile(file) ? parse(file) : null;
    try {
      return saved != null && saved.lock.isHeld(api) ? saved.lock : null;
    } catch (VarveException failure) {
      return switch (failure.code()) {
        case NOT_FOUND -> null;
        case FORBIDDEN ->
            throw new VarveException(
                ErrorCode.FORBIDDEN,
                "This token cannot see whether the lock in "
                    + file
                    + " has ended. If it has, delete that file",
                failure);
        default -> throw failure;
      };
    }
  }

  public static void release(Api api, long id) {
    api.patiently(() -> api.send("DELETE", "/v1/replaces/" + id, null));
  }

  void write(Path file, boolean unfinished) {
    byte[] json =
        Json.write(
            Map.of(
                "id",
                id,
                "table",
                table,
                "start",
                interval.start(),
                "end",
                interval.end(),
                "unfinished",
                unfinished));
    Path draft = Path.of(file + ".part");
    Disk.change(
        file,
        () ->
            Files.move(
                Files.write(draft, json, CREATE, TRUNCATE_EXISTING, DSYNC), file, ATOMIC_MOVE));
  }

  /** The number alone could be another cluster's lock, on other rows. */
  boolean isHeld(Api api) {
    Interval moment = new Interval(interval.start(), interval.start() + 1);
    return api
        .get(Api.tablePath(table) + "/timeline?interval=" + moment)
        .get("locks")
        .list()
        .stream()
        .anyMatch(held ->
            held.get("id").number() == id
                && held.get("interval").text().equals(interval.toString()));
  }

  /** Keeps its lease from running out during work that sends no request. */
  <T> T renewing(Api api, Supplier<T> work) {
    try (var timer = Executors.newSingleThreadScheduledExecutor(Thread.ofVirtual().factory())) {
      long every = RENEW_EVERY.toMillis();
      var _ = timer.scheduleWithFixedDelay(() -> end(api), every, every, TimeUnit.MILLISECONDS);
      return work.get();
    }
  }

  /** How it ended, in the cluster's words, if it is no longer held. */
  String end(Api api) {
    try {
      api.patiently(() -> api.send("POST", path("renew"), Map.of()));
      return "Replace " + id + " of this cluster locks other rows";
    } catch (VarveException refusal) {
      return refusal.getMessage();
    }
  }

  static boolean isCommit(String end) {
    return end.endsWith("is already committed");
  }

  static boolean isGivenUp(String end) {
    return end.endsWith("it was given up");
  }

  String path(String step) {
    return "/v1/replaces/" + id + "/" + step;
  }

  /** The query context that reads exactly the rows which the replace will hide. */
  Map<String, Object> context() {
    return Map.of("replace", id);
  }
}
