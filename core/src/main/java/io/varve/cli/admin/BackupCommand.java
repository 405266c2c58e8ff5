package io.varve.cli.admin;

import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(name = "backup", description = "Backs metadata up to object storage now.")
public final class BackupCommand implements Callable<Integer> {
  @Mixin final MetaTarget target = new MetaTarget();

  @Override
  public Integer call() {
    return target.connect((_, _, metadata) -> {
      System.out.println("Backed up commit " + metadata.backUp());
      return 0;
    });
  }
}
