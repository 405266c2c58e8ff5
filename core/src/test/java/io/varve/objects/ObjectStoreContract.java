package io.varve.objects;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.objects.ObjectStore.ObjectInfo;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What every kind of object storage must do. */
abstract class ObjectStoreContract {
  @TempDir Path scratch;
  ObjectStore store;

  abstract ObjectStore emptyStore();

  @BeforeEach
  void open() {
    store = emptyStore();
  }

  @Test
  void aPutReplacesTheWholeObject() {
    store.put("a/b", bytes("a longer first value"));
    store.put("a/b", bytes("second"));
    store.put("a/empty", new byte[0]);

    assertThat(store.get("a/b")).isEqualTo(bytes("second"));
    assertThat(store.get("a/empty")).isEmpty();
  }

  @Test
  void tellsAnObjectsSize() {
    store.put("a/b", bytes("second"));
    store.put("a/empty", new byte[0]);

    assertThat(store.size("a/b")).isEqualTo(6);
    assertThat(store.size("a/empty")).isZero();
    assertThatExceptionOfType(VarveException.class)
        .isThrownBy(() -> store.size("a/c"))
        .returns(ErrorCode.NOT_FOUND, VarveException::code);
  }

  @Test
  void readsRanges() throws IOException {
    store.put("digits", bytes("0123456789"));
    Path target = Files.writeString(scratch.resolve("target"), "something longer than the range");

    store.download("digits", 7, 3, target);

    assertThat(target).hasContent("789");
    assertThat(store.get("digits", 2, 3)).isEqualTo(bytes("234"));
    assertThat(store.get("digits", 10, 0)).isEmpty();
  }

  @Test
  void fetchesRangesAsItReadsThem() {
    RangeReader reader =
        (key, at, length) -> store.fetch(key, at, length, Thread::startVirtualThread);
    store.put("a b/e+%", bytes("0123456789"));

    for (int at = 0; at < 8; at++) {
      assertThat(reader.get("a b/e+%", at, 3)).isEqualTo(bytes("0123456789".substring(at, at + 3)));
    }
    assertThat(reader.get("a b/e+%", 10, 0)).isEmpty();
    assertFails(ErrorCode.DAMAGED, "a b", () -> reader.get("a b/e+%", 8, 3));
    assertFails(ErrorCode.NOT_FOUND, "none", () -> reader.get("none", 0, 3));
  }

  @Test
  void aRangePastTheEndIsNeverCutShort() {
    store.put("digits", bytes("0123456789"));

    assertFails(ErrorCode.DAMAGED, "digits", () -> store.get("digits", 8, 3));
    assertFails(ErrorCode.DAMAGED, "digits", () -> store.get("digits", 20, 1));
    assertFails(
        ErrorCode.DAMAGED, "digits", () -> store.download("digits", 0, 11, scratch.resolve("x")));
  }

  @Test
  void aMissingObjectIsNotFoundAndMayBeDeleted() {
    store.put("a/b", bytes("x"));
    store.delete("a/b");
    store.delete("a/b");

    assertFails(ErrorCode.NOT_FOUND, "a/b", () -> store.get("a/b"));
    assertFails(ErrorCode.NOT_FOUND, "no/such", () -> store.get("no/such", 0, 1));
    assertFails(
        ErrorCode.NOT_FOUND, "a/b", () -> store.download("a/b", 0, 1, scratch.resolve("x")));
    assertThat(store.list("")).isEmpty();
  }

  @Test
  void listsByPrefixInKeyOrder() {
    List.of("b/1", "a/b/2", "a/b-1", "a/10", "ab", "a/2")
        .forEach(key -> store.put(key, bytes(key)));

    assertThat(store.list("a/"))
        .extracting(ObjectInfo::key)
        .containsExactly("a/10", "a/2", "a/b-1", "a/b/2");
    assertThat(store.list("a/b")).extracting(ObjectInfo::key).containsExactly("a/b-1", "a/b/2");
    assertThat(store.list("none/")).isEmpty();
    assertThat(store.list(""))
        .hasSize(6)
        .allSatisfy(info -> {
          assertThat(info.size()).isEqualTo(info.key().length());
          assertThat(info.modified()).isAfter(Instant.now().minus(Duration.ofHours(1)));
        });
  }

  @Test
  void listsMoreThanOnePageOfS3() {
    List<String> keys = IntStream.range(0, 1_005).mapToObj("many/%04d"::formatted).toList();
    keys.parallelStream().forEach(key -> store.put(key, bytes("x")));

    assertThat(store.list("many/")).extracting(ObjectInfo::key).isEqualTo(keys);
  }

  @Test
  void exactlyOneOfRacingCreatorsWins() {
    List<CompletableFuture<Boolean>> racers =
        IntStream.range(0, 4)
            .mapToObj(i ->
                CompletableFuture.supplyAsync(
                    () -> store.putIfAbsent("lock", bytes("" + i)), Thread::startVirtualThread))
            .toList();
    List<Boolean> won = racers.stream().map(CompletableFuture::join).toList();

    assertThat(won).containsOnlyOnce(true);
    assertThat(store.putIfAbsent("lock", bytes("late"))).isFalse();
    assertThat(store.get("lock")).isEqualTo(bytes("" + won.indexOf(true)));
  }

  @Test
  void uploadsAFileOfSeveralParts() throws IOException {
    int boundary = (int) S3ObjectStore.PART_BYTES;
    byte[] contents = new byte[2 * boundary + 123];
    new Random(1).nextBytes(contents);
    Path file = Files.write(scratch.resolve("big"), contents);

    try (FileChannel open = FileChannel.open(file)) {
      store.put("big", open);
    }
    store.download("big", 0, contents.length, scratch.resolve("copy"));

    assertThat(Files.mismatch(file, scratch.resolve("copy"))).isEqualTo(-1);
    try (FileChannel part = ScratchFiles.download(store, "big", 3, contents.length - 4)) {
      assertThat(part.map(FileChannel.MapMode.READ_ONLY, 0, part.size()))
          .isEqualTo(ByteBuffer.wrap(contents, 3, contents.length - 4));
    }
    assertThat(store.get("big", boundary - 5, 10))
        .isEqualTo(Arrays.copyOfRange(contents, boundary - 5, boundary + 5));
  }

  @Test
  void manyLargePutsAtOnceAllArriveWhole() {
    IntStream.range(0, 4)
        .parallel()
        .forEach(seed -> {
          byte[] contents = new byte[(8 << 20) + seed * 200_000];
          new Random(seed).nextBytes(contents);
          store.put("large/" + seed, contents);
          assertThat(Arrays.mismatch(store.get("large/" + seed), contents)).isEqualTo(-1);
        });
  }

  @Test
  void refusesKeysThatLeadElsewhere() {
    for (String key : List.of("../out", "/root", "a//b", "a/", ".uploads/x")) {
      assertFails(ErrorCode.BAD_INPUT, key, () -> store.put(key, bytes("x")));
    }
  }

  static void assertFails(ErrorCode code, String naming, ThrowingCallable call) {
    assertThatExceptionOfType(VarveException.class)
        .isThrownBy(call)
        .withMessageContaining(naming)
        .extracting(VarveException::code)
        .isEqualTo(code);
  }

  static byte[] bytes(String text) {
    return text.getBytes(UTF_8);
  }
}
