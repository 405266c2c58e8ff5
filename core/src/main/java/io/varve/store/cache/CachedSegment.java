package io.varve.store.cache;

import io.varve.segment.Segment;
import io.varve.segment.bytes.PageSets;
import io.varve.segment.bytes.WantedPages;
import io.varve.timeline.FileRef;
import io.varve.timeline.StoredSegment;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * A segment's place in the {@link SegmentCache}.
 *
 * <pre>
 * absent   to opening  when something asks for it
 * opening  to open     or to absent, if that fails
 * open     to absent   when all its pages make way, it is found damaged, or it is no longer held.
 *                      Never while pinned.
 * </pre>
 *
 * <p>An open one gains and loses pages, and is <em>whole</em> while it has them all.
 */
public final class CachedSegment {
  /** Uses are counted no further, so that the threads that share a file rarely write to it. */
  private static final int MAX_USES = 3;

  /** An open segment, and its pages unless it can only be whole. */
  record Open(Segment segment, @Nullable PagedCopy copy) {}

  /** Keeps a segment open, and asks that some of its pages stay. */
  static final class Pin {
    volatile BitSet pages = new BitSet();
  }

  final StoredSegment stored;
  final FileRef file;

  /** Names the file in cached results. No other file or set of this store ever has it. */
  public final long id;

  // Copies, so that skipping a segment touches one object.
  public final int keyColumn;
  public final int cells;

  // Only Holds changes these three.
  volatile int holders;

  /** Those of its holders that only expect it to be committed. */
  volatile int hopeful;

  long releasedAtNanos;

  /** Whether the last try to load all of it failed, so that a query tries that again. */
  volatile boolean owedWhole;

  /** Whether a commit is coming that will load all of it. */
  volatile boolean expected;

  /** Of all of it. */
  final AtomicInteger loadsUnderWay = new AtomicInteger();

  /** Held while pages leave the disk. A new copy waits for that, since it has the same path. */
  final Object shrinking = new Object();

  /** Null while it is absent. */
  private @Nullable CompletableFuture<Segment> opening;

  private @Nullable CachedPages pages;
  private final List<Pin> pins = new ArrayList<>(0);

  /** Threads race for it, and a lost count does no harm. */
  private byte fileUses;

  volatile @Nullable Open open;

  /** Set while it is whole. One that was taken from here stays readable, but may become slow. */
  public volatile @Nullable Segment segment;

  /** Whether object storage lacked it, or had it damaged, when it was last asked. */
  public volatile boolean unreadable;

  public CachedSegment(StoredSegment stored, long id) {
    this.stored = stored;
    this.id = id;
    this.file = stored.file();
    keyColumn = stored.summary().keyColumn();
    cells = stored.summary().cells();
  }

  /** Whether it is held for a worker that is about to commit it, or just has. */
  public boolean isAnnounced() {
    return hopeful > 0;
  }

  public long length() {
    return file.length();
  }

  /** The segment while it is open. Unless it is whole, a read may wait for object storage. */
  public @Nullable Segment opened() {
    Open now = open;
    return now == null ? null : now.segment;
  }

  /**
   * The segment, if it is partly cached and has all the pages that a scan needs. It adds to {@code
   * uses} what would note their use.
   */
  public @Nullable Segment readyFor(Wave.Need need, List<Runnable> uses) {
    Open now = open;
    if (now == null || now.copy == null) {
      return null;
    }
    WantedPages wanted = wantedBy(need, now.segment, now.copy);
    if (!wanted.missing().isEmpty()) {
      return null;
    }
    uses.add(() -> pages().noteUse(wanted.all()));
    return now.segment;
  }

  BitSet heldPages() {
    Open now = open;
    if (now == null) {
      return new BitSet();
    }
    return now.copy == null ? PageSets.all(file.length()) : now.copy.pages();
  }

  /** Every read begins at the table of contents. */
  WantedPages wantedBy(Wave.Need need, Segment opened, PagedCopy copy) {
    WantedPages wanted = new WantedPages(file.length(), copy.pages());
    if (wanted.add(CachedPages.tailOf(stored).position(), file.length())) {
      need.addPages(opened, wanted);
    }
    return wanted;
  }

  /** Notes that a query reads it. It writes nothing if the file is known to be busy. */
  public void noteUse() {
    if (fileUses < MAX_USES) {
      fileUses++;
    }
  }

  /** Gives the uses of a whole segment to the pages that they may have read. */
  void creditUses() {
    Segment whole = segment;
    if (whole != null) {
      BitSet read = whole.takePagesRead();
      for (int uses = takeUses(); uses > 0; uses--) {
        pages().noteUse(read);
      }
    }
  }

  /** See {@link CachedPages#rereadPages}. */
  int rereadPages(boolean forget) {
    if (fileUses > 0) {
      creditUses();
    }
    CachedPages known;
    synchronized (this) {
      known = pages;
    }
    return known == null ? 0 : known.rereadPages(forget);
  }

  int takeUses() {
    int uses = fileUses;
    fileUses = 0;
    return uses;
  }

  /** Made when it is first needed, since most held segments may never be opened. */
  synchronized CachedPages pages() {
    if (pages == null) {
      pages = new CachedPages(stored);
    }
    return pages;
  }

  /** Its opening that is under way or done, if any. */
  synchronized @Nullable CompletableFuture<Segment> opening() {
    return opening;
  }

  /** Begins an opening, unless it has one. Gives the one that it has now. */
  synchronized CompletableFuture<Segment> begin(CompletableFuture<Segment> fresh) {
    if (opening == null) {
      opening = fresh;
    }
    return opening;
  }

  void setOpen(Segment opened, @Nullable PagedCopy copy) {
    open = new Open(opened, copy);
  }

  synchronized void failed() {
    opening = null;
  }

  synchronized Pin pin() {
    pins.add(new Pin());
    return pins.getLast();
  }

  synchronized void unpin(Pin pin) {
    pins.remove(pin);
  }

  synchronized boolean isPinned() {
    return !pins.isEmpty();
  }

  void awaitShrinking() {
    synchronized (shrinking) {
      // An earlier copy has now been deleted.
    }
  }

  synchronized BitSet pinnedPages() {
    BitSet pinned = new BitSet();
    pins.forEach(pin -> pinned.or(pin.pages));
    return pinned;
  }

  /** Makes an open one absent, and tells whether it could. */
  synchronized boolean closeUnlessPinned() {
    if (pins.isEmpty()) {
      segment = null;
      open = null;
      opening = null;
    }
    return pins.isEmpty();
  }
}
