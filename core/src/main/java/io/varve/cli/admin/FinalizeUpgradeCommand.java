package io.varve.cli.admin;

import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
    name = "finalize-upgrade",
    description = "Turns on a new release's rules and formats. The old one cannot return.")
public final class FinalizeUpgradeCommand implements Callable<Integer> {
  @Mixin final MetaTarget target = new MetaTarget();

  @Override
  public Integer call() {
    return target.connect((_, _, metadata) -> {
      System.out.println("The cluster is finalized, at protocol " + metadata.finalizeUpgrade());
      return 0;
    });
  }
}
