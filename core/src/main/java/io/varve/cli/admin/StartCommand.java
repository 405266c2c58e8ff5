package io.varve.cli.admin;

import io.varve.cli.launch.ClusterFile;
import io.varve.cli.launch.Launcher;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "start", description = "Starts one stopped node of a local cluster again.")
public final class StartCommand implements Runnable {
  @Mixin final ClusterDirOption folder = new ClusterDirOption();

  @Parameters(paramLabel = "NODE", description = "Its name in cluster.json, such as writer-2.")
  String name = "";

  @Override
  public void run() {
    ClusterFile.Member node = Launcher.detached(folder.dir).start(name);
    System.out.println(name + " is running at " + node.http() + " with pid " + node.pid());
  }
}
