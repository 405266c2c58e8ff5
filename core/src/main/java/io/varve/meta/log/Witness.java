package io.varve.meta.log;

import io.varve.base.Clock;
import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.cluster.node.Probes;
import io.varve.meta.log.Mark.Kind;
import io.varve.objects.ObjectStore;
import io.varve.objects.ObjectStore.ObjectInfo;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Function;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/**
 * What object storage knows of the log: a chain of numbered {@link Mark}s, each created with {@code
 * putIfAbsent}.
 *
 * <p>A leader adds a mark before anyone hears of an entry. A candidate adds one before it asks for
 * votes, and only if its log reaches the last mark. That takes the number which the old leader
 * would use next, so one put both records an entry and proves that nobody has taken over. Votes are
 * thus never trusted for safety, and a replica that has forgotten its log or its vote does no harm.
 *
 * <p>A progress mark carries its entries, and goes to the {@link Archive} {@link #KEEP} after its
 * successor is written. Other marks stay, since each may be what stops a paused leader. All methods
 * block.
 */
public final class Witness {
  static final Duration KEEP = Duration.ofSeconds(5);
  private static final Duration KEEP_CLAIMS = Duration.ofDays(30);

  /** A slower reader may have missed the last mark, or filled the place of a deleted one. */
  private static final Duration MAX_VISIT = KEEP.minusSeconds(1);

  private static final int PARALLEL_READS = 16;
  private static final String PREFIX = "meta/witness/";

  private final ObjectStore objects;
  private final Archive archive;
  private final Clock clock;

  private record Link(long number, Witnessed stored) {
    Link(long number, Mark mark) {
      this(number, new Witnessed(mark, List.of()));
    }

    Mark mark() {
      return stored.mark();
    }
  }

  public Witness(ObjectStore objects, Clock clock) {
    this.objects = objects;
    this.archive = new Archive(objects);
    this.clock = clock;
  }

  /** The last mark. */
  public Mark read() {
    Visit visit = new Visit();
    Mark mark = head().mark();
    visit.end();
    return mark;
  }

  /**
   * The entries of an incarnation that go past a commit, by the commit that each starts from. A
   * damaged object leaves a gap.
   */
  public Map<Long, Witnessed.Entry> entriesAfter(long commit, long incarnation) {
    Map<Long, Witnessed.Entry> entries = new HashMap<>();
    // The marks come first, since each is in the archive before it is deleted.
    List<Witnessed> found = new ArrayList<>(readAll(objects.list(PREFIX)));
    found.addAll(readAll(archive.after(commit)));
    found.stream()
        .filter(each -> each.mark().incarnation() == incarnation)
        .forEach(each -> each.entries().forEach(entry -> entries.put(entry.before(), entry)));
    return entries;
  }

  private List<Witnessed> readAll(List<ObjectInfo> stored) {
    return stored.stream()
        .gather(Gatherers.mapConcurrent(PARALLEL_READS, this::readIfWhole))
        .flatMap(Optional::stream)
        .toList();
  }

  private Optional<Witnessed> readIfWhole(ObjectInfo object) {
    try {
      return Optional.of(
          Witnessed.decode(
              object.key(), objects.get(object.key(), 0, Math.toIntExact(object.size()))));
    } catch (VarveException e) {
      if (e.code() == ErrorCode.UNAVAILABLE) {
        throw e;
      }
      return Optional.empty();
    }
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
      last = occupy(new Link(last.number() + 1, next));
      visit.end();
      if (last.mark().equals(next)) {
        return last;
      }
    }
    return null;
  }

  /** Returns whichever mark has that number afterwards. */
  private Link occupy(Link link) {
    String key = key(link.number());
    return objects.putIfAbsent(key, link.stored().encode())
        ? link
        : new Link(link.number(), Witnessed.decode(key, objects.get(key)));
  }

  /** Leaves the entries out, which may be too large to read in an election's time. */
  private Link head() {
    List<ObjectInfo> marks = objects.list(PREFIX);
    if (marks.isEmpty()) {
      return new Link(0, Mark.NEW_CLUSTER);
    }
    String key = marks.getLast().key();
    byte[] head = objects.get(key, 0, (int) Math.min(marks.getLast().size(), Witnessed.HEAD_BYTES));
    return new Link(
        Long.parseLong(key.substring(PREFIX.length())), Witnessed.decodeMark(key, head));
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
    private record Superseded(Link link, long atNanos) {}

    private final Link claim;
    private final long claimedAt = clock.nanos();
    private final Queue<Superseded> superseded = new ConcurrentLinkedQueue<>();
    private Link last;
    private long archivedThrough;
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
    boolean advance(Position position, long commit, List<Witnessed.Entry> entries) {
      Mark own = claim.mark();
      Mark mark =
          new Mark(Kind.PROGRESS, own.incarnation(), term(), position, commit, own.writer());
      while (!last.mark().equals(mark)) {
        Link next = occupy(new Link(last.number() + 1, new Witnessed(mark, entries)));
        if (!next.mark().writer().equals(own.writer())) {
          return false;
        }
        if (last.mark().kind() == Kind.PROGRESS) {
          superseded.add(new Superseded(last, clock.nanos()));
        }
        last = next;
      }
      return true;
    }

    /** Deletes the marks that no reader needs any more. */
    void sweep() {
      for (Superseded old; (old = superseded.peek()) != null && isOld(old.atNanos()); ) {
        if (old.link().number() > archivedThrough) {
          List<Link> due = superseded.stream().map(Superseded::link).toList();
          archive.add(due.stream().map(Link::stored).toList());
          archivedThrough = due.getLast().number();
        }
        objects.delete(key(old.link().number()));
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
      List<Witnessed> progress = new ArrayList<>();
      List<String> needless = new ArrayList<>();
      for (ObjectInfo info : objects.list(PREFIX)) {
        if (info.key().compareTo(own) < 0) {
          var stored = readIfWhole(info).filter(each -> each.mark().kind() == Kind.PROGRESS);
          stored
              .filter(each -> each.mark().incarnation() == claim.mark().incarnation())
              .ifPresent(progress::add);
          if (stored.isPresent() || info.modified().toEpochMilli() < horizon) {
            needless.add(info.key());
          }
        }
      }
      archive.add(progress);
      needless.forEach(objects::delete);
    }

    private boolean isOld(long nanos) {
      return clock.nanos() - nanos > KEEP.toNanos();
    }
  }
}
