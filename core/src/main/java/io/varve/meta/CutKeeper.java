package io.varve.meta;

import io.varve.base.ErrorCode;
import io.varve.base.Loop;
import io.varve.base.VarveException;
import io.varve.cluster.api.Timeouts;
import io.varve.cluster.api.WriterApi;
import io.varve.cluster.metadata.CommandSink;
import io.varve.rpc.Empty;
import io.varve.rpc.Rpc;
import io.varve.timeline.Node;
import io.varve.timeline.TableView;
import io.varve.timeline.Task;
import io.varve.timeline.TaskCut;
import io.varve.timeline.catalog.CatalogImage;
import io.varve.timeline.command.Command.AdvanceCuts;
import io.varve.timeline.command.Command.CutReport;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;

/**
 * Gathers writers' reports on the leader, and logs all that has changed in one command. It keeps
 * nothing that a new leader would need. Any thread may call it.
 */
public final class CutKeeper {
  /** The least time between commands. Each is an epoch, of which every store makes an image. */
  static final Duration PERIOD = Duration.ofMillis(150);

  private static final Duration PING_WAIT = Duration.ofSeconds(1);

  /** What the leader knows of a writer. */
  public enum Contact {
    HEARD,
    /** It has missed one heartbeat. */
    LATE,
    SILENT,
    /** The leader has only just begun to listen. */
    UNKNOWN;

    /** A writer is silent in the last quarter of its lease, when it has missed two heartbeats. */
    public static Contact after(long silenceNanos, long leaseNanos) {
      if (silenceNanos > leaseNanos * 3 / 4) {
        return SILENT;
      }
      return silenceNanos > leaseNanos * 3 / 8 ? LATE : HEARD;
    }
  }

  private record Submitted(CompletableFuture<?> logged, long atNanos) {}

  private final Loop loop;
  private final Rpc rpc;
  private final CommandSink log;
  private final Map<Long, CutReport> reports = new TreeMap<>();
  private final Map<Long, Contact> contacts = new TreeMap<>();
  private final Queue<Submitted> unlogged = new ArrayDeque<>();
  private Map<Long, CompletableFuture<?>> pings = Map.of();
  private long loggedAtNanos;
  private boolean due;

  public CutKeeper(Loop loop, Rpc rpc, CommandSink log) {
    this.rpc = rpc;
    this.loop = loop;
    this.log = log;
    loggedAtNanos = loop.nanos() - PERIOD.toNanos();
  }

  public synchronized void report(CutReport report) {
    reports.merge(report.task(), report, (one, other) -> one.chunk() > other.chunk() ? one : other);
    logSoon();
  }

  /** Reports are answered only after this, so that tasks stop reading while the log is stuck. */
  public synchronized CompletableFuture<?> whenTheLogMoves() {
    unlogged.removeIf(each -> each.logged.isDone());
    Submitted oldest = unlogged.peek();
    return oldest != null && loop.nanos() - oldest.atNanos > Timeouts.STALE_AFTER.toNanos()
        ? oldest.logged
        : CompletableFuture.completedFuture(Empty.INSTANCE);
  }

  /**
   * Finds the tasks whose writers have fallen silent or come back. One without pending origins was
   * idle, so its silence keeps no row from queries.
   */
  public synchronized void watch(CatalogImage catalog, LongFunction<Contact> contactWithSession) {
    Map<Long, CompletableFuture<?>> earlier = pings;
    pings = new HashMap<>();
    for (TableView table : catalog.timeline().tables()) {
      for (Task task : table.tasks()) {
        TaskCut cut = table.cut(task.id());
        Contact contact = contactWithSession.apply(task.session());
        Node writer = contact == Contact.LATE ? catalog.timeline().node(task.session()) : null;
        if (writer != null && catalog.hasPendingOrigins(task.id()) && isGone(writer, earlier)) {
          contact = Contact.SILENT;
        }
        boolean changed =
            (cut != null && cut.silent())
                ? contact == Contact.HEARD
                : (contact == Contact.SILENT && catalog.hasPendingOrigins(task.id()));
        if (changed) {
          contacts.put(task.id(), contact);
          logSoon();
        } else {
          contacts.remove(task.id());
        }
      }
    }
  }

  /** A writer that is only slow still takes connections, so it keeps the rest of its time. */
  private boolean isGone(Node writer, Map<Long, CompletableFuture<?>> earlier) {
    CompletableFuture<?> ping =
        pings.computeIfAbsent(
            writer.session(),
            session -> Objects.requireNonNullElseGet(earlier.get(session), () -> ping(writer)));
    return ping.isCompletedExceptionally()
        && VarveException.of(ping.exceptionNow()).code() == ErrorCode.UNAVAILABLE;
  }

  private CompletableFuture<?> ping(Node writer) {
    return rpc.call(writer.rpc(), WriterApi.PING, Empty.INSTANCE, PING_WAIT);
  }

  private void logSoon() {
    if (!due) {
      due = true;
      long wait = Math.max(0, loggedAtNanos + PERIOD.toNanos() - loop.nanos());
      loop.schedule(Duration.ofNanos(wait), this::logChanges);
    }
  }

  private synchronized void logChanges() {
    due = false;
    if (!reports.isEmpty() || !contacts.isEmpty()) {
      loggedAtNanos = loop.nanos();
      var command =
          new AdvanceCuts(
              List.copyOf(reports.values()), tasksNow(Contact.SILENT), tasksNow(Contact.HEARD));
      reports.clear();
      contacts.clear();
      unlogged.add(new Submitted(log.submit(command), loggedAtNanos));
    }
  }

  private List<Long> tasksNow(Contact contact) {
    return contacts.keySet().stream().filter(task -> contacts.get(task) == contact).toList();
  }
}
