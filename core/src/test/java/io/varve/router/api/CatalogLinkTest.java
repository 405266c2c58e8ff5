package io.varve.router.api;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.base.VirtualLoop;
import io.varve.cluster.link.MemoryMetadata;
import io.varve.router.scatter.QueryRunner;
import io.varve.timeline.Timeline;
import io.varve.timeline.command.Command;
import java.lang.reflect.Proxy;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A router that has woken from a pause, and lacks the commit that made what it is asked for. */
@Timeout(60)
final class CatalogLinkTest {
  private static final QueryRunner STALE =
      (QueryRunner)
          Proxy.newProxyInstance(
              QueryRunner.class.getClassLoader(),
              new Class<?>[] {QueryRunner.class},
              (_, _, _) -> true);

  @ParameterizedTest
  @CsvSource({"true, 200", "false, 503"})
  void itDoesNotCallThatUnknown(boolean quorum, int status) {
    var leader = new MemoryMetadata(new VirtualLoop());
    var feed = new MemoryMetadata(new VirtualLoop());
    leader.apply(new Command.Tick());
    leader.setQuorum(quorum);

    CompletableFuture<Integer> answer =
        new CatalogLink(leader, feed, STALE)
            .show(CatalogLinkTest::madeByTheFirstCommit)
            .handle((_, failure) ->
                failure == null ? 200 : VarveException.of(failure).code().httpStatus());
    feed.apply(new Command.Tick());

    assertThat(answer.join()).isEqualTo(status);
  }

  private static Object madeByTheFirstCommit(Timeline timeline) {
    if (timeline.commit() == 0) {
      throw new VarveException(ErrorCode.NOT_FOUND, "There is no such thing");
    }
    return "it";
  }
}
