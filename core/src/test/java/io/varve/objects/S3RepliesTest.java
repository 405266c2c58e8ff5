package io.varve.objects;

import static io.varve.objects.ObjectStoreContract.assertFails;
import static io.varve.objects.ObjectStoreContract.bytes;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;
import static org.junit.jupiter.api.DynamicTest.dynamicTest;

import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.objects.ObjectStore.ObjectInfo;
import io.varve.objects.ObjectStore.Unfinished;
import io.varve.objects.SpoilingProxy.Fault;
import java.io.IOException;
import java.net.URI;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.api.io.TempDir;

/** Every kind of call to a real S3 server, with each of its replies spoiled in each way. */
final class S3RepliesTest {
  private static final byte[] CONTENTS = bytes("0123456789".repeat(12));

  @TempDir private static Path dir;
  private static SeaweedFs server;
  private static SpoilingProxy proxy;
  private static ObjectStore truth;
  private static LakeFolder trueLake;
  private static ObjectStore store;
  private static S3Calls proxiedCalls;

  /** Makes calls under a folder that holds the object {@code a}, and checks what they claim. */
  private interface Case {
    void run(String folder) throws IOException;
  }

  @BeforeAll
  static void start() throws Exception {
    assumeTrue(SeaweedFs.installed(), "needs SeaweedFS, which bin/test installs");
    server = new SeaweedFs(Files.createDirectory(dir.resolve("s3")));
    S3Location direct = server.location("");
    proxy = new SpoilingProxy(direct.endpoint().getPort());
    var proxied =
        new S3Location(direct.bucket(), "", null, URI.create("http://127.0.0.1:" + proxy.port()));
    truth = new S3ObjectStore(direct, SeaweedFs.CREDENTIALS);
    store = new S3ObjectStore(proxied, SeaweedFs.CREDENTIALS);
    trueLake =
        new S3LakeFolder(new S3Calls(direct, SeaweedFs.CREDENTIALS, S3Deadlines.USUAL), "", true);
    proxiedCalls = new S3Calls(proxied, SeaweedFs.CREDENTIALS, S3Deadlines.USUAL);
    // A new server holds writes back for 15 s, and then stores each try, perhaps after a delete.
    truth.put("first", CONTENTS);
  }

  @AfterAll
  static void stop() throws IOException {
    if (server != null) {
      server.close();
      proxy.close();
    }
  }

  private static LakeFolder lake(String prefix) {
    return new S3LakeFolder(proxiedCalls, prefix, false);
  }

  private static Map<String, Case> cases() {
    Map<String, Case> cases = new TreeMap<>();
    cases.put("get", at -> assertThat(store.get(at + "a")).isEqualTo(CONTENTS));
    cases.put("get what is missing", at -> assertThat(store.has(at + "b")).isFalse());
    RangeReader fetcher = (key, at, size) -> store.fetch(key, at, size, Thread::startVirtualThread);
    cases.put(
        "fetch", at -> assertThat(fetcher.get(at + "a", 5, 12)).isEqualTo(bytes("567890123456")));
    cases.put("get no bytes", at -> assertThat(store.get(at + "a", 120, 0)).isEmpty());
    cases.put(
        "get a range",
        at -> assertThat(store.get(at + "a", 5, 12)).isEqualTo(bytes("567890123456")));
    cases.put(
        "download",
        at -> {
          store.download(at + "a", 0, 120, dir.resolve("copy"));
          assertThat(dir.resolve("copy")).hasBinaryContent(CONTENTS);
        });
    cases.put(
        "put",
        at -> {
          store.put(at + "b", CONTENTS);
          assertThat(truth.get(at + "b")).isEqualTo(CONTENTS);
        });
    cases.put(
        "create",
        at -> {
          assertThat(store.putIfAbsent(at + "b", CONTENTS)).isTrue();
          assertThat(truth.get(at + "b")).isEqualTo(CONTENTS);
        });
    cases.put(
        "create what exists", at -> assertThat(store.putIfAbsent(at + "a", CONTENTS)).isFalse());
    cases.put(
        "list",
        at -> assertThat(store.list(at)).extracting(ObjectInfo::key).containsExactly(at + "a"));
    cases.put(
        "delete",
        at -> {
          store.delete(at + "a");
          assertThat(truth.has(at + "a")).isFalse();
        });
    cases.put(
        "find and abort an upload",
        at -> {
          var _ = trueLake.draft(at + "b", CONTENTS);
          var found = store.unfinished(at);
          assertThat(found).extracting(Unfinished::key).containsOnly(at + "b");
          found.forEach(store::abort);
          assertThat(truth.unfinished(at)).isEmpty();
        });
    cases.put(
        "list and read the lake",
        at -> assertThat(lake(at).read(lake(at).list(9).getFirst(), 0, 120)).isEqualTo(CONTENTS));
    cases.put(
        "find one file of the lake",
        at ->
            assertThat(lake(at + "a/").list(9))
                .extracting(LakeFolder.Version::size)
                .containsExactly(120L));
    cases.put(
        "publish in the lake",
        at -> {
          lake(at).publish(lake(at).draft("b", CONTENTS));
          assertThat(truth.get(at + "b")).isEqualTo(CONTENTS);
        });
    cases.put(
        "clear the lake",
        at -> {
          var _ = trueLake.draft(at + "b", CONTENTS);
          lake(at).drafts().forEach(lake(at)::discard);
          lake(at).delete("a");
          assertThat(truth.unfinished(at)).isEmpty();
          assertThat(truth.list(at)).isEmpty();
        });
    return cases;
  }

  @TestFactory
  Stream<DynamicTest> aCallIsRightOrAnOutage() {
    return cases().entrySet().stream()
        .map(each -> dynamicTest(each.getKey(), () -> spoilEachReply(each.getValue())));
  }

  private static void spoilEachReply(Case calls) throws IOException {
    for (Fault fault : Fault.values()) {
      for (int reply = 0; reply == 0 || proxy.requests() > reply; reply++) {
        proxy.spoil(fault, reply, 1);
        try {
          runUnlessUnavailable(calls);
        } catch (RuntimeException | AssertionError wrong) {
          throw new AssertionError(fault + " at reply " + reply + ": " + wrong, wrong);
        }
      }
    }
  }

  private static void runUnlessUnavailable(Case calls) throws IOException {
    String folder = newFolder();
    try {
      calls.run(folder);
    } catch (VarveException failure) {
      assertThat(failure.code()).as(failure.getMessage()).isEqualTo(ErrorCode.UNAVAILABLE);
    }
  }

  private static String newFolder() {
    String folder = UUID.randomUUID() + "/";
    truth.put(folder + "a", CONTENTS);
    return folder;
  }

  @Test
  void oneEmptyReplyFailsNoCall() throws IOException {
    for (Case calls : cases().values()) {
      for (int reply = 0; reply == 0 || proxy.requests() > reply; reply++) {
        proxy.spoil(Fault.EMPTY_200, reply, 1);
        calls.run(newFolder());
      }
    }
  }

  @Test
  void aListingIsRepeatedOnceSpoiledAndAnOutageIfAlways() {
    String folder = newFolder();
    for (Fault fault : Fault.values()) {
      if (fault != Fault.ERROR_IN_200) {
        proxy.spoil(fault, 0, 1);
        assertThat(store.list(folder)).as("%s", fault).hasSize(1);
      }
      proxy.spoil(fault, 0, 100);
      assertFails(ErrorCode.UNAVAILABLE, "cannot list", () -> store.list(folder));
    }
  }

  @Test
  void anUploadInPartsIsNotEndedByAnEmptyReply() throws IOException {
    long size = S3ObjectStore.PART_BYTES + 1;
    String folder = newFolder();
    proxy.spoil(Fault.EMPTY_200, 3, 1);
    try (var file = FileChannel.open(Files.write(dir.resolve("large"), new byte[(int) size]))) {
      store.put(folder + "large", file);
    }
    assertThat(truth.list(folder)).extracting(ObjectInfo::size).contains(size);
  }

  @Test
  void neitherAnEmptiedFolderNorAnEmptyObjectIsAFileOfTheLake() {
    proxy.spoil(Fault.EMPTY_200, 0, 0);
    String folder = newFolder();
    truth.delete(folder + "a");
    assertThat(lake(folder).list(9)).isEmpty();

    truth.put(folder + "empty", new byte[0]);
    assertThat(lake(folder + "empty/").list(9)).isEmpty();
  }
}
