package io.varve.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.cluster.api.StoreApi;
import io.varve.router.scatter.Answer;
import io.varve.timeline.command.Command;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Object storage goes down just as a commit names a file that stores have not fetched. */
final class StorageOutageTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 5})
  void queriesGetTheLastSnapshotThatStoresHoldMarkedStale(int stores) {
    Script script = new Script(stores, stores);
    script.hold(StoreApi.WARM.name(), _ -> true);
    Network.Gate merges = script.hold(Command.Merge.class.getSimpleName(), _ -> true);
    script.commitLiveRows();
    script.until(() -> merges.held() > 0);
    script.cluster.objects.setFailing(true);
    merges.open();

    Answer answer = script.ask(1, Question.EVERYTHING);
    for (int round = 0; round < 240; round++) {
      script.world.run(250);
      long asked = script.world.now();
      answer = script.ask(1 + round % 2, Question.EVERYTHING);
      assertThat(answer.rows().rows()).isEqualTo(110);
      assertThat(script.world.now() - asked).isLessThan(100 * World.MILLI);
    }
    assertThat(answer.stale()).isTrue();

    script.cluster.objects.setFailing(false);
    script.world.run(2_000);
    script.watch(500, 110);
  }
}
