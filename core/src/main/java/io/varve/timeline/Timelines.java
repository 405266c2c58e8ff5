package io.varve.timeline;

import io.varve.base.Version;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;

/** Streams a whole timeline, with a format version and a checksum. */
public final class Timelines {
  private static final int MAGIC = 0x5656544C; // "VVTL"

  private Timelines() {}

  /** Leaves out segments' column totals, and leaves the stream open. */
  public static void write(Timeline timeline, OutputStream out) throws IOException {
    Envelope.write(
        out,
        MAGIC,
        Version.OLDEST_PROTOCOL,
        generator -> Packing.FOR_READERS.writeValue(generator, timeline));
  }

  /**
   * Reads what {@link #write} wrote, which must be the rest of the stream. Fails with {@code
   * DAMAGED}.
   */
  public static Timeline read(InputStream in) throws IOException {
    return Envelope.read(
        in,
        MAGIC,
        parser -> {
          parser.nextToken();
          return parser.readValueAs(Timeline.class);
        });
  }
}
