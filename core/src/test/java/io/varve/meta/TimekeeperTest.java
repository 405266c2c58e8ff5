package io.varve.meta;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;

import io.varve.base.Clock;
import io.varve.base.ErrorCode;
import io.varve.base.Interval;
import io.varve.base.VarveException;
import io.varve.cluster.link.Pulses;
import io.varve.meta.log.Log;
import io.varve.objects.MemoryObjectStore;
import io.varve.objects.NumberedKey;
import io.varve.objects.ObjectStore;
import io.varve.rpc.Method;
import io.varve.rpc.Rpc;
import io.varve.schema.TableSchema;
import io.varve.segment.SampleRows;
import io.varve.timeline.Node;
import io.varve.timeline.command.Command;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class TimekeeperTest {
  private final FakeLeader leader = new FakeLeader();
  private final Leases leases = new Leases(Duration.ofSeconds(2), Duration.ofSeconds(4));
  private final long writer = leader.openSession("writer-1", Node.WRITER);
  private final long store = leader.openSession("store-1", Node.STORE);
  private long term = 1;

  private List<Long> openAfter(long millis) {
    leader.loop.run(millis);
    return leader.feed.image().timeline().nodes().stream().map(Node::session).toList();
  }

  /** Each reign is shorter than a lease. */
  private void winElections(int count) {
    for (int i = 0; i < count; i++) {
      leader.reign = null;
      leader.loop.run(1400);
      leader.reign = new Log.Reign(0, ++term);
      leader.loop.run(1000);
    }
  }

  private Timekeeper start() {
    return start(new SilentRpc());
  }

  private Timekeeper start(Rpc rpc) {
    var time =
        new Timekeeper(
            leader,
            leader.feed,
            leader.proposer,
            leases,
            new CutKeeper(leader.loop, rpc, leader.proposer::submit),
            () -> 0,
            leader.loop);
    time.start();
    return time;
  }

  /** With the count of a sole replica, which hears the pulses of those sessions. */
  private void startWithPulsesOf(long... sessions) {
    var watch =
        new PulseWatch(
            List.of(),
            new SilentRpc()::call,
            () -> leader.feed.image().timeline().nodes(),
            leases::leaseOf,
            start()::close,
            leader.loop);
    watch.start();
    for (long session : sessions) {
      Pulses.Sender sender = (_, id, _) -> CompletableFuture.completedFuture(watch.heard(id));
      new Pulses(List.of("meta"), sender, () -> session, leader.loop).start();
    }
  }

  @Test
  void aSessionEndsOneLeaseAfterItsLastHeartbeat() {
    start();
    leader.loop.run(1000);
    leases.heard(writer, leader.loop.nanos());

    assertThat(openAfter(1990)).containsExactly(writer, store);
    assertThat(openAfter(100)).containsExactly(store);
    assertThat(openAfter(1000)).isEmpty();
  }

  @Test
  void anElectionStartsEveryLeaseAfresh() {
    start();
    leader.loop.run(1900);
    leader.reign = new Log.Reign(0, 2);

    assertThat(openAfter(1900)).contains(writer);
    assertThat(openAfter(300)).doesNotContain(writer);
  }

  @Test
  void electionsThatKeepComingEndTheSessionOfAWriterThatHangsOrIsKilled() {
    startWithPulsesOf(store);

    winElections(1);
    assertThat(openAfter(0)).containsExactly(writer, store);
    winElections(1);
    assertThat(openAfter(0)).containsExactly(store);
  }

  /** N2560. Both sessions are of nodes that send no pulses. */
  @ParameterizedTest
  @CsvSource({"true, false, 2", "false, true, 2", "false, false, 1"})
  void theyEndThatOfAKilledWriterBeforeAnUpgradeIsFinalized(
      boolean answers, boolean beats, int left) {
    Rpc rpc =
        new Rpc() {
          @Override
          public <Q, R> CompletableFuture<R> call(
              String address, Method<Q, R> method, Q request, Duration timeout) {
            return answers
                ? CompletableFuture.completedFuture(null)
                : CompletableFuture.failedFuture(
                    new VarveException(ErrorCode.UNAVAILABLE, "Connection refused"));
          }
        };
    Timekeeper time = start(rpc);
    var old =
        new OldWriters(
            () -> leader.feed.image().timeline().nodes(), time::hasHeard, rpc, leader.loop);
    var watch =
        new PulseWatch(
            List.of(), rpc::call, old::andNewerNodes, leases::leaseOf, time::close, leader.loop);
    watch.start();
    old.pingFor(watch::heard);
    if (beats) {
      keepBeating(writer);
    }

    winElections(1);
    assertThat(openAfter(0)).containsExactly(writer, store);
    winElections(4);
    assertThat(openAfter(0)).contains(store).hasSize(left);
  }

  private void keepBeating(long session) {
    if (leader.reign != null) {
      leases.heard(session, leader.loop.nanos());
    }
    leader.loop.schedule(Duration.ofMillis(500), () -> keepBeating(session));
  }

  @Test
  void theyEndThatOfAnyOtherRoleToo() {
    startWithPulsesOf(writer);
    winElections(3);

    assertThat(openAfter(0)).containsExactly(writer);
  }

  @Test
  void electionsSpareLiveNodesThatNeverFindTheLeaderInTime() {
    startWithPulsesOf(writer, store);
    winElections(30);

    assertThat(openAfter(0)).containsExactly(writer, store);
  }

  @Test
  void electionsAloneSpareNodesThatSendNoPulsesBeforeAnUpgrade() {
    start();
    winElections(30);

    assertThat(openAfter(0)).containsExactly(writer, store);
  }

  @Test
  void soDoesTheEndOfAnOutage() {
    start();
    leader.loop.run(1900);
    leader.contactAgeMillis = 1000;
    leader.loop.run(60_000);
    leader.contactAgeMillis = 0;

    assertThat(openAfter(1900)).containsExactly(writer, store);
  }

  @ParameterizedTest
  @CsvSource({"450, 1550", "450, 50", "3000, 1000", "60000, 300"})
  void aLeaderThatKeepsPausingEndsOnlyTheSessionsOfTheDead(long awayMillis, long awakeMillis) {
    start();

    for (long awake = 0; awake < 10_000; awake += awakeMillis) {
      leader.contactAgeMillis = 1000;
      leader.loop.run(awayMillis);
      leader.contactAgeMillis = 0;
      leader.loop.run(awakeMillis);
      leases.heard(store, leader.loop.nanos());
    }

    assertThat(openAfter(0)).containsExactly(store);
  }

  @ParameterizedTest
  @ValueSource(longs = {1_000, 1_900, 3_000})
  void ticksGoOnAndLeasesEndHoweverSlowCommitsAre(long commitMillis) {
    leader.run(new Command.PutTable(100, "t", SampleRows.schema(List.of())));
    leader.commitMillis = commitMillis;
    start();
    leader.loop.run(10_000);
    var _ =
        leader.proposer.submit(
            new Command.LockReplace(101, "t", Interval.ALL, null, Duration.ofSeconds(30)));
    leader.loop.run(25_000);
    assertThat(leader.feed.image().timeline().locks()).hasSize(1);

    leader.loop.run(60_000);

    assertThat(leader.feed.image().timeline().locks()).isEmpty();
  }

  @Test
  void aLeaderThatIsStoppedMeanwhileFailsNoTimer() {
    start();
    leader.loop.run(1000);
    leader.feed.withdraw();

    assertThatNoException().isThrownBy(() -> leader.loop.run(3000));
  }

  @Test
  void retentionGoesByStoragesClockIfTheLeadersIsFaster() {
    long start = leader.loop.wallMillis();
    Clock halfSpeed =
        new Clock() {
          @Override
          public long nanos() {
            return leader.loop.nanos() / 2;
          }

          @Override
          public long wallMillis() {
            return start + (leader.loop.wallMillis() - start) / 2;
          }
        };
    runAnHourWithRetention(new MemoryObjectStore(halfSpeed));

    assertThat(Duration.ofMillis(leader.feed.image().retentionMillis() - start))
        .isBetween(Duration.ofMinutes(39), Duration.ofMinutes(41));
    assertThat(leader.feed.image().calendarProblem()).contains("ahead of");
  }

  @Test
  void retentionGoesOnWhileStorageTakesNothingButCommits() {
    long start = leader.loop.wallMillis();
    runAnHourWithRetention(
        new MemoryObjectStore(leader.loop) {
          @Override
          public void put(String key, byte[] contents) {
            if (leader.loop.wallMillis() - start > 60_000) {
              throw new VarveException(ErrorCode.UNAVAILABLE, "403");
            }
            super.put(key, contents);
          }
        });

    assertThat(Duration.ofMillis(leader.feed.image().retentionMillis() - start))
        .isBetween(Duration.ofMinutes(59), Duration.ofMinutes(60));
    assertThat(leader.feed.image().calendarProblem()).isNull();
  }

  /** With a mark for each second, as the log would write. */
  private void runAnHourWithRetention(ObjectStore objects) {
    var schema = SampleRows.schema(List.of());
    var expiring =
        new TableSchema(
            schema.time(),
            schema.columns(),
            schema.segmentGranularity(),
            schema.clusterBy(),
            List.of(),
            Duration.ofDays(1));
    var _ = leader.proposer.submit(new Command.PutTable(7, "t", expiring));
    var storage = new StorageClock(objects, leader.loop);
    storage.start(new Leader(leader, leader.feed, leader.proposer));
    new Timekeeper(
            leader,
            leader.feed,
            leader.proposer,
            leases,
            new CutKeeper(leader.loop, new SilentRpc(), leader.proposer::submit),
            storage::millis,
            leader.loop)
        .start();
    for (int second = 1; second <= 3_600; second++) {
      objects.putIfAbsent(new NumberedKey(second).in("meta/witness/"), new byte[1]);
      leader.loop.run(1000);
    }
  }

  @Test
  void aLeaderThatWasPausedBlamesNobody() {
    List<Node> nodes = leader.feed.image().timeline().nodes();
    leases.expire(nodes, 0);

    assertThat(leases.expire(nodes, Duration.ofMinutes(1).toNanos())).isEmpty();
  }
}
