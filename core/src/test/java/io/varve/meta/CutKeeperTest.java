package io.varve.meta;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.base.VirtualLoop;
import io.varve.meta.CutKeeper.Contact;
import io.varve.timeline.Node;
import io.varve.timeline.command.Command;
import io.varve.timeline.command.Command.AdvanceCuts;
import io.varve.timeline.command.Command.CutReport;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class CutKeeperTest {
  private final VirtualLoop loop = new VirtualLoop();
  private final List<Command> logged = new ArrayList<>();
  private final CutKeeper keeper =
      new CutKeeper(
          loop,
          new SilentRpc(),
          command -> {
            logged.add(command);
            return new CompletableFuture<>();
          });

  @Test
  void aLoneReportIsLoggedAtOnceAndThoseThatFollowItTogether() {
    keeper.report(report(1, 1));
    loop.run(1);
    keeper.report(report(1, 3));
    keeper.report(report(1, 2));
    keeper.report(report(2, 1));
    loop.run(CutKeeper.PERIOD.toMillis() - 2);
    assertThat(logged).containsExactly(advance(report(1, 1)));

    loop.run(10_000);
    assertThat(logged).containsExactly(advance(report(1, 1)), advance(report(1, 3), report(2, 1)));
  }

  @Test
  void reportsGetNoAnswerWhileTheLogIsStuck() {
    keeper.report(report(1, 1));
    assertThat(keeper.whenTheLogMoves()).isDone();
    loop.run(1_500);
    keeper.report(report(1, 2));
    assertThat(keeper.whenTheLogMoves()).isDone();
    loop.run(1_000);
    keeper.report(report(1, 3));
    assertThat(keeper.whenTheLogMoves()).isNotDone();
  }

  @Test
  void aNewLeaderCallsOnlyThoseWritersSilentThatItHasHeard() {
    Leases leases = new Leases(Duration.ofSeconds(2), Duration.ofSeconds(4));
    List<Node> open = List.of(new Node(7, "writer-1", Node.WRITER, "w:1", "w:2", false));
    long later = Duration.ofMillis(1_600).toNanos();
    assertThat(leases.expire(open, 0)).isEmpty();
    assertThat(leases.contactWith(7, later)).isEqualTo(Contact.UNKNOWN);

    leases.heard(7, 0);
    assertThat(leases.contactWith(7, later / 3)).isEqualTo(Contact.HEARD);
    assertThat(leases.contactWith(7, later / 2)).isEqualTo(Contact.LATE);
    assertThat(leases.contactWith(7, later)).isEqualTo(Contact.SILENT);

    leases.renewAll();
    assertThat(leases.contactWith(7, later)).isEqualTo(Contact.UNKNOWN);
  }

  private static CutReport report(long task, long chunk) {
    return new CutReport(task, chunk, List.of(10 * chunk));
  }

  private static Command advance(CutReport... reports) {
    return new AdvanceCuts(List.of(reports), List.of(), List.of());
  }
}
