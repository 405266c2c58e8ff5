package io.varve.cli.admin;

import io.varve.cli.launch.Launcher;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(name = "down", description = "Stops a local cluster's processes, and keeps its data.")
public final class DownCommand implements Runnable {
  @Mixin final ClusterDirOption folder = new ClusterDirOption();

  @Override
  public void run() {
    System.out.println("Stopped " + Launcher.detached(folder.dir).down() + " nodes");
  }
}
