package io.varve.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.base.Version;
import io.varve.cluster.api.LiveApi;
import io.varve.cluster.api.WriterApi;
import io.varve.router.scatter.Answer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Writers reach the leader, but no store reaches them, as at the edge of a partition. */
final class SilentWritersTest {
  private final World world = newestWorld();
  private final Script script = new Script(world, Shape.withStores(4));
  private final Cluster cluster = script.cluster;

  private static World newestWorld() {
    World world = new World(1);
    world.layouts = Version.PROTOCOL;
    return world;
  }

  @Test
  void nothingWaitsForTheRowsOfAWriterThatHasLongBeenSilent() {
    script.hold(LiveApi.POLL.name(), _ -> true);
    world.run(1_500);
    CompletableFuture<Answer> answer = askAfterNewRows();
    world.run(300);

    assertThat(answer).isCompletedWithValueMatching(Answer::partial);
  }

  @Test
  void aWriterThatIsSilentForUnderASecondMarksNothing() {
    Network.Gate polls = script.hold(LiveApi.POLL.name(), _ -> true);
    CompletableFuture<Answer> answer = askAfterNewRows();
    world.run(450);
    polls.open();

    Script.assertWhole(script.await(answer), 115);
  }

  @Test
  void pushedRowsComeFromStorageAtOnceUntilTheirWriterAnswersAgain() {
    script.commitLiveRows();
    Producer producer = new Producer(cluster, 0);
    Network.Gate reads = script.hold(LiveApi.READ_PACK.name(), _ -> true);
    Network.Gate pings = script.hold(WriterApi.PING.name(), _ -> true);
    pushMany(producer);
    int asked = reads.held();

    CompletableFuture<Answer> answer = askAt(push(producer));
    world.run(300);
    assertThat(answer).isCompletedWithValueMatching(it -> !it.partial());
    assertThat(reads.held()).isEqualTo(asked);

    pings.open();
    pushMany(producer);
    assertThat(reads.held()).isGreaterThan(asked);
  }

  @Test
  void aWriterThatLeavesItsPollsUnansweredIsNotAskedForPushedRows() {
    String owner = script.owner().name;
    script.hold(LiveApi.POLL.name(), _ -> true);
    script.hold(WriterApi.PING.name(), _ -> true);
    Network.Gate reads = script.hold(LiveApi.READ_PACK.name(), call -> call.to().equals(owner));
    world.run(2_500);
    pushMany(new Producer(cluster, 0));

    assertThat(reads.held()).isZero();
  }

  private void pushMany(Producer producer) {
    for (int batch = 0; batch < 20; batch++) {
      script.await(askAt(push(producer)));
    }
  }

  private long push(Producer producer) {
    CompletableFuture<Long> commit = new CompletableFuture<>();
    producer.push(List.of(Script.HOUR), commit::complete);
    return script.await(commit);
  }

  private CompletableFuture<Answer> askAfterNewRows() {
    var before = cluster.table().cuts();
    cluster.broker.produce(0, Script.HOUR, 5);
    script.until(() -> !cluster.table().cuts().equals(before));
    return askAt(cluster.meta.timeline().commit());
  }

  private CompletableFuture<Answer> askAt(long commit) {
    return script
        .router(1)
        .ask(Question.EVERYTHING, RouterMember.options(Question.EVERYTHING, commit, null));
  }
}
