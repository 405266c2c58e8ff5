package io.varve.client;

import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FirstLinesTest {
  @TempDir private Path dir;

  @ParameterizedTest
  @CsvSource({
    "1, 2, 1, true",
    "2, 3, 2, true",
    "40, 100, 40, true",
    "100, 110, 100, true",
    "100, 100, 64, false",
    "40, 100, 39, false",
    "40, 40, 2, false"
  })
  void aFileIsKnownByTheLinesThatItBeginsWith(int loaded, int next, int shared, boolean known)
      throws IOException {
    for (Charset charset : List.of(UTF_8, UTF_16LE)) {
      Path log = Files.writeString(dir.resolve("log"), lines(loaded, loaded), charset);
      try (var zipped = new GZIPOutputStream(Files.newOutputStream(dir.resolve("log.gz")))) {
        zipped.write((lines(next, shared) + "\r\n").getBytes(charset));
      }
      List<String> marks = FirstLines.of(log).marks();

      assertThat(FirstLines.of(dir.resolve("log.gz")).repeatsLinesOf(new Table(marks)))
          .isEqualTo(known);
    }
  }

  @Test
  void aFileIsKnownWhereverItWasCut() throws IOException {
    String text = "ts,n\r\n1,100\r\n2,200\r\n3,300\r\n";
    for (int end = text.indexOf('1') + 1; end < text.length(); end++) {
      String start = text.substring(0, end);
      var loaded = new Table(of(start).marks());

      assertThat(of(text).repeatsLinesOf(loaded)).as(start).isTrue();
      assertThat(of(text).overlaps(of(start))).as(start).isTrue();
      String other = start.strip().replaceFirst(".$", "x") + text.substring(end);
      assertThat(of(other).repeatsLinesOf(loaded)).as(other).isFalse();
    }
  }

  @Test
  void aByteOrderMarkDoesNotCount() throws IOException {
    assertThat(of("\uFEFFts\n1\n").digests()).isEqualTo(of("ts\n1\n").digests());
  }

  private FirstLines of(String text) throws IOException {
    return FirstLines.of(Files.writeString(dir.resolve("log"), text));
  }

  private static String lines(int count, int shared) {
    return IntStream.range(0, count)
        .mapToObj(n -> (n < shared ? "a" : "b") + n)
        .collect(joining("\r\n"));
  }

  private record Table(List<String> marks) implements FirstRows.Table {
    @Override
    public boolean isMarked(String mark) {
      return marks.contains(mark);
    }

    @Override
    public boolean hasRowWith(Map<Integer, Object> values) {
      return true;
    }

    @Override
    public boolean hasRowWithNullsOr(Map<Integer, Object> values) {
      return true;
    }
  }
}
