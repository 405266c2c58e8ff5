package io.varve.cli.admin;

import io.varve.base.Clock;
import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.cli.launch.ClusterFile;
import io.varve.cli.launch.ClusterFolder;
import io.varve.cli.node.NodeFile;
import io.varve.cluster.link.MetaAdmin;
import io.varve.cluster.node.Identity;
import io.varve.cluster.node.NodeConfig;
import io.varve.cluster.node.Role;
import io.varve.cluster.node.UpgradeMarks;
import io.varve.meta.log.Witness;
import io.varve.objects.ObjectStore;
import io.varve.objects.ObjectStores;
import io.varve.rpc.NettyRpc;
import io.varve.transport.Transport;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Names the cluster whose metadata a command works on: a local one, or that of a node's file. */
final class MetaTarget {
  @Mixin final ClusterDirOption folder = new ClusterDirOption();

  @Option(
      names = "--config",
      paramLabel = "FILE",
      description = "Any node's config file, for a cluster on several machines.")
  @Nullable Path config;

  /** A command's work, which returns its exit code. */
  interface Work {
    int run(NodeConfig node, ObjectStore objects, MetaAdmin metadata);
  }

  int connect(Work work) {
    NodeFile file = nodeFile();
    NodeConfig node = file.toConfig();
    ObjectStore objects = ObjectStores.openExisting(node.objects());
    UUID cluster = Identity.readableIn(objects);
    String objection =
        cluster == null ? null : UpgradeMarks.objectionTo(new UpgradeMarks(objects).latest());
    if (objection != null) {
      throw new VarveException(ErrorCode.CONFLICT, objection);
    }
    try (Transport transport = new Transport(1);
        MetaAdmin metadata =
            new MetaAdmin(
                node,
                objects,
                new NettyRpc(transport, file.loadSecrets().clusterKey(), () -> cluster))) {
      return work.run(node, objects, metadata);
    }
  }

  /** The location of the cluster's object storage. */
  String objects() {
    return nodeFile().toConfig().objects();
  }

  /** The storage for a command that writes to it, which must hold a cluster's metadata. */
  static ObjectStore adopted(ObjectStore objects) {
    if (Identity.readableIn(objects) != null) {
      Identity.adopt(objects);
    } else {
      new Witness(objects, Clock.SYSTEM).adoptByFirstMark();
    }
    return objects;
  }

  /** The replicas of a local cluster whose folders are missing or empty. */
  Set<String> emptiedReplicas() {
    if (config != null) {
      return Set.of();
    }
    return new ClusterFolder(folder.dir)
        .read().nodes(Role.META).stream()
            .filter(replica -> isEmpty(Path.of(replica.dataDir())))
            .map(ClusterFile.Member::name)
            .collect(Collectors.toSet());
  }

  /** The folders of a local cluster's nodes. */
  List<Path> dataDirs() {
    return config != null
        ? List.of()
        : new ClusterFolder(folder.dir)
            .read().nodes().stream().map(node -> Path.of(node.dataDir())).toList();
  }

  private static boolean isEmpty(Path dir) {
    String[] names = dir.toFile().list();
    return names == null ? Files.notExists(dir) : names.length == 0;
  }

  private NodeFile nodeFile() {
    if (config == null) {
      ClusterFile cluster = new ClusterFolder(folder.dir).read();
      return cluster.configOf(cluster.nodes(Role.META).getFirst());
    }
    NodeCommand node = new NodeCommand();
    node.config = config;
    node.role = Role.ROUTER; // A file that all roles share names none, and any will do here.
    return node.merged();
  }
}
