package io.varve.meta.recovery;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.varve.base.Clock;
import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.base.Version;
import io.varve.cluster.metadata.ImageObjects;
import io.varve.cluster.metadata.StoredImages;
import io.varve.cluster.node.Identity;
import io.varve.cluster.node.UpgradeMarks;
import io.varve.meta.Beginnings;
import io.varve.meta.UnfinishedCopy;
import io.varve.meta.Verify;
import io.varve.meta.log.Mark;
import io.varve.meta.log.OldSeal;
import io.varve.meta.log.Witness;
import io.varve.meta.recovery.Restore.WouldLose;
import io.varve.objects.MemoryObjectStore;
import io.varve.objects.ObjectStore.ObjectInfo;
import io.varve.objects.ObjectStores;
import io.varve.schema.TableSchema;
import io.varve.segment.EncodedSegment;
import io.varve.segment.SampleRows;
import io.varve.segment.SegmentWriter;
import io.varve.timeline.FileRef;
import io.varve.timeline.Node;
import io.varve.timeline.ObjectKeys;
import io.varve.timeline.StoredSegment;
import io.varve.timeline.Timeline;
import io.varve.timeline.catalog.Catalog;
import io.varve.timeline.catalog.CatalogImage;
import io.varve.timeline.catalog.NeededFile;
import io.varve.timeline.command.Command;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RecoveryTest {
  private static final TableSchema SCHEMA = SampleRows.schema(List.of());

  private final MemoryObjectStore objects = new MemoryObjectStore();
  private final Witness witness = new Witness(objects, Clock.SYSTEM);
  private final Catalog catalog = new Catalog();
  private final Random random = new Random(1);
  private final long session = apply(new Command.OpenSession(1, "w", Node.WRITER, "h:1", "h:2"));
  private int batches;

  RecoveryTest() {
    apply(new Command.PutTable(2, "t", SCHEMA));
  }

  private long apply(Command command) {
    return catalog.apply(0, List.of(command)).timeline().commit();
  }

  private String push() {
    EncodedSegment segment =
        SegmentWriter.write(SCHEMA, SampleRows.random(random, 100 + batches, 0));
    String key = ObjectKeys.of(session, batches);
    objects.put(key, segment.bytes());
    var stored = new StoredSegment(new FileRef(key, 0, segment.bytes().length), segment.summary());
    var batch = new Command.Batch("p", batches++, 0, List.of(stored));
    long table = catalog.timeline().requireTable("t").id();
    apply(new Command.Push(random.nextLong(), "t", table, List.of(batch)));
    return key;
  }

  private long backUp(Path dir) {
    long commit = catalog.timeline().commit();
    CatalogImage image = catalog.image();
    apply(new Command.KeepBackup(random.nextLong(), commit, image.timeline().nextOrigin()));
    StoredImages.backups(objects).write(commit, image, dir.resolve("scratch"));
    return commit;
  }

  private Verify.Report verify(boolean readContents) {
    List<NeededFile> needed = NeededFile.in(catalog.image());
    return new Verify(objects, readContents).run(needed, () -> needed);
  }

  private void flipAByte(String key) {
    byte[] bytes = objects.get(key).clone();
    bytes[bytes.length / 2] ^= 1;
    objects.put(key, bytes);
  }

  @Test
  void verifyNamesEachMissingShortAndDamagedFile() {
    push();
    String missing = push();
    String cut = push();
    String damaged = push();
    objects.put(ObjectKeys.of(session, 99), new byte[7]);
    assertThat(verify(true).faults()).isEmpty();

    objects.delete(missing);
    objects.put(cut, Arrays.copyOf(objects.get(cut), 10));
    flipAByte(damaged);

    Verify.Report report = verify(true);
    assertThat(report.faults())
        .extracting(f -> f.file().key())
        .containsExactly(missing, cut, damaged);
    assertThat(report.otherBytes()).isEqualTo(7);
    assertThat(verify(false).faults()).hasSize(2);
  }

  @Test
  void aFileThatDiedDuringVerifyIsNoFault() {
    objects.delete(push());
    Timeline before = catalog.timeline();
    apply(new Command.DropTable(3, "t"));

    assertThat(
            new Verify(objects, true)
                .run(NeededFile.in(before), () -> NeededFile.in(catalog.timeline()))
                .faults())
        .isEmpty();
  }

  @Test
  void restorePassesOverADamagedBackupAndSaysSo(@TempDir Path dir) throws WouldLose {
    push();
    long older = backUp(dir);
    push();
    backUp(dir);
    flipAByte(objects.list("meta/backups/").getLast().key());

    RestoreReport report = new Restore(objects, null, true, false).run(null);

    assertThat(report.state().timeline().commit()).isEqualTo(older);
    assertThat(report.unnamed()).hasSize(1);
    assertThat(String.join("\n", report.lines()))
        .contains("Skipped a newer backup", "Table t: 100 rows", "p must send again from seq 1");
    assertThat(witness.read().incarnation()).isEqualTo(1);
  }

  @Test
  void nobodyReadsAnotherClustersBackup(@TempDir Path dir) {
    Identity.establishIn(objects, null);
    apply(new Command.Identify(UUID.randomUUID()));
    long foreign = backUp(dir);

    assertThatThrownBy(() -> StoredImages.backups(objects).read(foreign))
        .hasMessageContaining("this storage belongs to cluster");
  }

  @Test
  void anOutageInTheMiddleOfABackupIsNoDamage() throws IOException {
    push();
    var bytes = new ByteArrayOutputStream();
    catalog.image().writeTo(bytes);
    var outage = new VarveException(ErrorCode.UNAVAILABLE, "SlowDown");
    InputStream rest =
        new InputStream() {
          @Override
          public int read() {
            throw outage;
          }

          @Override
          public int read(byte[] into, int offset, int length) {
            throw outage;
          }
        };
    InputStream half = new ByteArrayInputStream(bytes.toByteArray(), 0, bytes.size() / 2);

    assertThatThrownBy(() -> CatalogImage.readFrom(new SequenceInputStream(half, rest)))
        .isSameAs(outage);
  }

  @Test
  void aRestoreCanChooseItsBackupAndGoElsewhere(@TempDir Path dir) throws WouldLose {
    String kept = push();
    long older = backUp(dir);
    push();
    long newer = backUp(dir);
    List<ObjectInfo> before = objects.list("");
    MemoryObjectStore elsewhere = new MemoryObjectStore();

    new Restore(objects, older, false, false).copyTo(elsewhere);

    assertThat(objects.list("")).isEqualTo(before);
    assertThat(elsewhere.list(ObjectKeys.PREFIX)).extracting(ObjectInfo::key).containsExactly(kept);
    assertThat(Identity.storedIn(elsewhere)).isNotNull();
    List<NeededFile> copied = NeededFile.in(History.read(elsewhere).latest());
    assertThat(copied).hasSize(1);
    assertThat(new Verify(elsewhere, true).run(copied, () -> copied).faults()).isEmpty();
    assertThatThrownBy(() -> new Restore(objects, null, true, false).copyTo(elsewhere))
        .hasMessageContaining("already holds a cluster");
    assertThatThrownBy(() -> new Restore(objects, newer + 1, false, false).run(null))
        .hasMessageContaining(List.of(newer, older).toString());
  }

  @Test
  void noRestorePassesADamagedFileInSilence(@TempDir Path dir) {
    String damaged = push();
    backUp(dir);
    flipAByte(damaged);
    Restore restore = new Restore(objects, null, true, false);

    assertThatThrownBy(() -> restore.copyTo(new MemoryObjectStore()))
        .isInstanceOf(WouldLose.class)
        .hasMessageContaining(damaged);
    assertThatThrownBy(() -> restore.run(null))
        .isInstanceOf(WouldLose.class)
        .hasMessageContaining(damaged);
  }

  @Test
  void aResumedCopyReplacesWhatWasCopiedDamaged(@TempDir Path dir) throws WouldLose {
    String key = push();
    backUp(dir);
    MemoryObjectStore target = unfinishedCopy();
    target.put(key, new byte[objects.get(key).length]);

    new Restore(objects, null, true, false).copyTo(target);

    assertThat(target.get(key)).isEqualTo(objects.get(key));
  }

  @Test
  void aCopyKeepsOldReleasesAwayAsItsOriginalDoes(@TempDir Path dir) throws WouldLose {
    push();
    backUp(dir);
    new UpgradeMarks(objects).add(Version.PROTOCOL);
    MemoryObjectStore target = new MemoryObjectStore();

    new Restore(objects, null, true, false).copyTo(target);

    assertThat(new UpgradeMarks(target).latest()).isEqualTo(Version.PROTOCOL);
  }

  @Test
  void noClusterIsFoundedOnAFolderThatHasOnlyData(@TempDir Path dir) throws IOException {
    assertThat(UnfinishedCopy.objectionTo(ObjectStores.open(dir.toString()))).isNull();
    Path file = dir.resolve(ObjectKeys.of(1, 1));
    Files.createDirectories(file.getParent());
    Files.createFile(file);

    assertThat(UnfinishedCopy.objectionTo(ObjectStores.open(dir.toString())))
        .contains("no metadata");
  }

  @Test
  void noClusterIsFoundedOnAnUnfinishedCopyOrMove(@TempDir Path dir) {
    String key = push();
    backUp(dir);
    MemoryObjectStore moved = new MemoryObjectStore();
    assertThat(UnfinishedCopy.objectionTo(moved)).isNull();
    moved.put(key, objects.get(key));

    assertThat(UnfinishedCopy.objectionTo(moved)).contains("no metadata");
    assertThat(UnfinishedCopy.objectionTo(unfinishedCopy())).contains("restore --to");
  }

  private MemoryObjectStore unfinishedCopy() {
    AtomicBoolean killed = new AtomicBoolean();
    var target =
        new MemoryObjectStore() {
          @Override
          public void put(String key, byte[] contents) {
            super.put(key, contents);
            setFailing(!killed.getAndSet(true));
          }
        };
    assertThatThrownBy(() -> new Restore(objects, null, true, false).copyTo(target))
        .hasMessageContaining("set to fail");
    target.setFailing(false);
    return target;
  }

  @Test
  void aCopyCanGiveUpAFileThatCannotBeRead(@TempDir Path dir) throws WouldLose {
    String unreadable = push();
    String sound = push();
    backUp(dir);
    var source =
        new MemoryObjectStore() {
          @Override
          public byte[] get(String key) {
            if (key.equals(unreadable)) {
              throw new VarveException(ErrorCode.DAMAGED, "It cannot be read, although others can");
            }
            return super.get(key);
          }
        };
    objects.list("").forEach(each -> source.put(each.key(), objects.get(each.key())));
    MemoryObjectStore target = new MemoryObjectStore();

    RestoreReport report = new Restore(source, null, true, true).copyTo(target);

    assertThat(report.faults()).extracting(fault -> fault.file().key()).containsExactly(unreadable);
    assertThat(target.has(sound)).isTrue();
  }

  @Test
  void aBackupIsReadFromABucketThatListsOnlyWholeFolders(@TempDir Path dir) throws WouldLose {
    var express =
        new MemoryObjectStore() {
          @Override
          public List<ObjectInfo> list(String prefix) {
            assertThat(prefix).endsWith("/");
            return super.list(prefix);
          }
        };
    StoredImages.backups(express)
        .write(catalog.timeline().commit(), catalog.image(), dir.resolve("scratch"));

    assertThat(new Restore(express, null, true, false).run(null).state().timeline().tables())
        .hasSize(1);
  }

  @Test
  void aRestoreOfAnOldCopyReusesNoCommitThatANodeHasSeen(@TempDir Path dir) throws WouldLose {
    backUp(dir);
    long seen = (3L << 46) + 100;

    new Restore(objects, null, true, false).run(null, _ -> seen);

    assertThat(witness.read().commit()).isGreaterThan(seen);
    assertThat(witness.read().incarnation()).isEqualTo(4);
    assertThat(History.read(objects).isWhole()).isTrue();
  }

  @Test
  void norOneThatOnlyStoppedNodesHaveSeen(@TempDir Path dir) throws WouldLose {
    backUp(dir);
    MemoryObjectStore copy = new MemoryObjectStore();
    objects.list("").forEach(each -> copy.put(each.key(), objects.get(each.key())));
    new Restore(objects, null, true, false).run(null);

    new Restore(copy, null, true, false).run(null);

    assertThat(new Witness(copy, Clock.SYSTEM).read().commit())
        .as("the commit that the copy begins with")
        .isGreaterThan(witness.read().commit());
  }

  @Test
  void verifyNoticesStorageThatEndsBeforeTheCluster(@TempDir Path dir) {
    backUp(dir);
    push();

    assertThat(Inspection.of(objects, catalog.timeline()).problems())
        .anyMatch(problem -> problem.contains("but the cluster has acknowledged"));
  }

  @Test
  void verifyDescribesWhatStorageHoldsIfNoNodeHasAnythingAsNew(@TempDir Path dir) {
    Timeline old = catalog.timeline();
    push();
    long stored = backUp(dir);

    assertThat(Inspection.of(objects, old).timeline().commit()).isEqualTo(stored);
  }

  @Test
  void aPreviewOrAMissingBackupChangesNothing(@TempDir Path dir) throws WouldLose {
    Mark before = witness.read();
    assertThatThrownBy(() -> new Restore(objects, null, true, false).run(null))
        .hasMessageContaining("no readable backup");
    backUp(dir);
    new Restore(objects, null, true, false).preview();

    assertThat(witness.read()).isEqualTo(before);
  }

  @Test
  void aRestoreOfAnOldReleaseThatWasCutShortRunsAgainAndASecondReusesNoNumber(@TempDir Path dir)
      throws WouldLose {
    push();
    long backup = backUp(dir);
    OldSeal.put(objects);
    // It had also stored the state to begin with, which no mark names.
    String unnamed = "meta/incarnations/0000000000000000001";
    ImageObjects.write(objects, unnamed, new Catalog().image()::writeTo, dir.resolve("scratch"));
    Mark seal = witness.read();
    assertThat(seal.kind()).isEqualTo(Mark.Kind.SEAL);
    assertThat(new Restore(objects, null, true, false).run(seal).state().timeline().commit())
        .isEqualTo(backup);
    Timeline first = new Beginnings(objects).read(witness.read()).timeline();
    assertThat(NeededFile.in(first)).hasSize(1);
    assertThat(objects.has(unnamed)).isFalse();
    new Restore(objects, null, true, false).run(null);
    Timeline second = new Beginnings(objects).read(witness.read()).timeline();

    assertThat(second.commit()).isGreaterThan(first.commit());
    assertThat(second.nextOrigin()).isGreaterThan(first.nextOrigin());
  }
}
