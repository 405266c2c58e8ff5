package io.varve.cluster.metadata;

import io.varve.timeline.Node;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The metadata replicas as one node finds them, in the order of their names. */
public record MetaStatus(List<Replica> replicas) {
  /**
   * One replica's account of itself.
   *
   * @param term the term in which it leads, or 0
   * @param commit the latest commit that it knows to be acknowledged, or -1
   * @param problem what keeps it from its job, and what to do
   * @param lost the nodes that it knows to be dead, or stopped if they were draining
   * @param reports on the leader, the problems that other nodes have, by session
   * @param protocol the newest that its release knows
   * @param finalized the protocol that it knows the cluster to write
   */
  public record Replica(
      String name,
      boolean alive,
      long incarnation,
      long term,
      long commit,
      @Nullable String problem,
      List<Node> lost,
      Map<Long, String> reports,
      @Nullable String zone,
      @Nullable String version,
      int protocol,
      int finalized) {
    public static final Comparator<Replica> BY_REIGN =
        Comparator.comparingLong(Replica::incarnation).thenComparingLong(Replica::term);

    public static Replica silent(String name) {
      return new Replica(name, false, 0, 0, -1, null, List.of(), Map.of(), null, null, 0, 0);
    }

    public boolean leads() {
      return term > 0;
    }
  }

  public @Nullable String leader() {
    return replicas.stream()
        .filter(Replica::leads)
        .max(Replica.BY_REIGN)
        .map(Replica::name)
        .orElse(null);
  }

  public List<Node> lost() {
    return gone().stream().filter(node -> !node.draining()).toList();
  }

  /** The nodes that left in good order. */
  public List<Node> stopped() {
    return gone().stream().filter(Node::draining).toList();
  }

  /** Both kinds, by the account of the replica that knows most. */
  public List<Node> gone() {
    return replicas.stream()
        .max(Comparator.comparingLong(Replica::commit))
        .map(Replica::lost)
        .orElse(List.of());
  }

  /** The problem that a node has reported, or null. */
  public @Nullable String reportOf(Node node) {
    return replicas.stream()
        .max(Replica.BY_REIGN)
        .map(leader -> leader.reports().get(node.session()))
        .orElse(null);
  }

  /** The newest protocol that a replica or one of these nodes knows. */
  public int newestProtocol(List<Node> nodes) {
    return IntStream.concat(
            replicas.stream().mapToInt(Replica::protocol), nodes.stream().mapToInt(Node::protocol))
        .max()
        .orElse(0);
  }

  /** The protocol that the cluster writes, or 0 if no replica answers. */
  public int finalized() {
    return replicas.stream().mapToInt(Replica::finalized).max().orElse(0);
  }

  public boolean quorum() {
    return leader() != null;
  }

  /** What an operator needs to know, or null if all is well. */
  public @Nullable String problem() {
    String problems =
        replicas.stream()
            .map(MetaStatus::describe)
            .filter(Objects::nonNull)
            .collect(Collectors.joining(" "));
    if (quorum()) {
      return problems.isEmpty() ? null : problems;
    }
    return "No metadata replica leads. It takes %d of the %d, one of them with a full log. %s"
        .formatted(replicas.size() / 2 + 1, replicas.size(), problems)
        .strip();
  }

  private static @Nullable String describe(Replica replica) {
    if (!replica.alive()) {
      return replica.name() + " does not answer.";
    }
    return replica.problem() == null ? null : replica.name() + ": " + replica.problem();
  }
}
