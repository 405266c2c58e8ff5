package io.varve.timeline.catalog;

import static io.varve.timeline.catalog.World.H;
import static io.varve.timeline.catalog.World.TABLE;
import static io.varve.timeline.catalog.World.THE_HOUR;
import static io.varve.timeline.catalog.World.ids;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.varve.base.ErrorCode;
import io.varve.base.Interval;
import io.varve.known.KnownBug;
import io.varve.timeline.CutDoubts;
import io.varve.timeline.JobSpec;
import io.varve.timeline.Node;
import io.varve.timeline.command.Command;
import io.varve.timeline.command.Outcome;
import io.varve.timeline.command.Outcome.Reason;
import io.varve.timeline.command.RequestKey;
import io.varve.timeline.command.RequestKey.Kind;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class RequestRulesTest {
  private static final RequestKey LOCK = new RequestKey(Kind.LOCK, 1, 2);
  private static final RequestKey STATEMENT = new RequestKey(Kind.STATEMENT, 3, 4);
  private static final RequestKey INSERT = new RequestKey(Kind.INSERT, 7, 8);
  private static final RequestKey JOB = new RequestKey(Kind.JOB, 5, 6);

  private final World world = new World();

  @Test
  void aRepeatHasTheFirstCutHoweverManyOthersCame() {
    long first = announce();
    world.push(H, ids(3, 5));
    for (int other = 10; other < 10_000; other++) {
      world.catalog.apply(
          world.wall, List.of(recall(new RequestKey(Kind.LOCK, other, other), null)));
    }
    world.follower = world.catalog.timeline();
    world.restart();

    assertThat(announce()).isEqualTo(first);
    finish(world.done(lock(first)));

    assertThat(world.rows()).containsExactly(3L, 4L, 10L, 11L);
  }

  @Test
  void aCutThatIsGoneGetsNoSuccessorOnceRowsHaveCome() {
    long first = announce();
    world.done(new Command.WithdrawBackfill(TABLE, first, LOCK.contents()));
    long second = announce();
    world.push(H, ids(3, 5));
    world.done(new Command.AbortReplace(world.done(lock(second)), "its lease expired", false));

    for (int repeat = 0; repeat < 2; repeat++) {
      assertThat(world.refuses(announcement(), Reason.CONFLICT)).contains("start anew");
    }
  }

  @Test
  void aCutThatWaitsForARivalHoldsUpNobody() {
    stream();
    long rival = world.lock(THE_HOUR);
    long first = announce();
    world.done(new Command.NoteEnds(TABLE, first, World.TOPIC_ID, Map.of()));
    assertThat(world.refuses(lock(first), Reason.CONFLICT)).contains("holds");
    world.push(H, ids(3, 5));

    assertThat(world.table().arrivalIndex().find(first).fills()).isFalse();
    world.stage(rival, 0, H, ids(20, 22));
    world.commit(rival);
    finish(world.done(lock(announce())));

    assertThat(world.rows()).containsExactly(3L, 4L, 10L, 11L);
  }

  @Test
  void aLockThatHasCommittedSaysSo() {
    finish(world.done(lock(announce())));

    assertThat(world.refuses(recall(LOCK, null), Reason.CONFLICT)).contains("already committed");
  }

  @Test
  void aFirstTryThatWasNeverLoggedCounts() {
    long before = world.follower.commit();
    world.push(H, ids(3, 5));

    world.refuses(new Command.RecallRequest(LOCK, before, null), Reason.NOT_FOUND);

    world.refuses(announcement(), Reason.CONFLICT);
  }

  @Test
  @KnownBug(id = "N4011", failsWith = "to contain")
  void aFirstTryOfWhichNoRecordIsLeftCounts() {
    CatalogImage backup = world.catalog.image();
    announce();
    world.catalog = new Catalog(backup.restored(world.follower.commit(), List.of()));
    world.follower = world.catalog.timeline();
    long session = world.join("writer", Node.WRITER);
    var rows = world.segment(world.newObject(session), H, ids(3, 5));
    var batch = new Command.Batch(null, 0, 0, List.of(rows));
    world.single(new Command.Push(world.request(), TABLE, world.table().id(), List.of(batch)));
    assertThat(world.rows()).hasSize(2);

    assertThat(world.submit(announcement())).asString().contains("start anew");
  }

  @Test
  void aCutThatWasSlowToBeLoggedEndsIfRowsCameMeanwhile() {
    long before = world.follower.commit();
    world.push(H, ids(3, 5));
    long arrival = announce();

    world.done(new Command.DoubtCut(TABLE, arrival, before).asTryOf(LOCK));

    world.refuses(lock(arrival), Reason.CONFLICT);
    world.refuses(announcement(), Reason.CONFLICT);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void lateEndsMatterOnlyIfTheStreamHasRowsOfThoseHours(boolean ofThoseHours) {
    FakeWriter writer = stream();
    long arrival = announce();
    world.pass(Duration.ofSeconds(2));
    world.done(new Command.NoteEnds(TABLE, arrival, World.TOPIC_ID, Map.of(0, 2L)));
    writer.read(ofThoseHours ? H : H + World.HOUR, 2);
    writer.commit();

    assertThat(world.submit(lock(arrival)) instanceof Outcome.Refused).isEqualTo(ofThoseHours);
  }

  @Test
  void endsThatMayLiePastOpenTransactionsReplaceNoRow() {
    world.refuses(lockAfterMixedEnds(), Reason.CONFLICT);
  }

  @Test
  @KnownBug(id = "N4720", failsWith = "Where Kafka ended")
  void aReplaceGoesAheadBesideTransactionsThatAreTooLargeToRead() {
    world.done(lockAfterMixedEnds());
  }

  @Test
  void aRepeatsSlowQuestionDoesNotMakeItsTasksLate() {
    FakeWriter writer = stream();
    long arrival = announce();
    long noted = world.done(new Command.NoteEnds(TABLE, arrival, World.TOPIC_ID, Map.of(0, 2L)));
    world.done(new Command.ConfirmDefinition(world.taskOf(0).id(), noted));
    world.pass(Duration.ofSeconds(3));

    world.done(new Command.PauseForEnds(TABLE, arrival));
    writer.read(H, 3);
    writer.commit();

    world.done(lock(arrival));
  }

  private Command lockAfterMixedEnds() {
    FakeWriter writer = stream();
    long arrival = announce();
    var mixed = new CutDoubts(true, Map.of());
    world.done(new Command.NoteEnds(TABLE, arrival, World.TOPIC_ID, Map.of(0, 2L), null, mixed, 0));
    writer.read(H, 2);
    writer.commit();
    return lock(arrival);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void aSlowTaskMattersOnlyIfItHasReadPastTheEnds(int read) {
    FakeWriter writer = stream();
    long arrival = announce();
    long noted = world.done(new Command.NoteEnds(TABLE, arrival, World.TOPIC_ID, Map.of(0, 2L)));
    world.pass(Duration.ofSeconds(3));
    writer.read(H, read);
    world.done(new Command.ConfirmDefinition(world.taskOf(0).id(), noted));
    writer.commit();

    assertThat(world.submit(lock(arrival)) instanceof Outcome.Refused).isEqualTo(read > 2);
  }

  @Test
  void anIdIsBoundToItsContentsBeforeItHasAnOutcome() {
    world.refuses(recall(STATEMENT, null), Reason.NOT_FOUND);

    world.refuses(recall(new RequestKey(Kind.STATEMENT, STATEMENT.id(), 5), null), Reason.CONFLICT);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aLateTryDoesNothingOnceAnotherHasEndedItsRequest(boolean refused) {
    var ending = new Outcome.Recalled(1, null, refused ? ErrorCode.NOT_FOUND : null);
    world.refuses(recall(STATEMENT, ending), Reason.NOT_FOUND);
    world.refuses(recall(INSERT, ending), Reason.NOT_FOUND);

    world.submit(new Command.DropTable(world.request(), TABLE).asTryOf(STATEMENT));
    world.submit(world.pushOf(Command.Once.producerOf(INSERT.id()), 0, H, ids(0, 2)));

    assertThat(world.table().buckets()).isEmpty();
    assertThat(world.submit(recall(STATEMENT, null))).isEqualTo(ending);
    assertThat(world.submit(recall(INSERT, null))).isEqualTo(ending);
  }

  @Test
  void anInsertIsRecalledWithItsRowsAndItsCommit() {
    world.refuses(recall(INSERT, null), Reason.NOT_FOUND);
    world.single(world.pushOf(Command.Once.producerOf(INSERT.id()), 0, H, ids(0, 2)));
    long commit = world.follower.commit();
    world.done(new Command.DropTable(world.request(), TABLE));

    assertThat(world.submit(recall(INSERT, null)))
        .isEqualTo(new Outcome.Recalled(commit, 2L, null));
  }

  @Test
  @KnownBug(id = "N3080", failsWith = "the repeat after two busy weeks")
  void anInsertIsRecalledHoweverLateItsRepeatComes() {
    world.refuses(recall(INSERT, null), Reason.NOT_FOUND);
    world.single(world.pushOf(Command.Once.producerOf(INSERT.id()), 0, H, ids(0, 2)));
    long other = 10;
    List<Command> tick = List.of(new Command.Tick());
    for (int week = 0; week < 2; week++) {
      for (int i = 0; i <= RequestBook.LEAST_FOLLOWERS; i++, other++) {
        world.catalog.apply(
            world.wall, List.of(recall(new RequestKey(Kind.INSERT, other, other), null)));
      }
      long end = world.wall + Kind.INSERT.remembered().toMillis();
      while (world.wall <= end) {
        world.wall += Catalog.MAX_CLOCK_STEP_MILLIS;
        world.catalog.apply(world.wall, tick);
      }
    }
    world.follower = world.catalog.timeline();
    world.refuses(recall(new RequestKey(Kind.INSERT, other, other), null), Reason.NOT_FOUND);

    assertThat(world.submit(recall(INSERT, null)))
        .as("the repeat after two busy weeks")
        .isInstanceOf(Outcome.Recalled.class);
  }

  @Test
  void whatVersion6RememberedStillCounts() {
    long commit =
        world.done(new Command.Once(STATEMENT.id(), STATEMENT.contents(), List.of(creation("u"))));
    var insert = new RequestKey(Kind.INSERT, 5, 6);
    world.single(world.pushOf(Command.Once.producerOf(insert.contents()), 0, H, ids(0, 2)));
    long arrival =
        world.done(
            new Command.AnnounceBackfill(world.request(), TABLE, THE_HOUR, LOCK.contents(), false));

    assertThat(world.submit(recall(STATEMENT, null)))
        .isEqualTo(new Outcome.Recalled(commit, null, null));
    assertThat(world.submit(recall(insert, null))).isInstanceOf(Outcome.Recalled.class);
    assertThat(announce()).isEqualTo(arrival);
  }

  @Test
  void soDoesACutThatVersion6Withdrew() {
    long arrival =
        world.done(
            new Command.AnnounceBackfill(world.request(), TABLE, THE_HOUR, LOCK.contents(), false));
    world.done(new Command.WithdrawBackfill(TABLE, arrival, LOCK.contents()));
    world.push(H, ids(3, 5));

    assertThat(world.refuses(announcement(), Reason.CONFLICT)).contains("start anew");
  }

  @Test
  void anInsertAndADefinitionCannotShareAnId() {
    world.refuses(recall(STATEMENT, null), Reason.NOT_FOUND);
    world.refuses(recall(INSERT, null), Reason.NOT_FOUND);

    world.refuses(recall(new RequestKey(Kind.INSERT, STATEMENT.id(), 9), null), Reason.CONFLICT);
    world.refuses(recall(new RequestKey(Kind.STATEMENT, INSERT.id(), 9), null), Reason.CONFLICT);
  }

  @Test
  void aWeekOfInsertsLeavesRoomForADrop() {
    dropOnceFull(Kind.INSERT);
  }

  @Test
  @KnownBug(id = "N4394", failsWith = "Too many requests")
  void aWeekOfDefinitionsLeavesRoomForADrop() {
    dropOnceFull(Kind.STATEMENT);
  }

  private void dropOnceFull(Kind kind) {
    State state = world.catalog.image().thaw();
    state.requestBooks = state.requestBooks.with(fullBook(kind, state.now));
    world.catalog = new Catalog(new CatalogImage(state));
    var drop = new RequestKey(Kind.STATEMENT, -1, -1);

    assertThat(world.submit(new Command.DropTable(world.request(), TABLE).asTryOf(drop)))
        .isInstanceOf(Outcome.Done.class);
  }

  private static RequestBook fullBook(Kind kind, long since) {
    List<RequestBook.Request> all =
        LongStream.range(0, RequestBook.MAX_NEWER)
            .mapToObj(id -> new RequestBook.Request(id, id, 0, null, null))
            .toList();
    return new RequestBook(kind, all, List.of(), since);
  }

  @Test
  void aFullBookRefusesNewIdsUntilItMayForget() {
    RequestBook full = fullBook(Kind.JOB, 0);
    long period = Kind.JOB.remembered().toMillis();

    assertThatThrownBy(() -> full.admitting(period - 1)).hasMessageContaining("Too many");
    RequestBook next = full.admitting(period).admitting(10 * period);
    assertThat(next.newer()).isEmpty();
    assertThat(next.find(0)).isNotNull();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aFailedCreateTableAsLeavesOnlyATableThatIsInUse(boolean used) {
    world.done(new Command.DropTable(world.request(), TABLE));
    Command filling = overwrite();
    long job =
        world.done(new Command.Once(0, 0, List.of(creation(TABLE), filling)).asTryOf(STATEMENT));
    long lock = world.done(new Command.ClaimJob(world.request(), job, world.worker));
    if (used) {
      world.push(H, ids(0, 2));
    }

    world.done(new Command.AbortReplace(lock, "a division by zero", false));

    assertThat(world.follower.table(TABLE) != null).isEqualTo(used);
    assertThat(world.submit(recall(STATEMENT, null)))
        .as("what a repeat learns, however long the job's record is kept")
        .isEqualTo(new Outcome.Recalled(job, null, ErrorCode.BAD_INPUT));
  }

  @Test
  void aRepeatedReplaceStatementKeepsWhatCameSinceItsFirstTry() {
    world.refuses(recall(JOB, null), Reason.NOT_FOUND);
    world.push(H, ids(3, 5));
    world.pass(Duration.ofSeconds(2));

    world.refuses(recall(JOB, null), Reason.NOT_FOUND);
    if (world.submit(overwrite().asTryOf(JOB)) instanceof Outcome.Done(long job)) {
      finish(world.done(new Command.ClaimJob(world.request(), job, world.worker)));
    }

    assertThat(world.rows()).contains(3L, 4L);
  }

  @Test
  void aRepeatedReplaceStatementIsRefusedForLiveRowsToo() {
    FakeWriter writer = stream();
    world.refuses(recall(JOB, null), Reason.NOT_FOUND);
    writer.read(H, 2);

    world.refuses(recall(JOB, null), Reason.NOT_FOUND);

    assertThat(world.refuses(overwrite().asTryOf(JOB), Reason.CONFLICT)).contains("start anew");
  }

  @Test
  void aRepeatedReplaceStatementGoesOnIfOnlyOtherHoursHaveGainedRows() {
    world.push(H, ids(0, 2));
    world.refuses(recall(JOB, null), Reason.NOT_FOUND);
    world.push(H + World.HOUR, ids(3, 5));

    world.refuses(recall(JOB, null), Reason.NOT_FOUND);
    long job = world.done(overwrite(THE_HOUR).asTryOf(JOB));
    finish(world.done(new Command.ClaimJob(world.request(), job, world.worker)));

    assertThat(world.rows()).containsExactly(3L, 4L, 10L, 11L);
  }

  @Test
  void theFirstTryOfAReplaceStatementMayWaitForALaggingStream() {
    FakeWriter writer = stream();
    world.refuses(recall(JOB, null), Reason.NOT_FOUND);
    writer.read(H, 2);
    writer.commit();
    world.pass(Duration.ofSeconds(2));

    assertThat(world.submit(overwrite().asTryOf(JOB))).isInstanceOf(Outcome.Done.class);
  }

  private Command overwrite() {
    return overwrite(Interval.ALL);
  }

  private Command overwrite(Interval hours) {
    var spec =
        new JobSpec(
            TABLE,
            hours,
            "request",
            null,
            JobSpec.Kind.REPLACE,
            JobSpec.Mode.COMMIT,
            null,
            null,
            null,
            List.of());
    return new Command.SubmitJob(world.request(), spec);
  }

  private Command creation(String name) {
    return new Command.PutTable(world.request(), name, World.SCHEMA);
  }

  private static Command recall(RequestKey key, Outcome.Recalled ending) {
    return new Command.RecallRequest(key, null, ending);
  }

  private Command announcement() {
    return new Command.AnnounceBackfill(world.request(), TABLE, THE_HOUR, LOCK.contents(), false)
        .asTryOf(LOCK);
  }

  private long announce() {
    return world.done(announcement());
  }

  private Command lock(long arrival) {
    return new Command.LockReplace(
            world.request(), TABLE, THE_HOUR, null, Duration.ofMinutes(5), 0, false, arrival)
        .asTryOf(LOCK);
  }

  private void finish(long lock) {
    world.stage(lock, 0, H, ids(10, 12));
    world.commit(lock);
  }

  private FakeWriter stream() {
    world.join("writer", Node.WRITER);
    world.startStream(1);
    return new FakeWriter(world, 0);
  }
}
