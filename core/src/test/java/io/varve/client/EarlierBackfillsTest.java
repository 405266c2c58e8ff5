package io.varve.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EarlierBackfillsTest {
  @TempDir private Path dir;

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 8, 9, 500})
  void aRecordOfRelease040IsFoundInAnotherOrder(int count) throws IOException {
    List<Path> paths = IntStream.range(0, count).mapToObj(n -> Path.of(n + ".csv")).toList();
    Files.writeString(recordOf(paths), "7 10 2000\n");

    assertThat(rowsLeft(paths.reversed(), 2000)).hasValue(10);
    assertThat(rowsLeft(paths.reversed(), 2001)).isEmpty();
  }

  @Test
  void oneOfOtherFilesWithTheSameSizeIsNot() throws IOException {
    Files.writeString(recordOf(List.of(Path.of("monday.csv"))), "7 10 2000\n");

    assertThat(rowsLeft(List.of(Path.of("tuesday.csv")), 2000)).isEmpty();
  }

  @Test
  void release040FindsOneOfThisRelease() {
    List<Path> paths = List.of(Path.of("b.csv"), Path.of("a.csv"));
    var files = new EarlierBackfills.Given(paths, 2000, "bytes", 10, 0);
    new EarlierBackfills(dir, this::recordOf, 7, files).note(10);
    assertThat(recordOf(paths)).hasContent("7 10 2000");
  }

  private Path recordOf(Object subject) {
    return dir.resolve(Disk.digestOf(subject) + ".done");
  }

  private OptionalLong rowsLeft(List<Path> paths, long size) {
    var files = new EarlierBackfills.Given(paths, size, "bytes", 10, 0);
    return new EarlierBackfills(dir, this::recordOf, 7, files).rowsLeft();
  }
}
