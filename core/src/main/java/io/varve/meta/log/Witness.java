package io.varve.meta.log;

import io.varve.base.Clock;
import io.varve.base.ErrorCode;
import io.varve.base.Mappers;
import io.varve.base.VarveException;
import io.varve.cluster.Probes;
import io.varve.meta.log.Mark.Kind;
import io.varve.objects.ObjectStore;
import io.varve.objects.ObjectStore.ObjectInfo;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;

/**
 * What object storage knows of the log: a chain of numbered {@link Mark}s, each created with {@code
 * putIfAbsent}.
 *
 * <p>A leader adds a mark before anyone hears of an entry. A candidate adds one before it asks for
 * votes, and only if its log reaches the last mark. That takes the number which the old leader
 * would use next, so one put both records an entry and proves that nobody has taken over. Votes are
 * thus never trusted for safety, and a replica that has forgotten its log or its vote does no harm.
 *
 * <p>Progress marks are deleted {@link #KEEP} after their successor is written. Other marks stay,
 * since each may be what stops a paused leader. All methods block.
 */
public final class Witness {
  static final Duration KEEP = Duration.ofSeconds(5);
  private static final Duration KEEP_CLAIMS = Duration.ofDays(30);

  /** A slower reader may have missed the last mark, or filled the place of a deleted one. */
  private static final Duration MAX_VISIT = KEEP.minusSeconds(1);

  private static final String PREFIX = "meta/witness/";

  private final ObjectStore objects;
  private final Clock clock;

  private record Link(long number, Mark mark) {}

  public Witness(ObjectStore objects, Clock clock) {
    this.objects = objects;
    this.clock = clock;
  }

  /** The last mark. */
  public Mark read() {
    Visit visit = new Visit();
    Mark mark = head().mark();
    visit.end();
    return mark;
  }

  /** Fails unless this replica can write to object storage. */
  void probe(String replica) {
    Probes.write(objects, replica);
  }

  /** Whether no replica has ever led on this storage. */
  public boolean isBlank() {
    return objects.list(PREFIX).isEmpty();
  }

  /**
   * Takes a term for a log that ends at {@code logEnd}.
   *
   * @param sole whether this is the only replica, whose own earlier claims are no rivals
   * @return null if the log is behind, the term is taken, or the incarnation is over
   */
  @Nullable Claim claim(long incarnation, long term, Position logEnd, boolean sole) {
    String writer = UUID.randomUUID().toString();
    Link link =
        append(last ->
            last.isHeldBy(incarnation, logEnd) && (sole || term > last.leaderTerm())
                ? new Mark(Kind.CLAIM, incarnation, term, last.position(), last.commit(), writer)
                : null);
    return link == null ? null : new Claim(link);
  }

  /** Ends the current incarnation, and returns all that was ever acknowledged in it. */
  public Mark seal() {
    Link link =
        append(last ->
            new Mark(
                Kind.SEAL,
                last.incarnation(),
                last.leaderTerm(),
                last.position(),
                last.commit(),
                UUID.randomUUID().toString()));
    return Objects.requireNonNull(link).mark();
  }

  /** Begins the incarnation after a seal, at the given commit number. */
  public void reopen(Mark seal, long commit) {
    Mark open = new Mark(Kind.OPEN, seal.incarnation() + 1, 0, Position.NONE, commit, "");
    if (append(last -> last.equals(seal) ? open : null) == null) {
      throw new VarveException(ErrorCode.CONFLICT, "Another restore ran at the same time");
    }
  }

  private @Nullable Link append(Function<Mark, @Nullable Mark> successor) {
    Visit visit = new Visit();
    Link last = head();
    for (Mark next; (next = successor.apply(last.mark())) != null; ) {
      last = occupy(last.number() + 1, next);
      visit.end();
      if (last.mark().equals(next)) {
        return last;
      }
    }
    return null;
  }

  /** Returns whichever mark has that number afterwards. */
  private Link occupy(long number, Mark mark) {
    boolean created = objects.putIfAbsent(key(number), Mappers.JSON.writeValueAsBytes(mark));
    return new Link(number, created ? mark : get(key(number)));
  }

  private Link head() {
    List<ObjectInfo> marks = objects.list(PREFIX);
    if (marks.isEmpty()) {
      return new Link(0, Mark.NEW_CLUSTER);
    }
    String key = marks.getLast().key();
    return new Link(Long.parseLong(key.substring(PREFIX.length())), get(key));
  }

  private Mark get(String key) {
    try {
      return Mappers.JSON.readValue(objects.get(key), Mark.class);
    } catch (JacksonException e) {
      throw new VarveException(ErrorCode.DAMAGED, "The object " + key + " is damaged", e);
    }
  }

  private static String key(long number) {
    return PREFIX + "%019d".formatted(number);
  }

  /** Times a read of the chain on both clocks, since a suspended machine stops the steady one. */
  private final class Visit {
    private final long nanos = clock.nanos();
    private final long wallMillis = clock.wallMillis();

    void end() {
      if (clock.nanos() - nanos > MAX_VISIT.toNanos()
          || clock.wallMillis() - wallMillis > MAX_VISIT.toMillis()) {
        throw new VarveException(
            ErrorCode.UNAVAILABLE,
            "Reading " + PREFIX + " took longer than " + MAX_VISIT.toSeconds() + " s");
      }
    }
  }

  /** The right to extend the chain. One thread may advance it while another sweeps. */
  final class Claim {
    private record Superseded(long number, long atNanos) {}

    private final Link claim;
    private final long claimedAt = clock.nanos();
    private final Queue<Superseded> superseded = new ConcurrentLinkedQueue<>();
    private Link last;
    private boolean sweptPredecessors;

    private Claim(Link claim) {
      this.claim = claim;
      this.last = claim;
    }

    long term() {
      return claim.mark().leaderTerm();
    }

    boolean isBackedBy(Position logEnd) {
      return !logEnd.isBehind(claim.mark().position());
    }

    /** Records a committed entry of this term. False means that another has taken over for good. */
    boolean advance(Position position, long commit) {
      Mark own = claim.mark();
      Mark mark =
          new Mark(Kind.PROGRESS, own.incarnation(), term(), position, commit, own.writer());
      while (!last.mark().equals(mark)) {
        Link next = occupy(last.number() + 1, mark);
        if (!next.mark().writer().equals(own.writer())) {
          return false;
        }
        if (last.mark().kind() == Kind.PROGRESS) {
          superseded.add(new Superseded(last.number(), clock.nanos()));
        }
        last = next;
      }
      return true;
    }

    /** Deletes the marks that no reader needs any more. */
    void sweep() {
      for (Superseded old; (old = superseded.peek()) != null && isOld(old.atNanos()); ) {
        objects.delete(key(old.number()));
        superseded.remove();
      }
      if (!sweptPredecessors && isOld(claimedAt)) {
        sweepPredecessors();
        sweptPredecessors = true;
      }
    }

    private void sweepPredecessors() {
      long horizon = clock.wallMillis() - KEEP_CLAIMS.toMillis();
      String own = key(claim.number());
      for (ObjectInfo info : objects.list(PREFIX)) {
        if (info.key().compareTo(own) < 0
            && (info.modified().toEpochMilli() < horizon
                || get(info.key()).kind() == Kind.PROGRESS)) {
          objects.delete(info.key());
        }
      }
    }

    private boolean isOld(long nanos) {
      return clock.nanos() - nanos > KEEP.toNanos();
    }
  }
}
