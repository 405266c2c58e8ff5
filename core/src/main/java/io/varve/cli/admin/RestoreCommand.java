package io.varve.cli.admin;

import io.varve.base.Clock;
import io.varve.cli.node.NodeFile;
import io.varve.cluster.metadata.StoredImages;
import io.varve.meta.log.Witness;
import io.varve.meta.recovery.Restore;
import io.varve.meta.recovery.RestoreGuard;
import io.varve.meta.recovery.RestoreReport;
import io.varve.objects.ObjectStores;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "restore",
    description = "Rebuilds metadata from object storage, and reports what that loses.")
public final class RestoreCommand implements Callable<Integer> {
  @Mixin final MetaTarget target = new MetaTarget();

  @Option(names = "--dry-run", description = "Only report, and list the backups.")
  boolean dryRun;

  @Option(
      names = "--backup",
      paramLabel = "COMMIT",
      description = "Go back to this backup, and drop what was committed after it.")
  @Nullable Long backup;

  @Option(
      names = "--to",
      paramLabel = "LOCATION",
      description = "Make a new cluster in this empty object storage, and leave the old one alone.")
  @Nullable String to;

  @Option(
      names = "--force",
      description = "Go back to the backup, even if the replicas have lost nothing.")
  boolean force;

  @Override
  public Integer call() {
    return target.connect((_, objects, metadata) -> {
      Restore restore = new Restore(objects, backup, backup == null && !force);
      if (dryRun) {
        StoredImages.backups(objects)
            .list()
            .forEach(kept ->
                System.out.printf(
                    "Kept: the backup of commit %d, stored at %s%n", kept.number(), kept.taken()));
        print(restore.preview(), "Nothing was changed.");
      } else if (to != null) {
        String location = NodeFile.absolute(to);
        print(
            restore.copyTo(ObjectStores.open(location)),
            "That is the state of the copy, and the old cluster is unchanged. Start new nodes, on empty folders, with --objects "
                + location);
      } else {
        if (!force) {
          new RestoreGuard(
                  new Witness(objects, Clock.SYSTEM), metadata.replicas(), target.emptiedReplicas())
              .check();
        }
        print(
            restore.run(),
            "Restored. Replicas go on from here by themselves; start any that are down.");
      }
      return 0;
    });
  }

  private static void print(RestoreReport report, String ending) {
    report.lines().forEach(System.out::println);
    System.out.println(ending);
  }
}
