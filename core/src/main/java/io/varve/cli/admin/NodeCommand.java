package io.varve.cli.admin;

import io.varve.base.VarveException;
import io.varve.cli.launch.ClassCache;
import io.varve.cli.launch.JvmFlags;
import io.varve.cli.launch.Machine;
import io.varve.cli.launch.NodeProcess;
import io.varve.cli.node.NodeFile;
import io.varve.cli.node.NodeMain;
import io.varve.cluster.node.Role;
import io.varve.http.JsonBody;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "node", description = "Runs one node in the foreground.", sortOptions = false)
public final class NodeCommand implements Callable<Integer> {
  /**
   * A JVM's flags depend on its role, so {@code bin/varve} names a file in this property, and then
   * replaces itself with the command written there. The node thus keeps the script's pid.
   */
  private static final String EXEC_FILE = "varve.exec";

  @Option(
      names = "--config",
      paramLabel = "FILE",
      description = "JSON with the fields below. Flags override it.")
  @Nullable Path config;

  @Option(names = "--role", description = "meta, writer, store, router or worker.")
  @Nullable Role role;

  @Option(
      names = "--meta",
      split = ",",
      paramLabel = "NAME=HOST:PORT",
      description = "Every metadata replica.")
  @Nullable Map<String, String> meta;

  @Option(
      names = "--objects",
      description = "A directory that all nodes share, or s3://BUCKET/PREFIX.")
  @Nullable String objects;

  @Option(
      names = "--host",
      description = "The address to listen on and be reached at (default: 127.0.0.1).")
  @Nullable String host;

  @Option(
      names = "--port",
      description =
          "The HTTP port; RPC takes the next (default: router 8400, meta 8404, store 8408, worker 8412, writer 8416).")
  @Nullable Integer port;

  @Option(names = "--name", description = "Unique in the cluster (default: ROLE-HOST-PORT).")
  @Nullable String name;

  @Option(
      names = "--zone",
      description = "Its availability zone. A shard's copies go to different zones.")
  @Nullable String zone;

  @Option(names = "--data-dir", description = "Its own folder (default: varve-data/NAME).")
  @Nullable String dataDir;

  @Option(
      names = "--secrets",
      paramLabel = "FOLDER",
      description = "Credentials from 'varve secrets'. Needed beyond loopback.")
  @Nullable String secrets;

  @Option(names = "--set", paramLabel = "KEY=VALUE", description = "A setting.")
  @Nullable Map<String, String> settings;

  @Override
  public Integer call() throws IOException {
    NodeFile node = merged();
    List<String> command = commandOf(node);
    if (ClassCache.isMissing()) {
      System.err.println("Nodes start faster once 'varve prepare' has run here");
    }
    String execFile = System.getProperty(EXEC_FILE);
    if (execFile == null) {
      NodeMain.run(node);
    } else {
      Files.writeString(Path.of(execFile), String.join("\0", command) + "\0");
    }
    return 0;
  }

  static List<String> commandOf(NodeFile node) {
    JvmFlags flags = JvmFlags.alone(node.toConfig().role(), Machine.current());
    return NodeProcess.command(node, flags, false);
  }

  NodeFile merged() {
    var flags =
        new NodeFile(name, role, host, port, dataDir, objects, meta, secrets, settings, zone);
    try {
      return config == null
          ? flags
          : flags.over(JsonBody.parse(Files.readAllBytes(config), NodeFile.class));
    } catch (IOException e) {
      throw VarveException.badInput("Cannot read the config file: " + e);
    } catch (VarveException e) {
      throw VarveException.badInput(config + ": " + e.getMessage());
    }
  }
}
