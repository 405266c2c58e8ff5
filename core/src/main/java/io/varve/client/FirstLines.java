package io.varve.client;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.varve.base.Digests;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.zip.GZIPInputStream;

/**
 * Names a text file by the bytes of its first lines. Unlike its {@link FirstRows}, those outlast
 * any change of the table's definition.
 *
 * @param digests of its first line, its first two and so on. A Parquet file cannot grow, and has
 *     none.
 */
record FirstLines(List<String> digests) {
  /** As many rows as {@link FirstRows} has, and a header. */
  private static final int ENOUGH = FirstRows.ENOUGH + 1;

  private static final byte[] GZIP = {0x1f, (byte) 0x8b};
  private static final byte[] PARQUET = "PAR1".getBytes(US_ASCII);

  static FirstLines of(Path file) {
    return Disk.at(
        file,
        () -> {
          try (var raw = new BufferedInputStream(Files.newInputStream(file));
              var text =
                  begins(raw, GZIP) ? new BufferedInputStream(new GZIPInputStream(raw)) : raw) {
            return new FirstLines(begins(text, PARQUET) ? List.of() : digestsOf(text));
          }
        });
  }

  private static boolean begins(InputStream in, byte[] magic) throws IOException {
    in.mark(magic.length);
    byte[] start = in.readNBytes(magic.length);
    in.reset();
    return Arrays.equals(start, magic);
  }

  /** Line ends do not count, since the last may come later. Those of UTF-16 have zero bytes. */
  private static List<String> digestsOf(InputStream text) throws IOException {
    List<String> digests = new ArrayList<>();
    MessageDigest chain = Digests.sha256();
    boolean begun = false;
    for (int next = 0; next >= 0 && digests.size() < ENOUGH; ) {
      next = text.read();
      if (next > 0 && next != '\n' && next != '\r') {
        chain.update((byte) next);
        begun = true;
      } else if (next != 0 && begun) {
        byte[] soFar = chain.digest();
        digests.add("lines " + HexFormat.of().formatHex(soFar));
        chain.update(soFar);
        begun = false;
      }
    }
    return digests;
  }

  /** What a load leaves, in this order. */
  List<String> marks() {
    return digests.isEmpty() ? List.of() : List.of(digests.getLast(), opening());
  }

  /** The first line alone may be a header, which all files share. */
  private String opening() {
    return "opening " + digests.get(Math.min(1, digests.size() - 1));
  }

  /** Whether the table has rows, and was given a file with which this one begins. */
  boolean repeatsLinesOf(FirstRows.Table table) {
    if (digests.isEmpty()) {
      return false;
    }
    boolean known =
        table.isMarked(opening())
            ? digests.reversed().stream().anyMatch(table::isMarked)
            : table.isMarked(digests.getFirst());
    return known && table.hasRowWith(Map.of());
  }
}
