package io.varve.store.cache;

import io.varve.segment.bytes.PageSets;
import io.varve.timeline.StoredSegment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * What the cache knows of one segment's pages: what each is worth, where queries have missed some,
 * and which are on their way. It outlasts the pages, so that one which is soon fetched again is
 * known to be in use.
 *
 * <p>A page's <em>credit</em> is how many of its segment's turns it can still take. Its first use
 * buys only one, unless a brief scan's run costs less to keep than to ask for again.
 */
final class CachedPages {
  /** A page leaves with this credit, and is remembered until that has run out too. */
  private static final int LEAVING = Evictor.LAP_PART;

  private static final int ON_PROBATION = LEAVING + 1;

  static final int MOST_TURNS = 48;

  /**
   * A page with more turns is <em>proven</em>. Only queries' use, or a fetch ahead, gives those.
   */
  static final int UNPROVEN_TURNS = 4;

  /**
   * A miss costs a request however short it is, so the pages of a run share the turns that its use
   * buys. Each gets at least one, and at most half.
   */
  private static final int TURNS_A_RUN = 64;

  /** A region is one longest run. It is fetched whole at this miss, unless they come too seldom. */
  private static final int MISSES_TO_WIDEN = 3;

  /** {@code spent} are the pages whose credit had run out. */
  record Turn(BitSet spent, int provenPages) {}

  private record Coming(BitSet pages, CompletableFuture<?> done) {}

  /** Threads race for these, and a lost count does no harm. */
  private final byte[] credits;

  /** A bit for each page that was used in this period of the {@link WorkingSet}. */
  private final long[] read;

  /** The same for those that were used again. */
  private final long[] reread;

  /** For each region, its recent misses, and the first page of the latest. */
  private final byte[] misses;

  private final byte[] lastMissed;

  private final List<Coming> coming = new ArrayList<>(0);

  /** The lock of {@link CacheSpace} guards it. */
  long countedBytes;

  private long age;

  CachedPages(StoredSegment stored) {
    credits = new byte[PageSets.count(stored.file().length())];
    read = new long[Math.ceilDiv(credits.length, Long.SIZE)];
    reread = new long[read.length];
    misses = new byte[Math.ceilDiv(credits.length, Loads.LONGEST_RUN)];
    lastMissed = new byte[misses.length];
  }

  /** The pages that a segment is opened by. They are the last to go. */
  static PageSets.Run tailOf(StoredSegment stored) {
    return PageSets.last(stored.summary().tailBytes(), stored.file().length());
  }

  void noteUse(BitSet pages) {
    noteUse(pages, false, MOST_TURNS);
  }

  void noteUseByLongScan(BitSet pages) {
    noteUse(pages, false, UNPROVEN_TURNS);
  }

  /** A {@code brief} scan has lacked few files. */
  void noteUse(BitSet pages, boolean brief) {
    noteUse(pages, brief, MOST_TURNS);
  }

  private void noteUse(BitSet pages, boolean brief, int mostTurns) {
    for (int first = pages.nextSetBit(0), end; first >= 0; first = pages.nextSetBit(end)) {
      end = pages.nextClearBit(first);
      int turns = turnsOf(end - first);
      int firstTurns = brief && end - first <= Waves.BRIDGED_GAP ? UNPROVEN_TURNS : 0;
      for (int page = first; page < end; page++) {
        noteRead(page / Long.SIZE, 1L << page);
        int before = credits[page];
        int after =
            before == 0 ? ON_PROBATION + firstTurns : Math.max(before, ON_PROBATION) + turns;
        if (before < ON_PROBATION + mostTurns) {
          credits[page] = (byte) Math.min(after, ON_PROBATION + mostTurns);
        }
      }
    }
  }

  /** It writes nothing once a page is known to be busy. */
  private void noteRead(int word, long bit) {
    if ((reread[word] & bit) == 0) {
      reread[word] |= read[word] & bit;
      read[word] |= bit;
    }
  }

  /** How many pages were used more than once since it was last told to forget. */
  int rereadPages(boolean forget) {
    int count = 0;
    for (long word : reread) {
      count += Long.bitCount(word);
    }
    if (forget) {
      Arrays.fill(read, 0);
      Arrays.fill(reread, 0);
    }
    return count;
  }

  private static int turnsOf(int runPages) {
    return Math.clamp(TURNS_A_RUN / runPages, 1, TURNS_A_RUN / 2);
  }

  /** Spares pages their probation, since a use is likely within so many turns. */
  void trust(BitSet pages, int turns) {
    for (int page = pages.nextSetBit(0); page >= 0; page = pages.nextSetBit(page + 1)) {
      credits[page] = (byte) Math.max(credits[page], ON_PROBATION + turns);
    }
  }

  /** Forgets pages that have left, by the time that the cache has turned over once. */
  synchronized void ageTo(long cacheAge) {
    long passed = cacheAge - age;
    age = cacheAge;
    for (int page = 0; passed > 0 && page < credits.length; page++) {
      if (credits[page] <= LEAVING) {
        credits[page] = (byte) Math.max(0, credits[page] - passed);
      }
    }
  }

  /**
   * Takes the segment's turn.
   *
   * @param toll what it costs those that are past their probation
   * @param provenToll the same for those that are proven
   */
  synchronized Turn takeTurn(int toll, int provenToll) {
    BitSet spent = new BitSet(credits.length);
    int proven = 0;
    for (int page = 0; page < credits.length; page++) {
      int credit = credits[page];
      if (credit <= LEAVING) {
        spent.set(page);
      } else if (credit > ON_PROBATION + UNPROVEN_TURNS) {
        credits[page] = (byte) Math.max(LEAVING, credit - provenToll);
        proven++;
      } else {
        credits[page] =
            (byte) (credit == ON_PROBATION ? LEAVING : Math.max(LEAVING, credit - toll));
      }
    }
    for (int region = 0; region < misses.length; region++) {
      misses[region] = (byte) Math.max(0, misses[region] - 1);
    }
    return new Turn(spent, proven);
  }

  /**
   * Notes that a scan lacks some pages.
   *
   * @param counted the regions in which this scan has missed before. It adds to them.
   */
  synchronized void noteMiss(BitSet missing, BitSet counted) {
    for (int page = missing.nextSetBit(0), region;
        page >= 0;
        page = missing.nextSetBit((region + 1) * Loads.LONGEST_RUN)) {
      region = page / Loads.LONGEST_RUN;
      if (!counted.get(region) && (misses[region] == 0 || lastMissed[region] != (byte) page)) {
        misses[region] = (byte) Math.min(MISSES_TO_WIDEN, misses[region] + 1);
        lastMissed[region] = (byte) page;
      }
      counted.set(region);
    }
  }

  /**
   * What to fetch for a run. Where several scans have lately missed, that is all of the region,
   * since many keys' queries read the same columns.
   */
  PageSets.Run widen(PageSets.Run run) {
    int region = run.first() / Loads.LONGEST_RUN;
    int end = Math.min(credits.length, (region + 1) * Loads.LONGEST_RUN);
    if (misses[region] < MISSES_TO_WIDEN || run.end() > end) {
      return run;
    }
    PageSets.Run all = new PageSets.Run(region * Loads.LONGEST_RUN, end);
    trust(all.pages(), turnsOf(run.end() - run.first()));
    return all;
  }

  /**
   * Makes {@code fetch} the one to bring those of some pages that no other does, and returns them.
   * It adds the others to {@code awaited}.
   */
  synchronized BitSet claim(
      BitSet wanted, CompletableFuture<?> fetch, List<CompletableFuture<?>> awaited) {
    BitSet own = wanted;
    for (Coming other : coming) {
      if (other.pages.intersects(own)) {
        own = PageSets.minus(own, other.pages);
        awaited.add(other.done);
      }
    }
    if (!own.isEmpty()) {
      coming.add(new Coming(own, fetch));
    }
    return own;
  }

  @SuppressWarnings("ReferenceEquality") // Fetches are things, not values.
  synchronized void ended(CompletableFuture<?> fetch) {
    coming.removeIf(each -> each.done == fetch);
  }
}
