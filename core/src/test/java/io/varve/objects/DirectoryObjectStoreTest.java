package io.varve.objects;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.base.ErrorCode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import org.junit.jupiter.api.Test;

final class DirectoryObjectStoreTest extends ObjectStoreContract {
  @Override
  ObjectStore emptyStore() {
    return ObjectStores.open(scratch.resolve("objects").toString());
  }

  @Test
  void aVanishedDirectoryIsAnOutageAndNotAnEmptyStore() throws IOException {
    store.put("a/b", bytes("x"));
    Files.move(scratch.resolve("objects"), scratch.resolve("away"));

    assertFails(ErrorCode.UNAVAILABLE, "a/b", () -> store.get("a/b"));
    assertFails(ErrorCode.UNAVAILABLE, "a/", () -> store.list("a/"));
    assertFails(ErrorCode.UNAVAILABLE, "a/c", () -> store.put("a/c", bytes("y")));
    assertFails(ErrorCode.UNAVAILABLE, "a/b", () -> store.delete("a/b"));

    Files.move(scratch.resolve("away"), scratch.resolve("objects"));
    store.put("a/c", bytes("y"));
    assertThat(store.list("a/")).hasSize(2);
  }

  @Test
  void aFailingLocalDiskIsNotBlamedOnTheStorage() {
    store.put("a/b", bytes("x"));

    assertFails(
        ErrorCode.UNAVAILABLE, "This node's disk", () -> store.download("a/b", 0, 1, scratch));
  }

  @Test
  void uploadsCutOffByACrashAreHiddenAndLaterRemoved() throws IOException {
    Path old = Files.writeString(scratch.resolve("objects/.uploads/old"), "half");
    Path running = Files.writeString(scratch.resolve("objects/.uploads/running"), "half");
    Files.setLastModifiedTime(old, FileTime.fromMillis(0));

    assertThat(emptyStore().list("")).isEmpty();
    store.abortUploads("data/", Instant.now().minusSeconds(3600));
    assertThat(old).doesNotExist();
    assertThat(running).exists();
  }
}
