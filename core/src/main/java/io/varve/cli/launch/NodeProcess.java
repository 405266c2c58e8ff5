package io.varve.cli.launch;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.varve.base.ErrorCode;
import io.varve.base.Mappers;
import io.varve.base.VarveException;
import io.varve.cli.launch.ClusterFile.Member;
import io.varve.cli.node.GentleStart;
import io.varve.cli.node.LogRotation;
import io.varve.cli.node.NodeFile;
import io.varve.cli.node.NodeMain;
import io.varve.cluster.link.DeathNote;
import io.varve.cluster.node.NodeConfig;
import io.varve.cluster.node.Role;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Starts and recognises the processes of nodes. */
public final class NodeProcess {
  /** The property in which {@code bin/varve} names the jars, as {@code FOLDER/*}. */
  static final String CLASS_PATH = "varve.classpath";

  private static final int LOG_TAIL_BYTES = 2_000;

  private NodeProcess() {}

  /** The command line of a node, on this process's JDK and class path. */
  public static List<String> command(NodeFile node, JvmFlags flags, boolean attached) {
    NodeConfig config = node.toConfig();
    List<String> command = new ArrayList<>();
    command.add(jdkTool("java"));
    command.add(marker(config.dataDir().toString()));
    command.add("-D" + NodeMain.ATTACHED + "=" + attached);
    if (config.role() != Role.META && config.role() != Role.ROUTER) {
      command.add(DeathNote.jvmOption(config.dataDir()));
    }
    command.addAll(ClassCache.optionsFor(flags.options(config.name(), System.getenv())));
    command.add(NodeMain.class.getName());
    command.add(Mappers.JSON.writeValueAsString(node));
    return command;
  }

  static String classPath() {
    return System.getProperty(CLASS_PATH, System.getProperty("java.class.path"));
  }

  public static String jdkTool(String name) {
    return Path.of(System.getProperty("java.home"), "bin", name).toString();
  }

  /** An attached node ends when this process does, however that happens. */
  static ProcessHandle spawn(
      ClusterFile cluster,
      Member node,
      Machine machine,
      Path log,
      boolean attached,
      boolean restart) {
    Profile profile = Profile.of(cluster, machine, System.getenv());
    JvmFlags flags = profile.flags(node.role(), cluster.nodes(node.role()).size(), machine);
    List<String> command =
        command(profile.configOf(cluster, node, machine.cores(), restart), flags, attached);
    command.add(command.indexOf("-cp"), "-D" + LogRotation.FILE + "=" + log);
    command.addAll(command.indexOf("-cp"), GentleStart.nodeOptions());
    var builder =
        new ProcessBuilder(command)
            .redirectInput(attached ? Redirect.PIPE : Redirect.from(new File("/dev/null")))
            .redirectOutput(Redirect.appendTo(log.toFile()))
            .redirectErrorStream(true);
    // Otherwise glibc keeps up to 8 arenas for each of the machine's cores in every process.
    builder.environment().putIfAbsent("MALLOC_ARENA_MAX", String.valueOf(flags.cores()));
    try {
      return builder.start().toHandle();
    } catch (IOException e) {
      throw new VarveException(ErrorCode.UNAVAILABLE, "Cannot start " + node.name() + ": " + e, e);
    }
  }

  /** The node's process if it runs. Pids are reused, so the command line must match too. */
  static Optional<ProcessHandle> find(Member node) {
    if (node.pid() <= 0) {
      return Optional.empty();
    }
    String marker = marker(node.dataDir()) + " ";
    return ProcessHandle.of(node.pid())
        .filter(process -> process.info().commandLine().orElse("").contains(marker));
  }

  static String endOf(Path log) {
    try (InputStream in = Files.newInputStream(log)) {
      in.skipNBytes(Math.max(0, Files.size(log) - LOG_TAIL_BYTES));
      return new String(in.readAllBytes(), UTF_8).stripTrailing();
    } catch (IOException e) {
      return "(" + e + ")";
    }
  }

  private static String marker(String dataDir) {
    return "-Dvarve.node=" + dataDir;
  }
}
