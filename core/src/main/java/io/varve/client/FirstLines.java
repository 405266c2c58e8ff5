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
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.zip.GZIPInputStream;

/**
 * Names a text file by the bytes of its first lines. Unlike its {@link FirstRows}, those outlast
 * any change of the table's definition. A Parquet file cannot grow, and has none.
 *
 * @param digests of its first line, its first two and so on
 * @param heads the first bytes of each of those lines
 * @param mayBeCut whether the last of them may be half written
 */
record FirstLines(List<String> digests, List<String> heads, boolean mayBeCut) {
  /** As many rows as {@link FirstRows} has, and a header. */
  private static final int ENOUGH = FirstRows.ENOUGH + 1;

  /** Each place at which a line may have been cut takes a question. */
  private static final int HEAD_BYTES = 1 << 10;

  private static final byte[] GZIP = {0x1f, (byte) 0x8b};
  private static final byte[] BYTE_ORDER_MARK = {(byte) 0xef, (byte) 0xbb, (byte) 0xbf};
  private static final byte[] PARQUET = "PAR1".getBytes(US_ASCII);

  static FirstLines of(Path file) {
    return Disk.at(
        file,
        () -> {
          try (var raw = new BufferedInputStream(Files.newInputStream(file));
              var text =
                  begins(raw, GZIP) ? new BufferedInputStream(new GZIPInputStream(raw)) : raw) {
            return begins(text, PARQUET) ? new FirstLines(List.of(), List.of(), false) : of(text);
          }
        });
  }

  /** Line ends do not count, since the last may come later. Those of UTF-16 have zero bytes. */
  private static FirstLines of(InputStream text) throws IOException {
    if (begins(text, BYTE_ORDER_MARK)) {
      text.skipNBytes(BYTE_ORDER_MARK.length);
    }
    List<String> digests = new ArrayList<>();
    List<String> heads = new ArrayList<>();
    MessageDigest chain = Digests.sha256();
    StringBuilder head = new StringBuilder();
    boolean mayBeCut = false;
    for (int next = 0, last = 0; next >= 0 && digests.size() < ENOUGH; ) {
      next = text.read();
      if (next > 0 && next != '\n' && next != '\r') {
        chain.update((byte) next);
        last = next;
        if (head.length() < HEAD_BYTES) {
          head.append((char) next);
        }
      } else if (next != 0 && !head.isEmpty()) {
        byte[] soFar = chain.digest();
        digests.add("lines " + HexFormat.of().formatHex(soFar));
        heads.add(head.toString());
        chain.update(soFar);
        // Half a line of JSON is no row.
        mayBeCut = next < 0 && digests.size() > 1 && !(head.charAt(0) == '{' && last == '}');
        head.setLength(0);
      }
    }
    return new FirstLines(digests, heads, mayBeCut);
  }

  private static boolean begins(InputStream in, byte[] magic) throws IOException {
    in.mark(magic.length);
    byte[] start = in.readNBytes(magic.length);
    in.reset();
    return Arrays.equals(start, magic);
  }

  /** What a load leaves, in this order. */
  List<String> marks() {
    int last = digests.size() - 1;
    if (mayBeCut) {
      return List.of(
          digests.getLast(), cutAt(last, heads.getLast().length()), cutAt(last, 0), opening());
    }
    return digests.isEmpty() ? List.of() : List.of(digests.getLast(), opening());
  }

  /** The first line alone may be a header, which all files share. */
  String opening() {
    return "opening " + digests.get(Math.min(1, digests.size() - 1));
  }

  /** Says that a file ended after so many bytes of a line, or for 0 anywhere in it. */
  private String cutAt(int line, int bytes) {
    return "cut " + Disk.digestOf(digests.get(line - 1), heads.get(line).substring(0, bytes));
  }

  /** Whether the table has rows, and was given a file with which this one begins. */
  boolean repeatsLinesOf(FirstRows.Table table) {
    return beginsWithAFile(table::isMarked) && table.hasRowWith(Map.of());
  }

  /** Whether one file begins with the other. */
  boolean overlaps(FirstLines other) {
    return beginsWithAFile(other.marks()::contains) || other.beginsWithAFile(marks()::contains);
  }

  private boolean beginsWithAFile(Predicate<String> isMarked) {
    if (digests.isEmpty()) {
      return false;
    }
    // A file that lacks this one's opening ended before it.
    int whole = isMarked.test(opening()) ? digests.size() : 1;
    return digests.subList(0, whole).reversed().stream().anyMatch(isMarked)
        || IntStream.range(1, Math.min(whole + 1, digests.size()))
            .anyMatch(line -> wasCutIn(line, isMarked));
  }

  private boolean wasCutIn(int line, Predicate<String> isMarked) {
    return isMarked.test(cutAt(line, 0))
        && IntStream.iterate(heads.get(line).length(), bytes -> bytes > 0, bytes -> bytes - 1)
            .anyMatch(bytes -> isMarked.test(cutAt(line, bytes)));
  }
}
