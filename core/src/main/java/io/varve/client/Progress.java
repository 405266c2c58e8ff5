package io.varve.client;

import java.util.Locale;

/** A progress bar, drawn only when someone is watching. Any thread may advance it. */
final class Progress implements AutoCloseable {
  private static final int BAR_WIDTH = 30;
  private static final long REDRAW_NANOS = 100_000_000;

  private final Output output;
  private final String label;
  private final double total;
  private final long started = System.nanoTime();
  private long drawn = started - REDRAW_NANOS;
  private double done;
  private long rows;

  Progress(Output output, String label, double total) {
    this.output = output;
    this.label = label;
    this.total = Math.max(1, total);
  }

  synchronized void advance(double work, long moreRows) {
    done += work;
    rows += moreRows;
    long now = System.nanoTime();
    if (output.watched() && now - drawn >= REDRAW_NANOS) {
      drawn = now;
      double share = Math.min(1, done / total);
      int filled = (int) (share * BAR_WIDTH);
      output
          .notes()
          .printf(
              Locale.ROOT,
              "\r%s [%s%s] %3.0f%% %,d rows, %,.0f/s\033[K",
              label,
              "#".repeat(filled),
              ".".repeat(BAR_WIDTH - filled),
              share * 100,
              rows,
              rows * 1e9 / (now - started + 1));
    }
  }

  @Override
  public void close() {
    if (output.watched()) {
      output.notes().print("\r\033[K");
    }
  }
}
