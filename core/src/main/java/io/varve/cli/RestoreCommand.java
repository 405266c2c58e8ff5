package io.varve.cli;

import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.cluster.MetaAdmin;
import io.varve.meta.recovery.Restore;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "restore",
    description = "Puts metadata back to its latest backup, and reports what that loses.")
final class RestoreCommand implements Callable<Integer> {
  @Mixin final MetaTarget target = new MetaTarget();

  @Option(names = "--dry-run", description = "Only report.")
  boolean dryRun;

  @Option(names = "--force", description = "Even if a running replica has lost nothing.")
  boolean force;

  @Override
  public Integer call() {
    return target.connect((_, objects, metadata) -> {
      Restore restore = new Restore(objects);
      if (dryRun) {
        restore.preview().lines().forEach(System.out::println);
        System.out.println("Nothing was changed.");
      } else {
        refuseIfNeedless(metadata);
        restore.run().lines().forEach(System.out::println);
        System.out.println(
            "Restored. Replicas go on from here by themselves; start any that are down.");
      }
      return 0;
    });
  }

  private void refuseIfNeedless(MetaAdmin metadata) {
    if (!force && (metadata.status().quorum() || metadata.hasIntactReplica())) {
      throw new VarveException(
          ErrorCode.CONFLICT,
          "A running replica holds every acknowledged commit, or is still loading. Start a majority"
              + " of the replicas, on empty disks if need be, and nothing is lost. To go back to"
              + " the backup all the same, add --force.");
    }
  }
}
