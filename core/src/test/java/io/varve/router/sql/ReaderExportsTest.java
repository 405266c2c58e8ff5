package io.varve.router.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.base.Interval;
import io.varve.base.VirtualLoop;
import io.varve.http.Access;
import io.varve.http.Grant;
import io.varve.http.Tokens;
import io.varve.objects.MemoryLake;
import io.varve.timeline.Job;
import io.varve.timeline.JobSpec;
import io.varve.timeline.Timeline;
import io.varve.timeline.command.Command;
import io.varve.transport.Protocols;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** One router has accepted an export by a new read token. */
final class ReaderExportsTest {
  private static final long JOB = 10;
  private static final String OLD = "o".repeat(40);
  private static final String NEW = "n".repeat(40);

  private final VirtualLoop time = new VirtualLoop();
  private final List<Command> refusals = new ArrayList<>();
  private final List<Job> jobs = new ArrayList<>();
  private final Tokens current = reading(NEW);
  private final ReaderExports accepting = router(current, 1);

  ReaderExportsTest() {
    current.anyGrant(
        "reader",
        grant -> {
          var spec =
              new JobSpec(
                  "t",
                  Interval.NONE,
                  "",
                  null,
                  JobSpec.Kind.EXPORT,
                  JobSpec.Mode.COMMIT,
                  null,
                  null,
                  "reader",
                  List.of("t"));
          return jobs.add(Job.queued(JOB, accepting.mark(spec, grant), 0));
        });
  }

  @Test
  void aRouterWhoseFileLagsLeavesItAloneUntilItHasSeenTheTokenGo() {
    Tokens lagging = reading(OLD);
    ReaderExports other = router(lagging, 2);
    check(other);
    lagging.replaceWith(current);
    check(other);
    assertThat(refusals).isEmpty();
    lagging.replaceWith(reading(OLD));
    check(other);
    assertThat(refusals).hasSize(1);
  }

  @Test
  void theRouterThatAcceptedItEndsItHoweverSoonTheTokenGoes() {
    current.replaceWith(reading(OLD));
    check(accepting);
    assertThat(refusals).hasSize(1);
  }

  @Test
  void soDoesOneThatStartsWithoutTheToken() {
    check(router(reading(OLD), JOB + 1));
    assertThat(refusals).hasSize(1);
  }

  private static Tokens reading(String token) {
    return new Tokens.Builder().add(new Grant("reader", Access.READ, null), List.of(token)).build();
  }

  private ReaderExports router(Tokens tokens, long session) {
    return new ReaderExports(
        new MemoryLake(),
        tokens,
        new Protocols(5, 5),
        command -> {
          refusals.add(command);
          return new CompletableFuture<>();
        },
        () -> session,
        time);
  }

  private void check(ReaderExports router) {
    time.run(1_000);
    router.onTimeline(new Timeline(JOB, 1, List.of(), List.of(), jobs, List.of(), List.of()));
  }
}
