package io.varve.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.varve.base.ErrorCode;
import io.varve.known.KnownBug;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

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

  /** What an unmounted share uncovers. */
  enum MountPoint {
    EMPTY,
    STRAY_FILE,
    OPENED_BY_ANOTHER_PROCESS,
    EARLIER_COPY,
    COPY_OF_THIS_MOMENT
  }

  @ParameterizedTest
  @EnumSource
  void anotherFolderAtItsPathIsAnOutage(MountPoint uncovered) throws IOException {
    assertIsAnOutage(uncovered, ObjectStore::adoptExactly);
  }

  @ParameterizedTest
  @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "COPY_OF_THIS_MOMENT")
  void soIsOneWithoutTheObjectForAProcessThatTakesCopies(MountPoint uncovered) throws IOException {
    assertIsAnOutage(uncovered, ObjectStore::adopt);
  }

  /**
   * To a process, a snapshot under the same device number is the same inodes, less the later files.
   */
  @Test
  @KnownBug(id = "N43", failsWith = "an upload into the snapshot")
  void soIsASnapshotWithTheSameDeviceAndInodes() throws IOException {
    Path root = scratch.resolve("objects");
    store.put("probe", bytes("fresh"));
    ObjectStore node = ObjectStores.openExisting(root.toString());
    node.adoptExactly("probe");
    node.put("a/b", bytes("x"));

    Files.delete(root.resolve("a/b"));

    assertThat(catchThrowable(() -> node.put("a/c", bytes("y"))))
        .as("an upload into the snapshot")
        .isNotNull();
  }

  private void assertIsAnOutage(MountPoint uncovered, BiConsumer<ObjectStore, String> adopt)
      throws IOException {
    Path root = scratch.resolve("objects");
    store.put("id", bytes("ours"));
    store.put("probe", bytes("fresh"));
    ObjectStore node = ObjectStores.openExisting(root.toString());
    adopt.accept(node, "probe");
    node.put("a/b", bytes("x"));

    Files.move(root, scratch.resolve("share"));
    Files.createDirectory(root);
    switch (uncovered) {
      case EMPTY -> {}
      case STRAY_FILE -> Files.createFile(root.resolve("NOT_MOUNTED"));
      case OPENED_BY_ANOTHER_PROCESS -> emptyStore().put("a/z", bytes("z"));
      case EARLIER_COPY -> emptyStore().put("id", bytes("ours"));
      case COPY_OF_THIS_MOMENT -> {
        copyInto(scratch.resolve("share"), root);
        Files.delete(root.resolve("a/b"));
      }
    }
    ObjectStore started = ObjectStores.openExisting(root.toString());

    assertThat(node.isAway()).isTrue();
    assertFails(ErrorCode.UNAVAILABLE, "a/c", () -> started.put("a/c", bytes("y")));
    assertFails(ErrorCode.UNAVAILABLE, "a/c", () -> node.put("a/c", bytes("y")));
    assertFails(ErrorCode.UNAVAILABLE, "a/c", () -> node.putIfAbsent("a/c", bytes("y")));
    assertFails(ErrorCode.UNAVAILABLE, "a/b", () -> node.get("a/b"));
    assertFails(ErrorCode.UNAVAILABLE, "a/", () -> node.list("a/"));
    assertFails(ErrorCode.UNAVAILABLE, "a/b", () -> node.delete("a/b"));
    assertFails(ErrorCode.UNAVAILABLE, "mounted", () -> node.unfinished("a/"));

    Files.move(root, scratch.resolve("covered"));
    Files.move(scratch.resolve("share"), root);
    store.delete("probe");
    node.put("a/c", bytes("y"));
    assertThat(node.list("a/")).hasSize(2);
  }

  private static void copyInto(Path from, Path to) throws IOException {
    try (Stream<Path> all = Files.walk(from)) {
      for (Path each : all.skip(1).toList()) {
        Files.copy(each, to.resolve(from.relativize(each)), StandardCopyOption.COPY_ATTRIBUTES);
      }
    }
  }

  @Test
  void anUploadThatIsUnderWayDoesNotMakeTheDirectoryAgain() throws IOException {
    Path root = scratch.resolve("gone");

    assertThatThrownBy(() -> new Foothold(root).makeWithinRoot(root.resolve("data")))
        .isInstanceOf(IOException.class);
    assertThat(root).doesNotExist();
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
    assertThat(store.unfinished("data/")).hasSize(2);
    store.unfinished("data/").stream()
        .filter(upload -> Instant.EPOCH.equals(upload.begun()))
        .forEach(store::abort);
    assertThat(old).doesNotExist();
    assertThat(running).exists();
  }

  @Test
  void aFileThatAloneKeepsFailingIsDamaged(@TempDir Path root) throws IOException {
    ObjectStore folder = ObjectStores.open(root.toString());
    folder.put(ObjectStore.ID_KEY, new byte[1]);
    Files.createSymbolicLink(root.resolve("loop"), root.resolve("loop"));

    assertFails(ErrorCode.DAMAGED, "loop cannot be read", () -> folder.get("loop", 0, 1));
  }
}
