package io.varve.segment.bytes;

import org.jspecify.annotations.Nullable;

/**
 * Chooses which page leaves a {@link PagePool}, in a way that a long scan cannot flush it. It is a
 * variant of S3-FIFO, so a hit needs no lock and moves nothing. For one thread at a time.
 *
 * <p>The first uses of a page are those of the scan that brought it, and do not count. It is then
 * on probation. Those leave first, in the order that they came, while they take more than an eighth
 * of the pool. One that is used meanwhile, or comes back soon after it left, is established. The
 * established take turns to leave, and a use between two turns spares one twice.
 */
final class FrameOrder {
  private static final int ARRIVING_PART = 8;
  private static final int MAX_ARRIVING = 4_096;
  private static final int PROBATION_PART = 8;
  private static final int TURNS_A_USE = 2;
  private static final int MAX_TURNS_SPARED = 3;

  /** If so many in a row are in use, the next leaves regardless. It bounds a reader's wait. */
  private static final int MAX_SPARED_IN_A_ROW = 256;

  /** The place for one page in the pool's memory. */
  static final class Frame {
    final int index;

    /** Null while it is free. */
    @Nullable PagedFile file;

    int page;
    private int turnsSpared;
    private @Nullable Ring ring;
    private Frame before = this;
    private Frame after = this;

    Frame(int index) {
      this.index = index;
    }

    private boolean takeUse() {
      return file != null && Presence.takeUse(file.presence(), page);
    }
  }

  /** A queue that a frame can leave at any place. */
  private static final class Ring {
    final Frame head = new Frame(-1);
    int size;

    Frame first() {
      return head.after;
    }

    void take(Frame frame) {
      remove(frame);
      frame.ring = this;
      frame.before = head.before;
      frame.after = head;
      head.before.after = frame;
      head.before = frame;
      size++;
    }
  }

  private final int frames;
  private final Ring arriving = new Ring();
  private final Ring onProbation = new Ring();
  private final Ring established = new Ring();

  /** How many pages have left. It wraps around, and is never 0. */
  private int left = 1;

  FrameOrder(int frames) {
    this.frames = frames;
  }

  /** {@code leftAt} is what {@link #departure} gave when its page last left, or 0. */
  void add(Frame frame, int leftAt) {
    frame.turnsSpared = 0;
    boolean leftLately = leftAt != 0 && ((left - leftAt) & Presence.NUMBER) < frames;
    (leftLately ? established : arriving).take(frame);
    if (arriving.size > Math.min(MAX_ARRIVING, frames / ARRIVING_PART)) {
      var _ = arriving.first().takeUse();
      onProbation.take(arriving.first());
    }
  }

  static void remove(Frame frame) {
    if (frame.ring != null) {
      frame.ring.size--;
      frame.ring = null;
      frame.before.after = frame.after;
      frame.after.before = frame.before;
    }
  }

  /** Counts a page that leaves, and gives what it is to be remembered by. */
  int departure() {
    left = left % Presence.NUMBER + 1;
    return left;
  }

  /** The frame that should be emptied next, if any has a page. */
  @Nullable Frame next() {
    for (int spared = 0; onProbation.size + established.size > 0; spared++) {
      boolean newcomer = onProbation.size > frames / PROBATION_PART || established.size == 0;
      Frame next = (newcomer ? onProbation : established).first();
      int turns = next.turnsSpared + (next.takeUse() ? TURNS_A_USE : 0);
      if (turns == 0 || spared == MAX_SPARED_IN_A_ROW) {
        return next;
      }
      next.turnsSpared = Math.min(MAX_TURNS_SPARED, turns - 1);
      established.take(next);
    }
    return arriving.size > 0 ? arriving.first() : null;
  }
}
