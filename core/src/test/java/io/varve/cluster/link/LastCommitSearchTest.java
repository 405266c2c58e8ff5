package io.varve.cluster.link;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.base.VirtualLoop;
import io.varve.cluster.metadata.MetaApi;
import io.varve.cluster.metadata.StoredImages;
import io.varve.objects.MemoryObjectStore;
import io.varve.rpc.Method;
import io.varve.rpc.Rpc;
import io.varve.segment.EncodedSegment;
import io.varve.segment.SampleRows;
import io.varve.segment.SegmentWriter;
import io.varve.timeline.FileRef;
import io.varve.timeline.Node;
import io.varve.timeline.ObjectKeys;
import io.varve.timeline.StoredSegment;
import io.varve.timeline.catalog.Catalog;
import io.varve.timeline.catalog.CatalogImage;
import io.varve.timeline.command.Command;
import io.varve.transport.Protocols;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A follower at commit 1 that reaches no replica. */
final class LastCommitSearchTest implements StoredLog, Rpc {
  private static final String NODE = "node:1";

  private final Set<String> running = new HashSet<>();
  private final VirtualLoop loop = new VirtualLoop();
  private final Catalog catalog = new Catalog();
  private final FeedFollower follower;
  private @Nullable ErrorCode failure;
  private boolean growing;
  private int replays;

  LastCommitSearchTest() {
    var objects = new MemoryObjectStore();
    var replicas = new ReplicaAddresses(Map.of("meta-1", "meta-1:1"), "here", objects, this);
    var others = new LastKnownTimeline(replicas, this, StoredImages.backups(objects), this);
    follower =
        new FeedFollower(
            false, new LeaderLink(replicas, loop), others, new Protocols(), loop, loop);
    commit();
    follower.state().offer(catalog.timeline());
    follower.poll();
  }

  @Test
  void readsTheLastCommitOnceAndAsSoonAsItsPollIsOverdue() {
    commit();

    loop.run(MetaApi.POLL_HOLD.toMillis());
    assertThat(follower.state().commit()).isEqualTo(2);

    loop.run(60_000);
    assertThat(replays).isOne();
  }

  @Test
  void replaysNothingIfItLacksNothing() {
    loop.run(60_000);

    assertThat(replays).isZero();
  }

  @Test
  void leavesALogAloneUntilItStopsGrowing() {
    growing = true;
    loop.run(60_000);
    assertThat(replays).isZero();

    growing = false;
    loop.run(3_000);
    assertThat(follower.state().commit()).isEqualTo(catalog.timeline().commit());
  }

  @Test
  void triesAgainAfterAnOutageOfStorage() {
    commit();
    failure = ErrorCode.UNAVAILABLE;
    loop.run(10_000);

    failure = null;
    loop.run(3_000);
    assertThat(follower.state().commit()).isEqualTo(2);
  }

  @Test
  void doesNotKeepReadingADamagedLog() {
    commit();
    failure = ErrorCode.DAMAGED;

    loop.run(60_000);

    assertThat(replays).isOne();
    assertThat(follower.state().commit()).isOne();
  }

  @ParameterizedTest
  @ValueSource(strings = {Node.STORE, Node.WRITER})
  void staysWithANodeThatTheLogHasGivenUpOnButThatStillRuns(String role) {
    long known = knowOfANodeWhoseSessionThenEnds(role);
    running.add(NODE);

    loop.run(60_000);

    assertThat(follower.state().commit()).isEqualTo(known);
    assertThat(replays).isOne();
  }

  @ParameterizedTest
  @ValueSource(strings = {Node.STORE, Node.WRITER})
  void goesOnWithoutANodeThatHasDied(String role) {
    knowOfANodeWhoseSessionThenEnds(role);

    loop.run(60_000);

    assertThat(follower.state().commit()).isEqualTo(catalog.timeline().commit());
  }

  @ParameterizedTest
  @ValueSource(strings = {Node.STORE, Node.WRITER})
  void leavesARunningNodeBehindForRowsThatWereAcknowledgedSince(String role) {
    var schema = SampleRows.schema(List.of());
    commit(new Command.PutTable(2, "t", schema));
    commit(new Command.OpenSession(3, "other", Node.WRITER, "http://other", "other:1"));
    String key = ObjectKeys.of(catalog.timeline().commit(), 1);
    knowOfANodeWhoseSessionThenEnds(role);
    running.add(NODE);
    EncodedSegment rows = SegmentWriter.write(schema, SampleRows.random(new Random(1), 10, 0));
    var stored = new StoredSegment(new FileRef(key, 0, rows.bytes().length), rows.summary());
    var batch = new Command.Batch(null, 0, 0, List.of(stored));
    commit(new Command.Push(4, "t", catalog.timeline().requireTable("t").id(), List.of(batch)));
    assertThat(catalog.timeline().requireTable("t").buckets()).hasSize(1);

    loop.run(5_000);

    assertThat(follower.state().commit()).isEqualTo(catalog.timeline().commit());
  }

  private long knowOfANodeWhoseSessionThenEnds(String role) {
    commit(new Command.OpenSession(1, "node", role, "http://node", NODE));
    long session = catalog.timeline().commit();
    follower.state().offer(catalog.timeline());
    commit(new Command.CloseSession(session));
    return session;
  }

  private void commit() {
    commit(new Command.RenewLeases());
  }

  private void commit(Command command) {
    catalog.apply(loop.wallMillis(), List.of(command));
  }

  @Override
  public long lastCommit() {
    if (growing) {
      commit();
    }
    return catalog.timeline().commit();
  }

  @Override
  public CatalogImage replay() {
    replays++;
    if (failure != null) {
      throw new VarveException(failure, "The log cannot be read");
    }
    return catalog.image();
  }

  @Override
  @SuppressWarnings("unchecked") // The method decides the reply's type.
  public <Q, R> CompletableFuture<R> call(
      String address, Method<Q, R> method, Q request, Duration timeout) {
    if (running.contains(address) && method.equals(MetaApi.HOLDING)) {
      return CompletableFuture.completedFuture(
          (R) new MetaApi.Holding(1, MetaApi.Holding.State.UNKNOWN));
    }
    return CompletableFuture.failedFuture(new VarveException(ErrorCode.UNAVAILABLE, "Refused"));
  }
}
