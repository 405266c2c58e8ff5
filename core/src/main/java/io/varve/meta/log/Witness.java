package io.varve.meta.log;

import io.varve.base.Clock;
import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.cluster.node.Probes;
import io.varve.meta.log.Mark.Kind;
import io.varve.objects.ObjectStore;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Predicate;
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

  /** A slower reader may have missed the last mark, or filled the place of a deleted one. */
  static final Duration MAX_VISIT = KEEP.minusSeconds(1);

  /** A busy leader fills each place before anyone else can learn that it is next. */
  static final String GIVE_WAY = "meta/give-way";

  private static final Duration OPEN_WITHIN = Duration.ofSeconds(30);

  private final ObjectStore objects;
  private final Chain chain;
  private final Archive archive;
  private final Clock clock;
  private final Predicate<Mark> isOwn;

  public Witness(ObjectStore objects, Clock clock) {
    this(objects, clock, _ -> true);
  }

  /**
   * @param isOwn says before each claim whether a last mark is of the replica's cluster
   */
  public Witness(ObjectStore objects, Clock clock, Predicate<Mark> isOwn) {
    this.isOwn = isOwn;
    this.objects = objects;
    this.chain = new Chain(objects);
    this.archive = new Archive(objects);
    this.clock = clock;
  }

  /** The last mark. */
  public Mark read() {
    return end().mark();
  }

  Chain.End end() {
    Visit visit = new Visit();
    Chain.End end = chain.end();
    // Marks go oldest first, so a progress mark that can still be read hides no deleted successors.
    visit.end(() -> end.mark().kind() == Kind.PROGRESS || chain.end().equals(end));
    return end;
  }

  /** Records that the mark after an end is lost. */
  void noteLossAfter(Chain.End end) {
    chain.fill(end.number() + 1);
  }

  /**
   * The entries of an incarnation that go past a commit, by the commit that each starts from. A
   * damaged object leaves a gap.
   */
  public Map<Long, Witnessed.Entry> entriesAfter(long commit, long incarnation) {
    Map<Long, Witnessed.Entry> entries = new HashMap<>();
    // The marks come first, since each is in the archive before it is deleted.
    List<Witnessed> found = new ArrayList<>(chain.readAll(chain.list()));
    found.addAll(chain.readAll(archive.after(commit)));
    found.stream()
        .filter(each -> each.mark().incarnation() == incarnation)
        .flatMap(each -> each.entries().stream())
        .filter(entry -> entry.after() > commit)
        .forEach(entry ->
            entries.merge(entry.before(), entry, (a, b) -> a.after() >= b.after() ? a : b));
    return entries;
  }

  /** Fails unless this replica can write to object storage. */
  void probe(String replica) {
    Probes.write(objects, replica);
  }

  /** {@link ObjectStore#adopt Adopts} storage that has no id, as release 0.1.0 left it. */
  public void adoptByFirstMark() {
    chain.list().stream().findFirst().ifPresent(mark -> objects.adopt(mark.key()));
  }

  /** The time that storage gave the last mark. */
  public Optional<Instant> lastWritten() {
    return chain.list().reversed().stream().findFirst().map(ObjectStore.ObjectInfo::modified);
  }

  /** Whether no replica has ever led on this storage. */
  public boolean isBlank() {
    return chain.list().isEmpty();
  }

  @Nullable Claim claim(long incarnation, long term, Position logEnd, boolean sole) {
    return claim(incarnation, term, logEnd, sole, last -> last.kind() != Kind.UNREADABLE);
  }

  /**
   * Takes a term for a log that ends at {@code logEnd}.
   *
   * @param sole whether this is the only replica, whose own earlier claims are no rivals
   * @param trusted whether the last mark is one to go on from
   * @return null if the log is behind, the term is taken, or the incarnation is over
   */
  @Nullable Claim claim(
      long incarnation, long term, Position logEnd, boolean sole, Predicate<Mark> trusted) {
    String writer = UUID.randomUUID().toString();
    Visit visit = new Visit();
    Function<Mark, @Nullable Mark> successor =
        last ->
            trusted.test(last)
                    && last.isHeldBy(incarnation, logEnd)
                    && (sole || term > last.leaderTerm())
                    && isOwn.test(last)
                ? last.claimed(term, writer)
                : null;
    Chain.End end = chain.end();
    for (Mark next; (next = successor.apply(end.mark())) != null; ) {
      boolean afterProgress = end.mark().kind() == Kind.PROGRESS;
      end = extend(end, next);
      long number = end.number();
      if (end.mark().equals(next)) {
        visit.end(() -> afterProgress ? chain.endsAt(number) : chain.end().number() == number);
        return new Claim(objects, clock, end);
      }
      visit.end(() -> false);
    }
    return null;
  }

  /**
   * Ends the current incarnation and begins another, in one put.
   *
   * @param allowed is asked after each reading of the last mark, and that mark is still the last
   *     when the put takes effect
   * @return the last mark of the old incarnation, or null if the new one did not begin
   */
  public @Nullable Mark open(Mark open, Predicate<Mark> allowed) {
    return takeOver(open::sharesHistoryWith, last -> allowed.test(last) ? open : null);
  }

  /** Ends the current incarnation. Nothing is acknowledged any more, until a restore begins one. */
  public void seal() {
    var _ =
        takeOver(
            last -> last.kind() == Kind.SEAL,
            last -> {
              if (last.kind() == Kind.UNREADABLE) {
                throw new VarveException(
                    ErrorCode.DAMAGED, "The last object in " + Chain.PREFIX + " is damaged");
              }
              return last.sealed();
            });
    endGivingWay();
  }

  /** Adds a mark although a leader may be adding its own, and returns the one before it. */
  private @Nullable Mark takeOver(Predicate<Mark> done, Function<Mark, @Nullable Mark> successor) {
    long deadline = clock.nanos() + OPEN_WITHIN.toNanos();
    Mark before = null;
    // Only a later reading tells whether a slow put made the last mark, or filled a deleted one's
    // place.
    for (Chain.End end = chain.end(); !done.test(end.mark()); end = chain.end()) {
      Mark next = successor.apply(end.mark());
      if (next == null) {
        return null;
      }
      if (before != null) {
        if (clock.nanos() - deadline > 0) {
          throw new VarveException(
              ErrorCode.CONFLICT,
              "The leader does not give way. Stop the replicas, and run this again.");
        }
        objects.put(GIVE_WAY, new byte[] {1});
      }
      before = end.mark();
      extend(end, next);
    }
    return before;
  }

  /** Withdraws a request that the leader wait. */
  public void endGivingWay() {
    objects.delete(GIVE_WAY);
  }

  /** Tries for the place after an end, and returns the end as this has then found it. */
  private Chain.End extend(Chain.End end, Mark next) {
    if (chain.folderLacks(end.number())) {
      return chain.end();
    }
    if (end.readable() + 1 < end.number()) {
      // What is unreadable may be no mark at all, and a leader may be going on below it.
      Mark fence = end.mark().claimed(end.mark().leaderTerm(), "");
      Witnessed found = chain.occupy(end.readable() + 1, new Witnessed(fence, List.of()));
      if (found != null && !found.mark().equals(fence)) {
        return chain.end();
      }
    }
    long number = end.number() + 1;
    Witnessed found = chain.occupy(number, new Witnessed(next, List.of()));
    return found == null
        ? chain.end()
        : new Chain.End(number, number, found.mark(), end.mayFollowAGap());
  }

  /** Times a read of the chain on both clocks, since a suspended machine stops the steady one. */
  private final class Visit {
    private final long nanos = clock.nanos();
    private final long wallMillis = clock.wallMillis();

    /** Fails if it was slow, unless what it found proves right all the same. */
    void end(BooleanSupplier confirmed) {
      boolean slow =
          clock.nanos() - nanos > MAX_VISIT.toNanos()
              || clock.wallMillis() - wallMillis > MAX_VISIT.toMillis();
      if (slow && !confirmed.getAsBoolean()) {
        throw new VarveException(
            ErrorCode.UNAVAILABLE,
            "Reading " + Chain.PREFIX + " took longer than " + MAX_VISIT.toSeconds() + " s");
      }
    }
  }
}
