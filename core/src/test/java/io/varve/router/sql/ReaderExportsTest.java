package io.varve.router.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.varve.base.Interval;
import io.varve.base.Tenant;
import io.varve.base.VirtualLoop;
import io.varve.http.Access;
import io.varve.http.Grant;
import io.varve.http.Tokens;
import io.varve.objects.LakeLocations;
import io.varve.objects.MemoryLake;
import io.varve.timeline.FileRef;
import io.varve.timeline.Job;
import io.varve.timeline.JobSpec;
import io.varve.timeline.Node;
import io.varve.timeline.ObjectKeys;
import io.varve.timeline.Timeline;
import io.varve.timeline.command.Command;
import io.varve.transport.Protocols;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One router has accepted an export by a new read token. */
final class ReaderExportsTest {
  private static final long JOB = 10;
  private static final String OLD = "o".repeat(40);
  private static final String NEW = "n".repeat(40);

  private static final Node ACCEPTING = new Node(1, "router-1", Node.ROUTER, "", "", false);

  private final List<Node> nodes = new ArrayList<>(List.of(ACCEPTING));
  private final VirtualLoop time = new VirtualLoop();
  private final List<Command> refusals = new ArrayList<>();
  private final List<Job> jobs = new ArrayList<>();
  private final Tokens current = reading(NEW);
  private final ReaderExports accepting = router(current);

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
                  new FileRef(ObjectKeys.of(ACCEPTING.session(), 1), 0, 1, 0),
                  null,
                  "reader",
                  List.of("t"));
          return jobs.add(Job.queued(JOB, accepting.mark(spec, grant, null), 0));
        });
  }

  @Test
  void aRouterWhoseFileLagsLeavesItAloneUntilItHasSeenTheTokenGo() {
    Tokens lagging = reading(OLD);
    ReaderExports other = router(lagging);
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
  void onceThatRouterIsGoneSoDoesAnyThatLacksTheToken() {
    ReaderExports other = router(reading(OLD));
    check(other);
    nodes.clear();
    check(router(current));
    assertThat(refusals).isEmpty();
    check(other);
    assertThat(refusals).hasSize(1);
  }

  @Test
  void aTenantExportsOnlyUnderWhatWasGrantedToIt(@TempDir Path root) throws IOException {
    Files.createDirectories(root.resolve("acme"));
    Files.createSymbolicLink(root.resolve("acme/link"), Files.createDirectory(root.resolve("b")));
    var lake = new LakeLocations(root.toUri().toString(), "s3://objects", List.of());
    var router =
        new ReaderExports(lake, current, new Protocols(5, 5), _ -> new CompletableFuture<>(), time);
    var tenant = new Grant("acme", Access.TENANT, new Tenant("acme", Map.of()));
    String own = root.toUri() + "acme";
    Grant granted = tenant.exportingTo(List.of("file:///outside", own));

    assertThat(router.requireGranted(lake.open(own + "/day/"), granted)).isEqualTo(own);
    assertThatThrownBy(() -> router.requireGranted(lake.open(own), tenant))
        .hasMessageContaining("none");
    for (String other : List.of("", "acme2", "acme/link/x")) {
      assertThatThrownBy(() -> router.requireGranted(lake.open(root.toUri() + other), granted))
          .hasMessageContaining("exportTo");
    }
  }

  @Test
  void anExportEndsWithItsDirectoryButNotWithAnother() {
    current.replaceWith(exportingTo("a", "b"));
    current.anyGrant(
        "reader",
        grant ->
            jobs.add(Job.queued(JOB, accepting.mark(jobs.removeFirst().spec(), grant, "a"), 0)));
    current.replaceWith(exportingTo("a"));
    check(accepting);
    assertThat(refusals).isEmpty();
    current.replaceWith(exportingTo("b"));
    check(accepting);
    assertThat(refusals).hasSize(1);
  }

  private static Tokens exportingTo(String... directories) {
    Grant grant = new Grant("reader", Access.READ, null).exportingTo(List.of(directories));
    return new Tokens.Builder().add(grant, List.of(NEW)).build();
  }

  private static Tokens reading(String token) {
    return new Tokens.Builder().add(new Grant("reader", Access.READ, null), List.of(token)).build();
  }

  private ReaderExports router(Tokens tokens) {
    return new ReaderExports(
        new MemoryLake(),
        tokens,
        new Protocols(5, 5),
        command -> {
          refusals.add(command);
          return new CompletableFuture<>();
        },
        time);
  }

  private void check(ReaderExports router) {
    time.run(1_000);
    router.onTimeline(new Timeline(JOB, 1, List.of(), nodes, jobs, List.of(), List.of()));
  }
}
