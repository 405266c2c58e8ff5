package io.varve.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class LakeLocationsTest {
  /** No request is made to it. */
  private static final String SERVER = "?endpoint=http://127.0.0.1:1";

  private Path root;
  private Lake lake;

  @BeforeEach
  void allowAFolderAndAPrefix(@TempDir Path folder) throws IOException {
    root = folder;
    Files.createDirectories(root.resolve("lake/varve/objects"));
    Files.createSymbolicLink(
        root.resolve("lake/link"), Files.createDirectories(root.resolve("other")));
    lake =
        new LakeLocations(
            "file://" + root + "/lake/, s3://b/lake" + SERVER,
            root + "/lake/varve/objects",
            List.of(root.resolve("lake/node")));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "/other",
        "/lakeside",
        "/lake/../other",
        "/lake/%2e%2e/other",
        "/lake/link",
        "/lake/link/new",
        "/lake",
        "/lake/varve",
        "/lake/varve/objects/data",
        "/lake/node/log"
      })
  void aPathOutsideOrOfTheClusterIsForbidden(String path) {
    assertFails(ErrorCode.FORBIDDEN, () -> lake.open("file://" + root + path));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "s3://b",
        "s3://b/lakeside",
        "s3://c/lake/x",
        "s3://b/lake/../x",
        "s3://b/lake//own",
        "s3://b/lake",
        "s3://b/lake/own/data",
        "b/lake/x"
      })
  void soIsAPrefix(String uri) {
    Lake remote = new LakeLocations("s3://b/lake" + SERVER, "s3://b/lake/own" + SERVER, List.of());

    assertFails(ErrorCode.FORBIDDEN, () -> remote.open(uri));
  }

  @Test
  void byDefaultThereIsNoLake() {
    assertFails(
        ErrorCode.FORBIDDEN,
        () -> new LakeLocations("", "objects", List.of()).open("file://" + root + "/lake/in"));
  }

  @Test
  void aLinkInAFolderIsNotFollowed() throws IOException {
    Files.createSymbolicLink(
        Files.createDirectories(root.resolve("lake/in")).resolve("rows.csv"),
        Files.writeString(root.resolve("other/rows.csv"), "ts"));

    assertFails(ErrorCode.FORBIDDEN, () -> lake.open("file://" + root + "/lake/in").list(10));
  }

  @Test
  void aFolderKeepsTheContract() {
    checkContract(lake.open("file://" + root + "/lake/a%20b/day%3D1"));
    assertThat(root.resolve("lake/a b/day=1")).isDirectory();
  }

  @Test
  void aBucketKeepsTheContract(@TempDir Path folder) throws IOException, InterruptedException {
    assumeTrue(SeaweedFs.installed(), "weed is not on the PATH");
    try (SeaweedFs server = new SeaweedFs(folder)) {
      S3Location location = server.location("lake");
      var s3 = new S3Calls(location, SeaweedFs.CREDENTIALS, S3Deadlines.USUAL);
      var lake = new S3LakeFolder(s3, "lake/a b/at=10%3A00/", false);
      checkContract(lake);

      lake.publish(lake.draft("a\u0001", new byte[1]));
      assertThatThrownBy(() -> lake.read(lake.list(1).getFirst(), 0, 1))
          .hasMessageContaining("control character");
    }
  }

  private static void checkContract(LakeFolder folder) {
    LakeFolder.Draft kept = folder.draft("a", new byte[] {1, 2, 3});
    LakeFolder.Draft late = folder.draft("b", new byte[] {4});
    assertThat(folder.list(10)).isEmpty();
    folder.publish(kept);
    assertThat(folder.drafts()).extracting(LakeFolder.Draft::name).containsExactly("b");

    folder.drafts().forEach(folder::discard);
    folder.discard(late);
    assertFails(ErrorCode.UNAVAILABLE, () -> folder.publish(late));
    assertThat(folder.list(10)).extracting(LakeFolder.Version::name).containsExactly("a");

    LakeFolder.Version first = folder.list(10).getFirst();
    assertThat(folder.read(first, 1, 2)).containsExactly(2, 3);
    folder.publish(folder.draft("a", new byte[] {5, 6, 7, 8}));
    assertFails(ErrorCode.CONFLICT, () -> folder.read(first, 1, 2));
    folder.delete("a");
    assertFails(ErrorCode.CONFLICT, () -> folder.read(first, 1, 2));
  }

  private static void assertFails(ErrorCode code, Runnable step) {
    assertThatThrownBy(step::run)
        .isInstanceOfSatisfying(
            VarveException.class, failure -> assertThat(failure.code()).isEqualTo(code));
  }
}
