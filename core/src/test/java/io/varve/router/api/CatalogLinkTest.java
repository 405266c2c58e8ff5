package io.varve.router.api;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.base.VirtualLoop;
import io.varve.cluster.link.MemoryMetadata;
import io.varve.cluster.metadata.TimelineFeed;
import io.varve.router.scatter.QueryRunner;
import io.varve.timeline.Timeline;
import io.varve.timeline.command.Command;
import java.lang.reflect.Proxy;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A router that has woken from a pause, and lacks the commit that made what it is asked for. */
final class CatalogLinkTest {
  private static final QueryRunner STALE =
      (QueryRunner)
          Proxy.newProxyInstance(
              QueryRunner.class.getClassLoader(),
              new Class<?>[] {QueryRunner.class},
              (_, _, _) -> true);

  @ParameterizedTest
  @CsvSource({"true, true, 200", "true, false, 200", "false, false, 503"})
  void itDoesNotCallThatUnknown(boolean quorum, boolean late, int status) throws Exception {
    var leader = new MemoryMetadata(new VirtualLoop());
    leader.apply(new Command.Tick());
    leader.setQuorum(quorum);

    CompletableFuture<Integer> answer =
        new CatalogLink(leader, feedThatCatchesUp(late), STALE)
            .show(CatalogLinkTest::madeByTheFirstCommit)
            .handle((_, failure) ->
                failure == null ? 200 : VarveException.of(failure).code().httpStatus());

    assertThat(answer.get(60, TimeUnit.SECONDS)).isEqualTo(status);
  }

  /** The first commit arrives just before the router begins to wait for it, or just after. */
  private static TimelineFeed feedThatCatchesUp(boolean late) {
    var loop = new VirtualLoop();
    var feed = new MemoryMetadata(loop);
    loop.execute(() -> feed.apply(new Command.Tick()));
    return (TimelineFeed)
        Proxy.newProxyInstance(
            TimelineFeed.class.getClassLoader(),
            new Class<?>[] {TimelineFeed.class},
            (_, method, arguments) -> {
              Object result = method.invoke(feed, arguments);
              if (method.getName().equals(late ? "await" : "current")) {
                loop.run(1);
              }
              return result;
            });
  }

  private static Object madeByTheFirstCommit(Timeline timeline) {
    if (timeline.commit() == 0) {
      throw new VarveException(ErrorCode.NOT_FOUND, "There is no such thing");
    }
    return "it";
  }
}
