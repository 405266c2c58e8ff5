package io.varve.client;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FileStampsTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aFileThatIsEmptiedOrSwappedIsNoticed(boolean swapped, @TempDir Path dir) throws IOException {
    Path file = Files.writeString(dir.resolve("a.csv"), "ts\n1\n");
    Path other = Files.writeString(dir.resolve("b.csv"), "ts\n2\n");
    Files.setLastModifiedTime(other, Files.getLastModifiedTime(file));
    var stamps = new FileStamps(List.of(file));
    stamps.requireUnchanged();

    if (swapped) {
      Files.move(other, file, StandardCopyOption.REPLACE_EXISTING);
    } else {
      Files.writeString(file, "");
    }

    assertThatThrownBy(stamps::requireUnchanged).hasMessageContaining("a.csv: it was changed");
  }
}
