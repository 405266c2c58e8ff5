package io.varve.audit;

import io.varve.audit.Node.Reply;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;

/** The record of a run: what clients sent, what they got back, and when. Times are in epoch ms. */
final class History {
  final Queue<Mark> marks = new ConcurrentLinkedQueue<>();
  final Queue<Answer> answers = new ConcurrentLinkedQueue<>();
  final Queue<Write> writes = new ConcurrentLinkedQueue<>();
  final Queue<Replace> replaces = new ConcurrentLinkedQueue<>();

  /** For each lock from outside, how many rows of each lane a query under it must read. */
  final Map<Long, long[]> lockedRows = new ConcurrentHashMap<>();

  final Queue<Observation> observations = new ConcurrentLinkedQueue<>();

  /** The faults, which the records of all of a run's tables share. */
  final Queue<Span> spans;

  History(Queue<Span> spans) {
    this.spans = spans;
  }

  /** How far a lane had got by a time, or for the last two, by a commit. */
  enum Progress {
    SENT,
    IN_KAFKA,
    READ,
    ACKNOWLEDGED,
    AT_LEAST,
    AT_MOST
  }

  /** {@code router} is empty unless the mark binds only that router's answers. */
  record Mark(Progress progress, int lane, long at, long rows, String router) {
    Mark(Progress progress, int lane, long at, long rows) {
      this(progress, lane, at, rows, "");
    }
  }

  enum Mode {
    LIVE,
    /** With {@code live: false}. */
    COMMITTED,
    /** What a running replace will hide, or a named snapshot. Its commit is theirs. */
    LOCKED,
    /** One of many heavy queries, which may be refused. Otherwise as {@link #LIVE}. */
    FLOOD,
    /** After the load has stopped and everything has been acknowledged. */
    FINAL;

    boolean isLive() {
      return this == LIVE || this == FLOOD;
    }
  }

  /**
   * @param process which run of the router answered, or -1 if it was restarted meanwhile
   * @param ownWrite the commit of a write that this answer must show, or 0
   */
  record Call(String router, int process, long sent, long received, long ownWrite) {}

  record Row(long bucket, int value, long count, long spend, long gen, long repeats) {}

  /** A query and its result. The status is 0 if there was no response. */
  record Answer(
      String table,
      Question question,
      Mode mode,
      Call call,
      int status,
      String error,
      long commit,
      boolean stale,
      boolean partial,
      long ageMillis,
      List<Row> rows) {
    static final long UNKNOWN_AGE = -1;

    Report.Query outline() {
      return new Report.Query(call.sent, call.received, status != 200, stale, partial);
    }

    @Override
    public String toString() {
      return "%s status=%d commit=%d age=%d%s%s %s %s %s %s"
          .formatted(
              call,
              status,
              commit,
              ageMillis,
              stale ? " stale" : "",
              partial ? " partial" : "",
              mode,
              table,
              question,
              error);
    }
  }

  /** One attempt at a write. Outcomes are a status, and then "duplicate" if it was one. */
  record Write(String what, long sent, long received, String outcome, List<String> allowed) {}

  /**
   * A replace that succeeded.
   *
   * @param gen what it set in the rows before {@code positions}, or 0 if it changed nothing
   * @param cut its lock's commit, or that of its request if rows came in between
   * @param undoneAt the commit that took it back, or {@code Long.MAX_VALUE}
   */
  record Replace(
      int gen,
      long from,
      long to,
      long asked,
      long cut,
      long lockCommit,
      long[] positions,
      long commit,
      long undoneAt) {
    Replace(
        int gen,
        long from,
        long to,
        long asked,
        long cut,
        long lockCommit,
        long[] positions,
        long commit) {
      this(gen, from, to, asked, cut, lockCommit, positions, commit, Long.MAX_VALUE);
    }

    boolean holdsAt(long laterCommit) {
      return commit <= laterCommit && laterCommit < undoneAt;
    }

    @Override
    public String toString() {
      return "Replace gen=%d from=%d to=%d asked=%d lockCommit=%d commit=%d undoneAt=%d positions=%s"
          .formatted(
              gen, from, to, asked, lockCommit, commit, undoneAt, Arrays.toString(positions));
    }
  }

  enum Trouble {
    /** The first seconds of load. It excuses nothing. */
    COLD_START,
    /** From a fault in one store, router, worker or replica until the cluster has recovered. */
    ONE_NODE,
    /** The same, for a writer. */
    ONE_WRITER,
    /** The same, for a partition, or faults in several roles at once. */
    CUT,
    /** The same, for a loss of quorum. */
    MAJORITY,
    /** While there certainly is no quorum. */
    NO_QUORUM,
    /** While the router of that name is dead, paused or not yet ready. */
    ROUTER_OUT,
    STORE_PAUSED,
    /** From unreachable object storage until the cluster has recovered. */
    STORAGE,
    /** The same, for storage that is only slow. Answers may be stale, but not 5 s behind. */
    SLOW_STORAGE,
    /** The same, for a flood of queries. */
    OVERLOAD,
    /** The same, for a router that can reach no replica, and must answer all the same. */
    ROUTER_CUT,
    /** The calm just before a roll, which sets its standard. */
    BEFORE_ROLL,
    /** While every node is restarted with another release. It excuses nothing. */
    ROLL
  }

  record Span(Trouble trouble, String name, long from, long to) {
    boolean overlaps(long start, long end) {
      return start <= to && end >= from;
    }
  }

  /** Something that was simply true or false, such as a command's success. */
  record Observation(Promise promise, boolean held, String what) {}

  void mark(Progress progress, int lane, long at, long rows) {
    marks.add(new Mark(progress, lane, at, rows));
  }

  /** Notes a partition's offsets as a router gave them. Only that router vouches for live rows. */
  void markOffsets(String router, int lane, long at, long read, long committed) {
    mark(Progress.READ, lane, at, read);
    mark(Progress.ACKNOWLEDGED, lane, at, committed);
    marks.add(new Mark(Progress.READ, lane, at, read, router));
  }

  /** Makes one attempt at a write, and records it with the outcomes that the API allows. */
  Reply attempt(Node node, String path, Object body, List<String> allowed) {
    long sent = Tasks.now();
    Reply reply = node.send("POST", path, body);
    String what = node + " " + path + (reply.status() == 200 ? "" : " " + reply.body());
    writes.add(new Write(what, sent, Tasks.now(), reply.outcome(), allowed));
    return reply;
  }

  void observe(Promise promise, boolean held, String what) {
    observations.add(new Observation(promise, held, what));
  }

  /** The earliest span of one of these troubles that overlaps the given times. */
  Optional<Span> during(long from, long to, Trouble... troubles) {
    List<Trouble> wanted = Arrays.asList(troubles);
    return spans.stream()
        .filter(s -> s.overlaps(from, to) && wanted.contains(s.trouble))
        .min(Comparator.comparingLong(Span::from));
  }

  Optional<Span> during(Call call, Trouble... troubles) {
    return during(call.sent, call.received, troubles);
  }

  Optional<Span> episode(long from, long to) {
    return during(
        from,
        to,
        Trouble.ONE_NODE,
        Trouble.ONE_WRITER,
        Trouble.CUT,
        Trouble.MAJORITY,
        Trouble.STORAGE,
        Trouble.SLOW_STORAGE,
        Trouble.OVERLOAD);
  }
}
