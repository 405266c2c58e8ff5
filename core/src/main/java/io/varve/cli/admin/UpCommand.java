package io.varve.cli.admin;

import io.varve.cli.launch.ClusterFile;
import io.varve.cli.launch.ClusterSpec;
import io.varve.cli.launch.Launcher;
import io.varve.cli.launch.Profile;
import io.varve.cluster.node.Role;
import java.nio.file.Path;
import java.util.EnumMap;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Options that are left out keep their default on a new cluster, and their value on an old one. */
@Command(
    name = "up",
    description = "Starts or resumes a cluster on this machine.",
    sortOptions = false)
public final class UpCommand implements Runnable {
  private final Map<Role, Integer> counts = new EnumMap<>(Role.class);

  @Mixin final ClusterDirOption folder = new ClusterDirOption();

  @Option(
      names = "--port",
      description = "The first router's port (default: 8400). Each node takes the next 4.")
  @Nullable Integer port;

  @Option(names = "--detach", description = "Return once it is up, and restart nothing that dies.")
  boolean detach;

  @Option(names = "--host", description = "The address to listen on (default: 127.0.0.1).")
  @Nullable String host;

  @Option(
      names = "--secrets",
      paramLabel = "FOLDER",
      description = "Credentials from 'varve secrets'.")
  @Nullable Path secrets;

  @Option(
      names = "--objects",
      description = "A directory or s3://BUCKET/PREFIX (default: DIR/objects).")
  @Nullable String objects;

  @Option(
      names = "--profile",
      description =
          "standard, packed, crowd, small, tiny or test (default: $VARVE_PROFILE, or what suits the machine).")
  @Nullable String profile;

  @Option(
      names = "--zones",
      paramLabel = "N",
      description = "Deals each role's nodes out among N zones (default: 0, for none).")
  @Nullable Integer zones;

  @Option(names = "--set", paramLabel = "KEY=VALUE", description = "A setting for every node.")
  Map<String, String> settings = new TreeMap<>();

  @Option(names = "--meta", paramLabel = "N", description = "Metadata replicas (default: 3).")
  void meta(int count) {
    counts.put(Role.META, count);
  }

  @Option(names = "--writers", paramLabel = "N", description = "Writers (default: 2).")
  void writers(int count) {
    counts.put(Role.WRITER, count);
  }

  @Option(names = "--stores", paramLabel = "N", description = "Stores (default: 2).")
  void stores(int count) {
    counts.put(Role.STORE, count);
  }

  @Option(names = "--routers", paramLabel = "N", description = "Routers (default: 1).")
  void routers(int count) {
    counts.put(Role.ROUTER, count);
  }

  @Option(names = "--workers", paramLabel = "N", description = "Workers (default: 1).")
  void workers(int count) {
    counts.put(Role.WORKER, count);
  }

  @Override
  public void run() {
    var cluster = detach ? Launcher.detached(folder.dir) : Launcher.attached(folder.dir);
    Profile asked = profile == null ? null : Profile.named(profile);
    ClusterFile started =
        cluster.up(new ClusterSpec(counts, port, host, objects, secrets, asked, settings, zones));
    System.err.println("Profile: " + started.profile());
    System.out.println("Varve is up at " + cluster.routerUrl());
    if (!detach) {
      System.err.println("Logs are in " + cluster.logs() + ". Ctrl-C stops the cluster.");
      Runtime.getRuntime().addShutdownHook(new Thread(cluster::down));
      cluster.supervise();
    }
  }
}
