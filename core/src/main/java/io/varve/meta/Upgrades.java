package io.varve.meta;

import io.varve.base.ErrorCode;
import io.varve.base.Loop;
import io.varve.base.VarveException;
import io.varve.cluster.metadata.MetaApi;
import io.varve.cluster.metadata.MetaStatus;
import io.varve.cluster.node.UpgradeMarks;
import io.varve.meta.log.Log;
import io.varve.meta.log.Peers;
import io.varve.rpc.Empty;
import io.varve.timeline.Node;
import io.varve.timeline.catalog.CatalogImage;
import io.varve.timeline.command.Command;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The leader's part in finalizing an upgrade. Its methods block. */
final class Upgrades {
  private static final Duration ASK_REPLICA = Duration.ofSeconds(3);
  private static final Duration CHECK_EVERY = Duration.ofSeconds(1);

  private final Leader leader;
  private final UpgradeMarks marks;
  private final Collection<String> replicas;
  private final Peers peers;
  private Log.@Nullable Reign matchedIn;

  Upgrades(Leader leader, UpgradeMarks marks, Collection<String> replicas, Peers peers) {
    this.leader = leader;
    this.marks = marks;
    this.replicas = replicas;
    this.peers = peers;
  }

  /** An earlier leader may have died between the commit and its mark. */
  void start(Loop loop) {
    loop.execute(
        () -> leader.repeat(loop, CHECK_EVERY, "record the latest upgrade", this::matchOnceAReign));
  }

  /** See {@link MetaApi#FINALIZE}. */
  int finalizeAt(int atLeast) {
    CatalogImage image = leader.confirmedImage();
    MetaStatus status = askReplicas();
    List<Node> nodes = image.timeline().nodes();
    int protocol = Math.max(atLeast, status.newestProtocol(nodes));
    if (protocol > image.protocol()) {
      List<String> obstacles = obstacles(protocol, status, nodes);
      if (!obstacles.isEmpty()) {
        throw new VarveException(
            ErrorCode.CONFLICT,
            "The upgrade cannot be finalized until every node runs the new release: %s."
                .formatted(String.join(", ", obstacles)));
      }
      // The catalog looks at the sessions again, since an old node may be joining just now.
      leader.submit(new Command.FinalizeUpgrade(protocol));
    }
    matchMarks();
    return leader.image().protocol();
  }

  private static List<String> obstacles(int protocol, MetaStatus status, List<Node> nodes) {
    List<String> obstacles = new ArrayList<>();
    for (MetaStatus.Replica replica : status.replicas()) {
      if (!replica.alive()) {
        obstacles.add(replica.name() + " does not answer");
      } else if (replica.protocol() < protocol) {
        obstacles.add(replica.name() + " runs " + replica.version());
      }
    }
    nodes.stream()
        .filter(node -> node.protocol() < protocol)
        .map(node -> node.name() + " runs " + node.version())
        .sorted()
        .forEach(obstacles::add);
    return obstacles;
  }

  private MetaStatus askReplicas() {
    List<CompletableFuture<MetaStatus.Replica>> answers =
        replicas.stream()
            .map(name ->
                peers
                    .call(name, MetaApi.STATUS, Empty.INSTANCE, ASK_REPLICA)
                    .exceptionally(_ -> MetaStatus.Replica.silent(name)))
            .toList();
    return new MetaStatus(answers.stream().map(CompletableFuture::join).toList());
  }

  private void matchOnceAReign() {
    Log.Reign reign = leader.log().reign();
    if (!Objects.equals(reign, matchedIn)) {
      matchMarks();
      matchedIn = reign;
    }
  }

  /** The catalog is behind the marks after a restore to a commit from before the upgrade. */
  private void matchMarks() {
    int marked = marks.latest();
    int logged = Proposer.rulesAfter(leader.feed().imageOfLeader()).number();
    if (logged > marked) {
      marks.add(logged);
    } else if (marked > logged) {
      leader.submit(new Command.FinalizeUpgrade(marked));
    }
  }
}
