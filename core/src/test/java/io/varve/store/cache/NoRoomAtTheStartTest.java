package io.varve.store.cache;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.known.KnownBug;
import io.varve.objects.MemoryObjectStore;
import io.varve.segment.bytes.PagePool;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A store sizes its cache once, by the room that it finds as it starts. */
class NoRoomAtTheStartTest {
  @Test
  @KnownBug(id = "N4253", failsWith = "a cache of 0 bytes, and no problem")
  void aStoreThatFindsNoRoomForACacheSaysSo(@TempDir Path dir) throws IOException {
    Path folder = dir.resolve("segments");
    var copies = new DiskCopies(new MemoryObjectStore(), folder, new PagePool(Long.MAX_VALUE), 0);
    Files.delete(folder); // It then has no usable space, as on a full disk.

    long capacity = copies.usualCapacity();

    assertThat(capacity > 0 || !copies.problem().isEmpty())
        .as("a cache of 0 bytes, and no problem")
        .isTrue();
  }
}
