package io.varve.store.scan;

import java.util.ArrayList;
import java.util.List;

/**
 * Hands out the numbers of a scan's pieces so that each lane gets neighbouring ones. Those are
 * mostly of one file, whose groups then need not be built by every lane and merged.
 */
final class Shares {
  static final int NONE = -1;

  private final List<Share> shares = new ArrayList<>();
  private int left;

  /** One lane's range. When it runs out, it takes the later half of the longest other. */
  final class Share {
    private int next;
    private int end;

    /** A number that no lane has had, or {@link #NONE}. */
    int take() {
      synchronized (Shares.this) {
        if (left == 0) {
          return NONE;
        }
        if (next == end) {
          refill();
        }
        left--;
        return next++;
      }
    }

    private void refill() {
      Share longest = this;
      for (Share share : shares) {
        longest = share.end - share.next > longest.end - longest.next ? share : longest;
      }
      end = longest.end;
      next = (longest.next + longest.end) >>> 1;
      longest.end = next;
    }
  }

  Shares(int pieces) {
    left = pieces;
  }

  /** A share for another lane. The first starts with all the pieces. */
  synchronized Share open() {
    Share share = new Share();
    share.end = shares.isEmpty() ? left : 0;
    shares.add(share);
    return share;
  }

  synchronized int left() {
    return left;
  }

  /** Hands out no more. */
  synchronized void close() {
    left = 0;
  }
}
