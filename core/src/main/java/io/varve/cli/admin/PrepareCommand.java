package io.varve.cli.admin;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.varve.base.VarveException;
import io.varve.cli.launch.ClassCache;
import io.varve.cli.node.NodeFile;
import io.varve.http.JsonBody;
import picocli.CommandLine;
import picocli.CommandLine.Command;

@Command(
    name = "prepare",
    description = "Caches this release's classes beside its jars, so that nodes start faster.")
public final class PrepareCommand implements Runnable {
  private static final String ANY_NODE =
      """
      {"role": "writer", "objects": "objects", "meta": {"m": "127.0.0.1:8404"}}\
      """;

  @Override
  public void run() {
    ClassCache.makeAll();
    if (ClassCache.isMissing()) {
      throw VarveException.badInput("Nothing was cached. Can this user write to the jars' folder?");
    }
    // The script saves this JVM's own classes, for the one that works out a node's command.
    NodeCommand flags = CommandLine.populateCommand(new NodeCommand(), "--set=warmUpMillis=0");
    NodeFile file = JsonBody.parse(ANY_NODE.getBytes(UTF_8), NodeFile.class);
    var _ = NodeCommand.commandOf(flags.merged().over(file));
  }
}
