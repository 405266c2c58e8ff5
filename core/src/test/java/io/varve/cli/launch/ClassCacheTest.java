package io.varve.cli.launch;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class ClassCacheTest {
  @Test
  void aCacheIsNotUsedOnceAJarHasBeenReplaced(@TempDir Path lib) throws IOException {
    Path jar = Files.writeString(lib.resolve("varve-core.jar"), "one build");
    Path cache = Files.createFile(ClassCache.WIDE_REFERENCES.fileIn(lib));
    assertThat(ClassCache.WIDE_REFERENCES.fileIn(lib)).isEqualTo(cache);

    Files.writeString(jar, "another build");

    assertThat(ClassCache.WIDE_REFERENCES.fileIn(lib)).doesNotExist().hasParentRaw(lib);
  }
}
