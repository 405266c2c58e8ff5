package io.varve.cli.launch;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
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

  /** As in a container's image. */
  @Test
  void itIsStillUsedOnceTimesHaveBeenCutToSeconds(@TempDir Path lib) throws IOException {
    Path jar = Files.writeString(lib.resolve("varve-core.jar"), "one build");
    Files.setLastModifiedTime(jar, FileTime.fromMillis(1_700_000_000_123L));
    Path cache = ClassCache.WIDE_REFERENCES.fileIn(lib);

    Files.setLastModifiedTime(jar, FileTime.fromMillis(1_700_000_000_000L));

    assertThat(ClassCache.WIDE_REFERENCES.fileIn(lib)).isEqualTo(cache);
  }

  /** B19. The folder has no jars, so this try fails too. */
  @Test
  void aTrainingThatFailedIsTriedAgainAndLeavesNoDraft(@TempDir Path lib) throws IOException {
    Path cache = ClassCache.NARROW_REFERENCES.fileIn(lib);
    Path log = Files.writeString(Path.of(cache + ".log"), "an earlier try");
    Path drafts = Files.createDirectories(Path.of(cache + ".drafts"));
    Files.writeString(drafts.resolve("draft"), "half of a cache");

    ClassCache.NARROW_REFERENCES.make(cache);

    assertThat(log).content().contains(ClassCache.class.getName()).doesNotContain("earlier");
    assertThat(drafts).doesNotExist();
    assertThat(cache).doesNotExist();
  }
}
