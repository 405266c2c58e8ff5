package io.varve.meta;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.varve.base.ErrorCode;
import io.varve.base.Interval;
import io.varve.base.VarveException;
import io.varve.base.VirtualLoop;
import io.varve.meta.recovery.History;
import io.varve.objects.MemoryObjectStore;
import io.varve.objects.ObjectStore.Unfinished;
import io.varve.segment.SampleRows;
import io.varve.timeline.FileRef;
import io.varve.timeline.JobSpec;
import io.varve.timeline.Node;
import io.varve.timeline.ObjectKeys;
import io.varve.timeline.catalog.FileAudit;
import io.varve.timeline.command.Command;
import io.varve.timeline.command.Outcome;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What killed processes leave outside the catalog. */
final class ReaperTest {
  private final VirtualLoop time = new VirtualLoop();
  private final List<Unfinished> uploads = new ArrayList<>();
  private final List<String> localFilesDuringUploads = new ArrayList<>();
  private boolean listsUploads = true;
  private String undeletable = "";
  @TempDir private Path dir;

  private final MemoryObjectStore objects =
      new MemoryObjectStore(time) {
        @Override
        public List<Unfinished> unfinished(String prefix) {
          if (!listsUploads) {
            throw new VarveException(ErrorCode.UNAVAILABLE, "403");
          }
          return uploads.stream().filter(upload -> upload.key().startsWith(prefix)).toList();
        }

        @Override
        public void delete(String key) {
          if (key.equals(undeletable)) {
            throw new VarveException(ErrorCode.UNAVAILABLE, "403 for " + key);
          }
          super.delete(key);
        }

        @Override
        public void abort(Unfinished upload) {
          uploads.remove(upload);
        }

        @Override
        public void put(String key, FileChannel file) {
          localFilesDuringUploads.addAll(List.of(dir.toFile().list()));
          super.put(key, file);
        }
      };

  private StoredLeader leader;
  private long session;

  @BeforeEach
  void start() {
    leader = new StoredLeader(objects, time, null, dir, 1);
    session = done(new Command.OpenSession(1, "w", Node.WORKER, "h:1", "h:2"));
    done(new Command.PutTable(2, "t", SampleRows.schema(List.of())));
  }

  @Test
  void anUploadIsAbortedAfterAnHourWhetherOrNotStorageSaysWhenItBegan() {
    Instant now = Instant.ofEpochMilli(time.wallMillis());
    uploads.add(new Unfinished("data/a", "old", now.minus(Duration.ofHours(2))));
    uploads.add(new Unfinished("data/b", "new", now));
    uploads.add(new Unfinished("meta/backups/c", "ageless", null));

    time.run(Duration.ofMinutes(59).toMillis());
    assertThat(uploads).extracting(Unfinished::id).containsExactly("new", "ageless");
    time.run(Duration.ofMinutes(7).toMillis());
    assertThat(uploads).isEmpty();
  }

  @Test
  void anErasureOutlastsUnfinishedUploads() {
    uploads.add(new Unfinished("data/a", "a", Instant.ofEpochMilli(time.wallMillis())));
    uploads.add(new Unfinished("meta/backups/b", "b", null));
    long erasure = erase();

    runUntil(() -> isComplete(erasure));
    assertThat(uploads).isEmpty();
  }

  @Test
  void anErasureOutlastsAnOrphanThatCameJustBeforeItWasDueButNoLaterOnes() {
    long erasure = erase();
    long[] next = {1};
    long[] beforeDue = {0};

    runUntil(() -> {
      if (leader.image().erasuresDue().isEmpty() && !isComplete(erasure)) {
        beforeDue[0] = next[0];
      }
      objects.put(ObjectKeys.of(session, next[0]++), new byte[1]);
      uploads.add(new Unfinished("data/running", "u" + next[0], null));
      uploads.removeIf(upload -> upload.id().equals("u" + (next[0] - 2)));
      return isComplete(erasure);
    });
    assertThat(objects.has(ObjectKeys.of(session, beforeDue[0]))).isFalse();
  }

  @Test
  void anErasureIsNotCompleteWhileUploadsCannotBeListed() {
    listsUploads = false;
    long erasure = erase();
    time.run(Duration.ofMinutes(10).toMillis());
    assertThat(isComplete(erasure)).isFalse();
    assertThat(objects.list(ObjectKeys.PREFIX)).as("what is condemned").isEmpty();

    listsUploads = true;
    runUntil(() -> isComplete(erasure));
  }

  @Test
  void anObjectThatCannotBeDeletedKeepsNoOtherAndIsNamed() {
    List<String> keys = IntStream.range(1, 2500).mapToObj(n -> ObjectKeys.of(session, n)).toList();
    undeletable = keys.get(5);
    keys.forEach(key -> objects.put(key, new byte[1]));
    done(new Command.CondemnOrphans(keys));
    long erasure = erase();
    time.run(Duration.ofMinutes(5).toMillis());

    assertThat(objects.list(ObjectKeys.PREFIX)).extracting("key").containsExactly(undeletable);
    assertThat(leader.reaper.problem()).contains(undeletable);
    assertThat(isComplete(erasure)).as("while the object may hold its rows").isFalse();

    undeletable = "";
    runUntil(() -> isComplete(erasure));
    assertThat(leader.reaper.problem()).isNull();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aNeededObjectStaysThoughTheCountsHaveMissedIt(boolean onlyABackupNeedsIt) {
    long job = submitErasure();
    String request = ObjectKeys.of(session, 0);
    String orphan = ObjectKeys.of(session, 1);
    objects.put(orphan, new byte[1]);
    leader = new StoredLeader(objects, time, FileAudit.uncounted(leader.kill(), request), dir, 2);
    if (onlyABackupNeedsIt) {
      leader.backUp();
      done(new Command.CancelJob(job));
    }
    done(new Command.CondemnOrphans(List.of(request, orphan)));
    time.run(20_000);

    assertThat(objects.list(ObjectKeys.PREFIX)).extracting("key").containsExactly(request);
    assertThat(leader.reaper.problem()).contains(request, "the request of job " + job);

    leader.submit(new Command.CancelJob(job));
    runUntil(() -> !objects.has(request) && leader.reaper.problem() == null);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anErasureOutlastsWhatTheStoredLogQuotes(boolean marksComeAgain) {
    String value = "zed@example.org";
    var quoting = new JobSpec("t", Interval.ALL, value, null);
    done(new Command.CancelJob(done(new Command.SubmitJob(5, quoting))));
    long erasure = erase();
    done(new Command.RenewLeases());
    leader.backUp();
    Map<String, byte[]> marks = new HashMap<>();
    objects.list("meta/witness/").forEach(each -> marks.put(each.key(), objects.get(each.key())));
    time.run(20_000);
    if (marksComeAgain) {
      marks.forEach(objects::putIfAbsent);
    }

    runUntil(() -> isComplete(erasure));

    assertThat(objects.list(""))
        .noneMatch(each -> new String(objects.get(each.key()), UTF_8).contains(value));
    assertThat(History.read(objects).isWhole()).isTrue();
  }

  @Test
  void aLeaderThatIsKilledDuringABackupLeavesNoLocalCopy() {
    leader.backUp();

    assertThat(objects.list("meta/backups/")).isNotEmpty();
    assertThat(localFilesDuringUploads).isEmpty();
  }

  @Test
  void anErasureWaitsForAStoreThatIsDownUntilItsDiskIsClear() {
    done(new Command.CloseSession(done(new Command.OpenSession(8, "s", Node.STORE, "h:3", "h:4"))));
    long erasure = erase();
    assertWaitsFor("s", erasure);
    leader.unclearDisks.add("h:4");
    done(new Command.OpenSession(9, "s", Node.STORE, "h:3", "h:4"));
    assertWaitsFor("s", erasure);
    leader.unclearDisks.clear();
    runUntil(() -> isComplete(erasure));
    assertThat(leader.reaper.problem()).isNull();
  }

  @Test
  void itWaitsForAReplicaButNotForAStoreThatIsForgotten() {
    done(new Command.CloseSession(done(new Command.OpenSession(8, "s", Node.STORE, "h:3", "h:4"))));
    done(new Command.ForgetNode(9, "s"));
    leader.unclearDisks.add("meta");
    long erasure = erase();
    assertWaitsFor("meta", erasure);
    leader.unclearDisks.clear();
    runUntil(() -> isComplete(erasure));
  }

  private void assertWaitsFor(String node, long erasure) {
    time.run(Duration.ofMinutes(5).toMillis());
    assertThat(isComplete(erasure)).isFalse();
    assertThat(leader.reaper.problem()).contains("the disks of " + node + ", which");
  }

  private long erase() {
    long job = submitErasure();
    leader.submit(new Command.CommitReplace(done(new Command.ClaimJob(4, job, session)), null));
    return job;
  }

  private long submitErasure() {
    var request = new FileRef(ObjectKeys.of(session, 0), 0, 1);
    objects.put(request.key(), new byte[1]);
    var spec =
        new JobSpec(
            "t",
            Interval.ALL,
            null,
            null,
            JobSpec.Kind.DELETE,
            JobSpec.Mode.FINAL,
            request,
            "DELETE FROM t",
            null,
            null);
    return done(new Command.SubmitJob(3, spec));
  }

  private boolean isComplete(long erasure) {
    return requireNonNull(leader.image().timeline().job(erasure)).erasure().complete();
  }

  private void runUntil(BooleanSupplier condition) {
    for (int seconds = 0; !condition.getAsBoolean(); seconds++) {
      assertThat(seconds).as("seconds").isLessThan(180);
      time.run(1000);
    }
  }

  private long done(Command command) {
    return leader.submit(command).expect(Outcome.Done.class).commit();
  }
}
