package io.varve.cli;

import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(name = "down", description = "Stops a local cluster's processes, and keeps its data.")
final class DownCommand implements Runnable {
  @Mixin final ClusterDirOption folder = new ClusterDirOption();

  @Override
  public void run() {
    System.out.println("Stopped " + Launcher.detached(folder.dir).down() + " nodes");
  }
}
