package io.varve.meta;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.varve.base.ErrorCode;
import io.varve.base.Interval;
import io.varve.base.VarveException;
import io.varve.base.VirtualLoop;
import io.varve.cluster.metadata.ImageObjects;
import io.varve.cluster.metadata.StoredImages;
import io.varve.meta.log.Mark;
import io.varve.meta.log.OldSeal;
import io.varve.meta.log.Witness;
import io.varve.meta.recovery.History;
import io.varve.meta.recovery.Inspection;
import io.varve.meta.recovery.Restore;
import io.varve.meta.recovery.RestoreReport;
import io.varve.objects.HiccupStore;
import io.varve.objects.InterruptedStore;
import io.varve.objects.MemoryObjectStore;
import io.varve.objects.ObjectStore;
import io.varve.objects.ObjectStore.ObjectInfo;
import io.varve.schema.TableSchema;
import io.varve.segment.EncodedSegment;
import io.varve.segment.SampleRows;
import io.varve.segment.SegmentWriter;
import io.varve.timeline.Change;
import io.varve.timeline.Entry;
import io.varve.timeline.FileRef;
import io.varve.timeline.JobSpec;
import io.varve.timeline.Node;
import io.varve.timeline.ObjectKeys;
import io.varve.timeline.StoredSegment;
import io.varve.timeline.Timeline;
import io.varve.timeline.catalog.CatalogImage;
import io.varve.timeline.catalog.NeededFile;
import io.varve.timeline.command.Command;
import io.varve.timeline.command.Outcome;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** One seed's steps on a cluster's storage, and a model of what that must hold after each. */
final class StorageLife {
  private static final TableSchema SCHEMA = SampleRows.schema(List.of());
  static final EncodedSegment SEGMENT =
      SegmentWriter.write(SCHEMA, SampleRows.random(new Random(1), 3, 0));
  private static final Interval BUCKET =
      SCHEMA.segmentGranularity().bucketOf(SEGMENT.summary().minTime());

  private final Random random;
  private final Path dir;
  private final VirtualLoop time = new VirtualLoop();
  private final HiccupStore objects = new HiccupStore(time);
  private final List<String> story = new ArrayList<>();

  /** The model: by commit, the last being current. Going back forgets all after a backup. */
  private final TreeMap<Long, Contents> model = new TreeMap<>();

  private StoredLeader leader;
  private long session;
  private long uploads;

  /** The keys of the table's files, of each correction's input, and of each snapshot's files. */
  record Contents(
      List<String> table, Map<Long, Undoable> history, Map<Long, List<String>> snapshots) {
    Contents with(List<String> files) {
      return new Contents(files, history, snapshots);
    }

    List<String> all() {
      List<String> keys = new ArrayList<>(table);
      history.values().forEach(each -> keys.addAll(each.input()));
      snapshots.values().forEach(keys::addAll);
      return keys;
    }
  }

  record Undoable(List<String> input, String output) {}

  StorageLife(long seed, Path dir) {
    this.random = new Random(seed);
    this.dir = dir;
    leader = new StoredLeader(objects, time, null, dir, seed);
    model.put(0L, new Contents(List.of(), Map.of(), Map.of()));
    openSession();
    done(new Command.PutTable(random.nextLong(), "t", SCHEMA));
    time.run(0);
  }

  List<String> story() {
    return story;
  }

  ObjectStore storage() {
    return objects;
  }

  /** What the replica's disk holds now. */
  byte[] disk() {
    return leader.disk();
  }

  long wallMillis() {
    return time.wallMillis();
  }

  void step() {
    switch (random.nextInt(16)) {
      case 0, 1 -> push();
      case 2, 3 -> correct();
      case 4 -> undo();
      case 5 -> nameOrDropSnapshot();
      case 6 -> backUp();
      case 7 -> pass(random.nextInt(100_000));
      case 8 -> pushIntoAnOutage();
      case 9 -> loseDiskAndRestore();
      case 10, 11 -> goBack();
      case 12 -> copy();
      case 13 -> loseAFileForAWhile();
      case 14 -> damageMetadataForAWhile();
      default -> merge();
    }
  }

  /** One of the steps that few clusters ever see. */
  void rareStep() {
    switch (random.nextInt(6)) {
      case 0 -> goBackToTheNewest();
      case 1 -> restoreThroughAHiccup();
      case 2 -> acceptALoss();
      case 3 -> finishAnOldRestore();
      case 4 -> loseMetadataForAWhile();
      default -> erase(() -> {});
    }
  }

  /** Storage alone gives the model's contents, and so does each backup that it lists. */
  void check() {
    History history = History.read(objects);
    assertThat(history.isWhole()).as("the way to the last commit").isTrue();
    assertHolds(objects, history.latest(), now());
    assertHolds(objects, leader.image(), now());
    assertThat(history.backups()).isNotEmpty();
    for (StoredImages.Stored backup : history.backups()) {
      assertHolds(
          objects, StoredImages.backups(objects).read(backup.number()), at(backup.number()));
    }
    assertThat(verify()).isEmpty();
  }

  static void assertHolds(ObjectStore storage, CatalogImage image, Contents expected) {
    assertThat(keysIn(image.timeline())).containsExactlyInAnyOrderElementsOf(expected.table());
    assertThat(image.history("t").changes().stream().map(Change::commit))
        .containsExactlyInAnyOrderElementsOf(expected.history().keySet());
    assertThat(image.snapshots().snapshots()).hasSameSizeAs(expected.snapshots().keySet());
    expected
        .snapshots()
        .forEach((commit, keys) ->
            assertThat(keysIn(image.input(commit))).containsExactlyInAnyOrderElementsOf(keys));
    assertThat(expected.all()).as("files of " + image.timeline().commit()).allMatch(storage::has);
  }

  private static List<String> keysIn(Timeline timeline) {
    return NeededFile.in(timeline).stream().map(each -> each.file().key()).toList();
  }

  private List<String> verify() {
    Inspection found = Inspection.of(objects, leader.image().timeline());
    List<String> faults = new ArrayList<>(found.problems());
    new Verify(objects, false)
        .run(found.files(), found::files)
        .faults()
        .forEach(fault -> faults.add(fault.file().key()));
    return faults;
  }

  // Ordinary work

  void push() {
    StoredSegment segment = upload();
    leader.submit(pushOf(segment));
    record(now().with(plus(now().table(), List.of(segment.file().key()))));
    note("push");
  }

  private Command pushOf(StoredSegment segment) {
    long table = leader.image().timeline().requireTable("t").id();
    var batch = new Command.Batch(null, 0, 0, List.of(segment));
    return new Command.Push(random.nextLong(), "t", table, List.of(batch));
  }

  /** A batch without rows that makes a producer known. */
  void pushAs(String producer) {
    long table = leader.image().timeline().requireTable("t").id();
    var batch = new Command.Batch(producer, 0, 0, List.of());
    leader.submit(new Command.Push(random.nextLong(), "t", table, List.of(batch)));
  }

  void startAStore(String name) {
    done(new Command.OpenSession(random.nextLong(), name, Node.STORE, "s:1", "s:2"));
  }

  void correct() {
    long lock =
        done(new Command.LockReplace(random.nextLong(), "t", BUCKET, null, Duration.ofMinutes(1)));
    StoredSegment output = upload();
    leader.submit(new Command.StagePart(lock, 0, List.of(output)));
    leader.submit(new Command.CommitReplace(lock, null));
    String key = output.file().key();
    Map<Long, Undoable> history = new TreeMap<>(now().history());
    history.put(commit(), new Undoable(now().table(), key));
    record(new Contents(List.of(key), history, now().snapshots()));
    note("correction");
  }

  /** Rewrites the latest push, whose file then dies unless something keeps it. */
  private void merge() {
    push();
    pass(random.nextInt(3) * 20_000L);
    mergeTheLastPush();
  }

  void backUp() {
    note("backup " + leader.backUp());
  }

  void mergeTheLastPush() {
    Entry entry = lastEntry();
    StoredSegment output = upload();
    var swap = new Command.Swap(BUCKET.start(), List.of(entry.key()), List.of(output));
    leader.submit(new Command.Merge(random.nextLong(), "t", List.of(swap)));
    record(now().with(swapped(entry.stored().file().key(), List.of(output.file().key()))));
    note("merge");
  }

  private void undo() {
    TreeMap<Long, Undoable> history = new TreeMap<>(now().history());
    Map.Entry<Long, Undoable> last = history.pollLastEntry();
    if (last != null) {
      done(new Command.Undo(random.nextLong(), "t", last.getKey(), "someone", false));
      List<String> table = swapped(last.getValue().output(), last.getValue().input());
      record(new Contents(table, history, now().snapshots()));
      note("undo");
    }
  }

  private void nameOrDropSnapshot() {
    Map<Long, List<String>> snapshots = Map.of();
    if (now().snapshots().isEmpty()) {
      snapshots = Map.of(done(new Command.PutSnapshot(random.nextLong(), "s")), now().table());
    } else {
      done(new Command.DropSnapshot(random.nextLong(), "s"));
    }
    record(new Contents(now().table(), now().history(), snapshots));
    note("snapshot");
  }

  /** An erasure waits for a snapshot, which keeps its files, through the loss of every disk. */
  void eraseBesideASnapshot() {
    push();
    nameOrDropSnapshot();
    erase(() -> {
      loseDiskAndRestore();
      copy();
      pass(20 * 60_000);
    });
  }

  private void erase(Runnable whileASnapshotHoldsItUp) {
    push();
    var _ = eraseTheLastPush(whileASnapshotHoldsItUp, () -> {});
  }

  /** Returns the key of the erased file. */
  String eraseTheLastPush(Runnable eachMinute) {
    return eraseTheLastPush(() -> {}, eachMinute);
  }

  /** Afterwards, no catalog in storage tells of the erased segment, unless a snapshot has it. */
  private String eraseTheLastPush(Runnable whileASnapshotHoldsItUp, Runnable eachMinute) {
    Entry erased = lastEntry();
    leader.backUp();
    var _ = catchThrowable(() -> new Restore(stoppedBy(this::kill), null, false, false).run(null));
    resumeIfRestored(commit());
    var spec =
        new JobSpec(
            "t",
            Interval.ALL,
            null,
            null,
            JobSpec.Kind.DELETE,
            JobSpec.Mode.FINAL,
            upload().file(),
            "DELETE FROM t",
            null,
            null);
    long job = done(new Command.SubmitJob(random.nextLong(), spec));
    long lock = done(new Command.ClaimJob(random.nextLong(), job, session));
    StoredSegment rest = upload();
    var edit = new Command.Edit(BUCKET.start(), lastEntry().key(), List.of(rest));
    leader.submit(new Command.StageEdits(lock, 0, List.of(edit)));
    leader.submit(new Command.CommitReplace(lock, null));
    String key = erased.stored().file().key();
    record(new Contents(swapped(key, List.of(rest.file().key())), Map.of(), now().snapshots()));

    if (!now().snapshots().isEmpty()) {
      pass(20 * 60_000);
      assertNoStoredTableHas(objects, key);
      whileASnapshotHoldsItUp.run();
      assertThat(requireNonNull(leader.image().timeline().job(job)).purging()).isTrue();
      check();
      done(new Command.DropSnapshot(job, "s"));
      record(new Contents(now().table(), now().history(), Map.of()));
    }
    for (int minutes = 0; requireNonNull(leader.image().timeline().job(job)).purging(); minutes++) {
      assertThat(minutes).as("minutes until the erasure is complete").isLessThan(20);
      eachMinute.run();
      pass(60_000);
    }
    assertNoStoredTableHas(objects, key);
    note("erased");
    return key;
  }

  static void assertNoStoredTableHas(ObjectStore objects, String key) {
    for (ObjectInfo object : objects.list("meta/")) {
      if (new String(objects.get(object.key()), ISO_8859_1).startsWith("VVCA")) {
        assertThat(keysIn(ImageObjects.read(objects, object.key()).timeline()))
            .as(object.key())
            .doesNotContain(key);
      }
    }
  }

  private Entry lastEntry() {
    return leader.image().timeline().requireTable("t").buckets().getFirst().committed().getLast();
  }

  private void pass(long millis) {
    time.run(millis);
    note("time");
  }

  // Faults

  /** The entry is in the replica's snapshot and in no mark, until the next run acknowledges it. */
  private void pushIntoAnOutage() {
    StoredSegment segment = upload();
    objects.setFailing(true);
    assertThat(catchThrowable(() -> leader.submit(pushOf(segment)))).isNotNull();
    objects.setFailing(false);
    leader = new StoredLeader(objects, time, leader.kill(), dir, random.nextLong());
    record(now().with(plus(now().table(), List.of(segment.file().key()))));
    note("unacknowledged push");
  }

  private void loseDiskAndRestore() {
    leader.kill();
    Mark still = last();
    Runnable meanwhile = random.nextBoolean() ? this::kill : this::overtakeWithoutDisks;
    Throwable failure =
        catchThrowable(() -> new Restore(stoppedBy(meanwhile), null, true, false).run(still));
    if (last().equals(still)) {
      assertThat(failure).hasMessage("killed");
      restore(new Restore(objects, null, true, false));
    }
    resumeIfRestored(commit());
    note("restored");
  }

  private void overtakeWithoutDisks() {
    restore(new Restore(objects, null, true, false));
    leader = new StoredLeader(objects, time, null, dir, random.nextLong());
    openSession();
    push();
    note("overtaken");
  }

  private void goBack() {
    long backup = anyBackup();
    long[] reached = {backup};
    Runnable overtake =
        () -> {
          resumeIfRestored(backup);
          reached[0] = anyBackup();
          restore(new Restore(objects, reached[0], false, false));
          resumeIfRestored(reached[0]);
          push();
          note("overtaken");
        };
    Runnable pause =
        () -> {
          resumeIfRestored(backup);
          merge();
          pass(random.nextBoolean() ? 130_000 : 800_000);
        };
    Runnable meanwhile = anyOf(List.of(this::kill, overtake, pause));
    Throwable failure =
        catchThrowable(() -> new Restore(stoppedBy(meanwhile), backup, false, false).run(null));
    requireNoBug(failure);
    if (resumeIfRestored(backup)) {
      note("went back");
    }
  }

  void goBackToTheNewest() {
    long newest = History.read(objects).backups().getLast().number();
    restore(new Restore(objects, null, false, false));
    assertThat(resumeIfRestored(newest)).isTrue();
    note("forced");
  }

  /** The leader backs up before one of the restore's calls, and commits before its first write. */
  void goBackBesideABackup(int call) {
    ObjectStore busy = new InterruptedStore(objects, 0, this::push);
    AtomicInteger calls = new AtomicInteger();
    InvocationHandler handler =
        (_, method, arguments) -> {
          if (calls.getAndIncrement() == call) {
            leader.backUp();
          }
          return method.invoke(busy, arguments);
        };
    Class<?>[] types = {ObjectStore.class};
    var store = (ObjectStore) Proxy.newProxyInstance(getClass().getClassLoader(), types, handler);
    leader.backUp();
    push();

    restore(new Restore(store, null, false, false));

    assertThat(last().kind()).isEqualTo(Mark.Kind.OPEN);
  }

  /** The leader deletes the backup and one of its files, just before the restore holds them. */
  void goBackToABackupThatEnds(boolean copies) {
    push();
    String key = now().table().getLast();
    long backup = leader.backUp();
    Runnable outlive =
        () -> {
          mergeTheLastPush();
          for (int hours = 0; objects.has(key); hours++) {
            assertThat(hours).as("hours until the file is deleted").isLessThan(100);
            push();
            pass(3_600_000);
          }
        };
    var restore = new Restore(new InterruptedStore(objects, 0, outlive), backup, false, false);

    Throwable failure =
        catchThrowable(
            copies ? () -> restore.copyTo(new MemoryObjectStore()) : () -> restore.run(null));

    assertThat(failure).hasMessageContaining("no longer keeps that state");
    check();
  }

  /** Whether or not it says that it failed, it has either taken effect or changed nothing. */
  private void restoreThroughAHiccup() {
    Long backup = random.nextBoolean() ? anyBackup() : null;
    Mark before = last();
    objects.loseReplyAfter(random.nextInt(30));
    Throwable failure =
        catchThrowable(() -> new Restore(objects, backup, backup == null, false).run(null));
    objects.loseReplyAfter(-1);
    if (failure != null) {
      assertThat(failure).hasMessageContaining("timed out");
      note("hiccup");
    }
    if (!resumeIfRestored(backup == null ? commit() : backup)) {
      assertThat(failure).isNotNull();
      assertThat(last()).isEqualTo(before);
    }
  }

  private void acceptALoss() {
    push();
    String key = anyOf(now().all());
    objects.delete(key);
    Restore restore = new Restore(objects, null, true, true);
    assertThat(restore.preview().faults())
        .extracting(each -> each.file().key())
        .containsExactly(key);
    restore(restore);
    objects.put(key, SEGMENT.bytes());
    assertThat(resumeIfRestored(commit())).isTrue();
    note("accepted a loss");
  }

  private void finishAnOldRestore() {
    leader.backUp(); // An old seal names no beginning, and this incarnation's has a name.
    OldSeal.put(objects);
    restore(new Restore(objects, null, true, false));
    assertThat(resumeIfRestored(commit())).isTrue();
    note("sealed");
  }

  /** Without the last mark, only a replica's log knows what is missing. */
  private void loseMetadataForAWhile() {
    String lastMark = objects.list("meta/witness/").getLast().key();
    String key =
        anyOf(
            objects.list("meta/").stream()
                .map(ObjectInfo::key)
                .filter(each -> !each.equals(lastMark))
                .toList());
    byte[] sound = objects.get(key);
    objects.delete(key);
    assertRestoreIsWholeOrSaysSo(key);
    objects.put(key, sound);
    note("lost metadata");
  }

  private void copy() {
    MemoryObjectStore target = new MemoryObjectStore(time);
    Long backup = random.nextBoolean() ? anyBackup() : null;
    if (backup == null) {
      push(); // A file that no backup keeps.
    }
    Contents expected = backup == null ? now() : at(backup);
    Restore restore = new Restore(objects, backup, backup == null, false);
    Runnable slowCopy =
        () -> {
          if (!objects.list("meta/holds/").isEmpty()) {
            mergeAllPushedAndWait();
          }
        };
    var stopped =
        new InterruptedStore(target, random.nextInt(20), anyOf(List.of(this::kill, slowCopy)));
    Throwable failure = catchThrowable(() -> restore.copyTo(stopped));
    if (failure != null) {
      assertThat(failure).hasMessage("killed");
      if (new Witness(target, time).isBlank()) {
        assertThat(catchThrowable(() -> restore.copyTo(target))).isNull();
      }
    }
    History copied = History.read(target);
    assertThat(copied.isWhole()).isTrue();
    assertHolds(target, copied.latest(), expected);
    note("copied");
  }

  void mergeAllPushedAndWait() {
    correct();
    undo();
    List<String> inputs = new ArrayList<>(now().table());
    now().history().values().forEach(each -> inputs.remove(each.output()));
    for (var bucket : leader.image().timeline().requireTable("t").buckets()) {
      for (var entry : bucket.committed()) {
        if (inputs.contains(entry.stored().file().key())) {
          StoredSegment output = upload();
          var swap = new Command.Swap(BUCKET.start(), List.of(entry.key()), List.of(output));
          leader.submit(new Command.Merge(random.nextLong(), "t", List.of(swap)));
          record(now().with(swapped(entry.stored().file().key(), List.of(output.file().key()))));
        }
      }
    }
    pass(200_000);
  }

  private void loseAFileForAWhile() {
    if (!now().all().isEmpty()) {
      String key = anyOf(now().all());
      Mark before = last();
      objects.delete(key);

      assertThat(verify()).containsExactly(key);
      Restore restore = new Restore(objects, null, true, false);
      assertThat(catchThrowable(() -> restore.run(null))).isInstanceOf(Restore.WouldLose.class);
      assertThat(catchThrowable(() -> restore.copyTo(new MemoryObjectStore())))
          .isInstanceOf(Restore.WouldLose.class);
      assertThat(last()).isEqualTo(before);

      objects.put(key, SEGMENT.bytes());
      note("refused a loss");
    }
  }

  /** Whichever object it is, a restore gives all that was acknowledged, or says that it cannot. */
  private void damageMetadataForAWhile() {
    ObjectInfo object = anyOf(objects.list("meta/"));
    byte[] sound = objects.get(object.key());
    objects.put(object.key(), new byte[random.nextInt(2) * sound.length]);
    objects.put(object.key() + ".keep", sound);

    assertRestoreIsWholeOrSaysSo(object.key());
    objects.put(object.key(), sound);
    objects.delete(object.key() + ".keep");
    note("damaged");
  }

  private void assertRestoreIsWholeOrSaysSo(String key) {
    List<ObjectInfo> before = objects.list("");
    RestoreReport report = new Restore(objects, null, true, false).preview();
    assertThat(objects.list("")).as("storage after a dry run").isEqualTo(before);
    if (report.lines().contains("Lost: no commit that object storage has a record of")) {
      assertHolds(objects, report.state(), now());
    } else {
      assertThat(key).doesNotStartWith("meta/incarnations/");
      assertThat(verify()).isNotEmpty();
    }
  }

  private ObjectStore stoppedBy(Runnable meanwhile) {
    return new InterruptedStore(objects, random.nextInt(12), meanwhile);
  }

  private void kill() {
    note("killed");
    throw new InterruptedStore.Killed();
  }

  private static void requireNoBug(@Nullable Throwable failure) {
    boolean expected =
        failure == null
            || failure instanceof InterruptedStore.Killed
            || (failure instanceof VarveException e && e.code() == ErrorCode.CONFLICT);
    if (!expected) {
      throw new AssertionError(failure);
    }
  }

  private static void restore(Restore restore) {
    assertThat(catchThrowable(() -> restore.run(null))).isNull();
  }

  /** Starts a replica on an empty disk if there is a new incarnation, of the state at a commit. */
  private boolean resumeIfRestored(long from) {
    if (last().kind() != Mark.Kind.OPEN) {
      return false;
    }
    leader.kill();
    model.tailMap(from, false).clear();
    assertHolds(objects, History.read(objects).latest(), now());
    leader = new StoredLeader(objects, time, null, dir, random.nextLong());
    openSession();
    return true;
  }

  // Plumbing

  private void openSession() {
    session = done(new Command.OpenSession(random.nextLong(), "w", Node.WRITER, "h:1", "h:2"));
  }

  private StoredSegment upload() {
    String key = ObjectKeys.of(session, uploads++);
    objects.put(key, SEGMENT.bytes());
    return new StoredSegment(new FileRef(key, 0, SEGMENT.bytes().length), SEGMENT.summary());
  }

  private long done(Command command) {
    return leader.submit(command).expect(Outcome.Done.class).commit();
  }

  long commit() {
    return leader.image().timeline().commit();
  }

  private Mark last() {
    return new Witness(objects, time).read();
  }

  private long anyBackup() {
    return anyOf(History.read(objects).backups()).number();
  }

  Contents now() {
    return model.lastEntry().getValue();
  }

  private Contents at(long commit) {
    return model.floorEntry(commit).getValue();
  }

  private void record(Contents contents) {
    model.put(commit(), contents);
  }

  private List<String> swapped(String gone, List<String> others) {
    return plus(now().table().stream().filter(key -> !key.equals(gone)).toList(), others);
  }

  private static List<String> plus(List<String> some, List<String> others) {
    List<String> all = new ArrayList<>(some);
    all.addAll(others);
    return all;
  }

  private <T> T anyOf(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  private void note(String what) {
    story.add(what);
  }
}
