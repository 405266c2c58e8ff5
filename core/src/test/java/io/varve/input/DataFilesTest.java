package io.varve.input;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.varve.objects.Lake;
import io.varve.objects.LakeFolder;
import io.varve.objects.LakeLocations;
import io.varve.objects.MemoryLake;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class DataFilesTest {
  @Test
  void whatWritersLeaveBesideTheRowsIsPassedOver() {
    assertThat(
            dataAmong(
                "_SUCCESS",
                ".a.crc",
                "d=1_$folder$",
                "manifest.json",
                "d=1/_metadata",
                "d=1/000000_0",
                "_d=1/a",
                "a.csv"))
        .containsExactlyInAnyOrder("d=1/000000_0", "_d=1/a", "a.csv");
  }

  @ParameterizedTest
  @CsvSource({
    "_delta_log/0.json, a log says",
    "t/.hoodie/hoodie.properties, a log says",
    "metadata/v1.metadata.json, a log says",
    "_spark_metadata/0, a log says",
    "d=1/_committed_4711, a log says",
    "_started_4711, a log says",
    "_temporary/0/a, a write to this folder did not finish",
    "d=1/.spark-staging-7f/a, a write to this folder did not finish",
    "__magic_job-7/a.pending, a write to this folder did not finish",
    "b._COPYING_, a write to this folder did not finish",
    "10.csv.part, a write to this folder did not finish",
    ".part-4005733d-1.inprogress.bc279efe, a write to this folder did not finish",
    "FlumeData.1700000000000.tmp, a write to this folder did not finish",
    "beam-temp-out-7f/1.csv, a write to this folder did not finish",
    "tmp_a.parquet, a write to this folder did not finish",
    "x/.part-0.parquet.7f.draft, a write to this folder did not finish",
    ".b.csv.Xy12Zq, neither finished rows nor a known marker",
    "b.csv.4Fa9c0De, neither finished rows nor a known marker",
    "b.csv.bak, neither finished rows nor a known marker",
    "b.csv~, neither finished rows nor a known marker",
    "_staging/b.csv, neither finished rows nor a known marker",
    "d=1/_FAILED, neither finished rows nor a known marker",
    "part-00000-varve-1f-7-2.zstd.parquet, did not finish"
  })
  void aFolderWhoseFilesAreNotJustItsRowsIsRefused(String name, String why) {
    assertThatThrownBy(() -> dataAmong("a.parquet", "x/manifest.json", name))
        .hasMessageContaining(name)
        .hasMessageContaining(why);
  }

  @Test
  void soIsAnExportThatDiffersFromItsManifest() {
    MemoryLake.Folder folder = new MemoryLake().open("lake");
    var export = new DataFiles.Exported("", "1f", 7);
    folder.put(
        "x/manifest.json",
        "{\"files\": [{\"path\": \"%s\", \"bytes\": 3}, {\"path\": \"%s\", \"bytes\": 4}]}"
            .formatted(export.name(2, 0), export.name(2, 1))
            .getBytes(StandardCharsets.UTF_8));
    folder.put("x/" + export.name(2, 0), new byte[3]);
    assertThatThrownBy(() -> DataFiles.in(_ -> folder, "lake"))
        .hasMessageContaining(export.name(2, 1) + " is missing");

    folder.put("x/" + export.name(2, 1), new byte[2]);
    assertThatThrownBy(() -> DataFiles.in(_ -> folder, "lake"))
        .hasMessageContaining("another size");

    folder.put("x/" + export.name(2, 1), new byte[4]);
    assertThat(DataFiles.in(_ -> folder, "lake").files()).hasSize(2);

    folder.put("x/" + export.name(3, 0), new byte[3]);
    assertThatThrownBy(() -> DataFiles.in(_ -> folder, "lake"))
        .hasMessageContaining(export.name(3, 0) + " is not in");
  }

  @ParameterizedTest
  @CsvSource({"part-0.snappy.parquet", "a.csv.gz"})
  void aFileOfNoBytesIsRefusedIfItsFormatNeedsSome(String name, @TempDir Path root)
      throws IOException {
    Path file = Files.createFile(root.resolve(name));
    assertThatThrownBy(() -> RowFile.slice(file, Inputs.SCHEMA, TimeWindow.ANY, (_, _) -> {}))
        .hasMessageContaining(name + ": it has no bytes");
  }

  @ParameterizedTest
  @CsvSource({
    "part-00000-7f-c000.snappy.parquet",
    "price=1.5/data_0.parquet",
    "7f3a-0.parquet",
    "df.parquet.gzip",
    "part-4005733d-0",
    "out.csv-00000-of-00003",
    "events.log.1",
    "tickets.in-progress.ndjson",
    "events.ndjson.2027-01-05",
    "DAY.CSV.GZ"
  })
  void finishedOutputIsRead(String name) {
    assertThat(dataAmong(name, "._SUCCESS.crc", ".DS_Store")).containsExactly(name);
  }

  @ParameterizedTest
  @ValueSource(strings = {"a.dat", "report.bak", "report.old", "_late.csv", "a.log.web01"})
  void aNameThatMayOrMayNotBeOfRowsIsRefused(String name) {
    assertThatThrownBy(() -> dataAmong("report.csv", name))
        .hasMessageContainingAll(name, "neither finished rows nor a known marker");
  }

  @ParameterizedTest
  @ValueSource(strings = {"b.csv_.gstmp", "b.gstmp", "b.csv.filepart", "b.csv.4Fa9c0De", "b.csv~"})
  void soIsWhatMayBeACopyOnItsWay(String name) {
    MemoryLake.Folder folder = new MemoryLake().open("lake");
    folder.put(name, new byte[1]);

    assertThatThrownBy(() -> DataFiles.in(_ -> folder, "lake")).hasMessageContaining(name);
  }

  @ParameterizedTest
  @ValueSource(strings = {"a.csv0000_part_00", "a.log.b+0+0.bin", "a.log.2027-01-05T10:00Z"})
  void itReadsShardsAndRotatedLogs(String name) {
    MemoryLake.Folder folder = new MemoryLake().open("lake");
    folder.put(name, new byte[1]);

    assertThat(DataFiles.in(_ -> folder, "lake").files()).hasSize(1);
  }

  @Test
  void aManifestBindsWhateverLiesBesideIt() {
    MemoryLake.Folder folder = new MemoryLake().open("lake");
    String part = new DataFiles.Exported("", "1f", 7).name(2, 0);
    ThrowingCallable listing = () -> DataFiles.in(_ -> folder, "lake");
    folder.put("a.csv", new byte[1]);
    folder.put("x/manifest.json", new byte[0]);
    assertThatThrownBy(listing).hasMessageContaining("cut short");

    folder.put("x/manifest.json", bytes("{'files': [{'path': '" + part + "', 'bytes': 3}]}"));
    assertThatThrownBy(listing).hasMessageContaining(part + " is missing");

    folder.put("x/" + part, new byte[3]);
    for (String added : List.of("x/fixed.parquet", "x/fixed/a.parquet")) {
      folder.put(added, new byte[3]);
      assertThatThrownBy(listing).hasMessageContaining(added + " is not in");
      folder.delete(added);
    }

    folder.put("manifest.json", bytes("{'files': [{'key': 'of/another/program', 'size': 9}]}"));
    assertThat(DataFiles.in(_ -> folder, "lake").files()).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "{'a': 1}\n{'a': 2}", "{'files': [{'path': './a.csv', 'bytes': 1}]}"})
  void anotherProgramsManifestBindsNothing(String text) {
    MemoryLake.Folder folder = new MemoryLake().open("lake");
    folder.put("a.csv", new byte[1]);
    folder.put("manifest.json", bytes(text));

    assertThat(DataFiles.in(_ -> folder, "lake").files()).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {".spark-staging-5d", ".hive-staging_hive_1", "__magic_job-5d"})
  void aPartitionIsRefusedWhileFilesAreStagedAboveIt(String staging, @TempDir Path root)
      throws IOException {
    Files.writeString(Files.createDirectories(root.resolve("t/day=1")).resolve("a.csv"), "ts");
    Path staged = Files.createDirectories(root.resolve("t/" + staging + "/day=1"));
    Lake lake = new LakeLocations("file://" + root, "objects", List.of());
    String uri = "file://" + root + "/t/day=1/";
    assertThat(DataFiles.in(lake, uri).files()).hasSize(1);

    Files.writeString(staged.resolve("b.csv"), "ts");
    assertThatThrownBy(() -> DataFiles.in(lake, uri)).hasMessageContaining("did not finish");
  }

  @Test
  void aRunningExportIsNoticedBeforeItsFilesAppear() {
    MemoryLake.Folder folder = new MemoryLake().open("lake");
    folder.put("a.csv", new byte[1]);
    var _ = folder.draft(new DataFiles.Exported("x/", "1f", 7).name(2, 0), new byte[1]);

    assertThatThrownBy(() -> DataFiles.in(_ -> folder, "lake")).hasMessageContaining("not finish");
  }

  @Test
  void aPartitionIsRefusedWhileSparkWritesItsTable() {
    MemoryLake lake = new MemoryLake();
    lake.open("s3://b/t/day=1/hour=2").put("a.csv", new byte[1]);
    lake.open("s3://b/_temporary/").put("0/other.csv", new byte[1]);
    assertThat(DataFiles.in(lake, "s3://b/t/day=1/hour=2").files()).hasSize(1);

    lake.open("s3://b/t/_temporary/").put("0/day=1/hour=2/b.csv", new byte[1]);
    assertThatThrownBy(() -> DataFiles.in(lake, "s3://b/t/day=1/hour=2"))
        .hasMessageContaining("did not finish");
  }

  @ParameterizedTest
  @CsvSource({"1000, a log says", "100001, too many files"})
  void aLogIsNotMissedBehindOtherFiles(int others, String why) {
    MemoryLake lake = new MemoryLake();
    lake.open("s3://b/t/data").put("a.parquet", new byte[1]);
    MemoryLake.Folder log = lake.open("s3://b/t/metadata/");
    IntStream.range(0, others).forEach(n -> log.put(n + "-m0.avro", new byte[1]));
    log.put("v1.metadata.json", new byte[1]);

    assertThatThrownBy(() -> DataFiles.in(lake, "s3://b/t/data")).hasMessageContaining(why);
  }

  @Test
  void soIsOneWithNoFileOfRows() {
    assertThatThrownBy(() -> dataAmong("_SUCCESS")).hasMessageContaining("no file of rows");
  }

  @Test
  void soIsAPartitionOfATableWithALog(@TempDir Path root) throws IOException {
    Files.writeString(
        Files.createDirectories(root.resolve("t/day=1/hour=2")).resolve("a.csv"), "ts");
    Lake lake = new LakeLocations("file://" + root, "objects", List.of());
    String uri = "file://" + root + "/t/day=1/hour=2/";
    assertThat(DataFiles.in(lake, uri).files()).hasSize(1);

    Files.writeString(
        Files.createDirectories(root.resolve("t/_delta_log")).resolve("0.json"), "{}");

    assertThatThrownBy(() -> DataFiles.in(lake, uri)).hasMessageContaining("t/_delta_log/0.json");
  }

  @ParameterizedTest
  @CsvSource({"latest", "t%2Fday=1"})
  void soIsThatPartitionByAnotherName(String name, @TempDir Path root) throws IOException {
    Path day = Files.createDirectories(root.resolve("50%/t/day=1"));
    Files.writeString(day.resolve("a.csv"), "ts");
    Files.writeString(
        Files.createDirectories(day.resolveSibling("_delta_log")).resolve("0.json"), "{}");
    Files.createSymbolicLink(root.resolve("50%/latest"), day);
    String location =
        Files.createSymbolicLink(root.resolve("5%"), root.resolve("50%")).toUri().toString();
    Lake lake = new LakeLocations(location, "objects", List.of());

    assertThatThrownBy(() -> DataFiles.in(lake, location + name))
        .hasMessageContaining("t/_delta_log/0.json");
  }

  @Test
  void aFoldersValuesDoNotDependOnHowItsUriIsEncoded(@TempDir Path root) {
    Lake lake = new LakeLocations("file://" + root, "objects", List.of());

    String path = lake.open("file://" + root + "/name=a%252Fb/ok%3Dtrue").pathOf("a.csv");

    assertThat(Partitions.in(path)).isEqualTo(Partitions.in("name=a%2Fb/ok=true/a.csv"));
  }

  @Test
  void anExportBelowAFileIsRefused(@TempDir Path root) throws IOException {
    Files.writeString(root.resolve("a.csv"), "ts");
    Lake lake = new LakeLocations("file://" + root, "objects", List.of());
    DataFiles.requireNoFileInTheWay(lake, "file://" + root + "/a/_x");

    assertThatThrownBy(() -> DataFiles.requireNoFileInTheWay(lake, "file://" + root + "/a.csv/_x"))
        .hasMessageContaining("a.csv is a file");
  }

  @Test
  void soIsOneBelowHundredsOfFolders(@TempDir Path root) {
    Lake lake = new LakeLocations("file://" + root, "objects", List.of());

    assertThatThrownBy(
            () -> DataFiles.requireNoFileInTheWay(lake, "file://" + root + "/a".repeat(200)))
        .hasMessageContaining("100 folders deep");
  }

  @ParameterizedTest
  @CsvSource({"'', r1f", "x/, r1f", "'a\nb/c/', r1f", "beam-temp-1/, r1f"})
  void aReadersExportIsNeverReadAndCanBePassedOver(String place, String id) {
    MemoryLake.Folder folder = new MemoryLake().open("lake");
    var export = new DataFiles.Exported("", id, 7);
    String part = export.name(2, 0);
    folder.put(place + part, new byte[3]);
    folder.put(place + "manifest.json", bytes("{'files': [{'path': '" + part + "', 'bytes': 3}]}"));
    assertThatThrownBy(() -> DataFiles.in(_ -> folder, "lake"))
        .hasMessageContaining("may not write");

    folder.put("a.csv", new byte[1]);
    folder.put(place + "." + export.name(2, 1) + ".7f.draft", new byte[1]);
    folder.put(place + "._SUCCESS.7f.draft", new byte[0]);
    var _ = folder.draft(place + export.name(2, 2), new byte[1]);
    DataFiles.Found found = DataFiles.in(_ -> folder, "lake");
    assertThat(found.files()).extracting(LakeFolder.Version::name).containsExactly("a.csv");
    assertThatThrownBy(() -> found.requireNonePassedOver(BackfillGuards.Advice.REQUEST))
        .hasMessageContainingAll("may not write", "skipReaders");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "part-00000-varve-r1f-7-2.zstd.parquet",
        "part-00000-varve-%721f-7-2.zstd.parquet",
        "link"
      })
  void norIsOneOfItsFilesThatIsNamedByItself(String name, @TempDir Path root) throws IOException {
    Files.createSymbolicLink(
        root.resolve("link"),
        Files.writeString(root.resolve("part-00000-varve-r1f-7-2.zstd.parquet"), "x"));
    Lake lake = new LakeLocations("file://" + root, "objects", List.of());

    assertThatThrownBy(() -> DataFiles.in(lake, "file://" + root + "/" + name))
        .hasMessageContaining("may not write");
  }

  private static byte[] bytes(String json) {
    return json.replace('\'', '"').getBytes(StandardCharsets.UTF_8);
  }

  private static List<String> dataAmong(String... names) {
    MemoryLake.Folder folder = new MemoryLake().open("lake");
    Stream.of(names).forEach(name -> folder.put(name, bytes("{}")));
    return DataFiles.in(_ -> folder, "lake").files().stream()
        .map(LakeFolder.Version::name)
        .toList();
  }
}
