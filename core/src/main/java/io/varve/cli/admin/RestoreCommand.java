package io.varve.cli.admin;

import io.varve.base.Clock;
import io.varve.base.VarveException;
import io.varve.cli.node.NodeFile;
import io.varve.cluster.link.MetaAdmin;
import io.varve.meta.log.Mark;
import io.varve.meta.log.Witness;
import io.varve.meta.recovery.Follower;
import io.varve.meta.recovery.Restore;
import io.varve.meta.recovery.RestoreGuard;
import io.varve.meta.recovery.RestoreReport;
import io.varve.objects.ObjectStore;
import io.varve.objects.ObjectStores;
import io.varve.timeline.catalog.CatalogImage;
import io.varve.timeline.catalog.KnownStores;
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

  @Option(
      names = "--accept-loss",
      description = "Go on although damaged or missing objects lose commits or rows.")
  boolean acceptLoss;

  @Mixin final Following following = new Following();

  @Override
  public Integer call() {
    following.check();
    if (following.follow) {
      follow();
    }
    return target.connect((_, objects, metadata) -> {
      try {
        if (dryRun) {
          preview(restoreOf(objects, metadata).preview());
        } else if (to != null) {
          copy(restoreOf(MetaTarget.adopted(objects), metadata), NodeFile.absolute(to));
        } else {
          restore(MetaTarget.adopted(objects), metadata);
        }
        return 0;
      } catch (Restore.WouldLose refused) {
        print(
            refused.report(),
            "Nothing was changed. Put back the damaged or missing objects, or to lose what this says, add --accept-loss.");
        return 1;
      }
    });
  }

  private void follow() {
    if (to == null || dryRun || force || backup != null) {
      throw VarveException.badInput(
          "--follow needs --to, and takes none of --dry-run, --force and --backup");
    }
    String from = following.from == null ? target.objects() : NodeFile.absolute(following.from);
    following.run(
        new Follower(
            ObjectStores.openExisting(from),
            ObjectStores.open(NodeFile.absolute(to)),
            acceptLoss,
            Clock.SYSTEM));
  }

  private Restore restoreOf(ObjectStore objects, MetaAdmin metadata) {
    return new Restore(objects, backup, backup == null && !force, acceptLoss, metadata.isOnACopy());
  }

  private static void preview(RestoreReport report) {
    report
        .backups()
        .forEach(kept ->
            System.out.printf(
                "Kept: the backup of commit %d, stored at %s%n", kept.number(), kept.taken()));
    print(report, "Nothing was changed.");
  }

  private static void copy(Restore restore, String location) throws Restore.WouldLose {
    print(
        restore.copyTo(ObjectStores.open(location)),
        "That is the state of the copy, and the old cluster is unchanged. Start new nodes, on empty folders, with --objects "
            + location);
  }

  private void restore(ObjectStore objects, MetaAdmin metadata) throws Restore.WouldLose {
    Witness witness = new Witness(objects, Clock.SYSTEM);
    Mark still =
        force
            ? null
            : new RestoreGuard(witness, metadata.replicas(), target.emptiedReplicas()).check();
    Restore restore = restoreOf(objects, metadata);
    boolean onACopy = restore.mayBeACopy();
    RestoreReport report =
        restore.run(
            still,
            state -> metadata.highestSeenBy(state, target.dataDirs()),
            beginning -> onACopy ? leaveOriginal(beginning, metadata) : beginning);
    if (onACopy) {
      metadata.takeOverCopy();
    }
    print(report, "Restored. Replicas go on from here by themselves; start any that are down.");
  }

  private static CatalogImage leaveOriginal(CatalogImage beginning, MetaAdmin metadata) {
    metadata.forgetMoves();
    return KnownStores.withoutAddresses(beginning);
  }

  private static void print(RestoreReport report, String ending) {
    report.lines().forEach(System.out::println);
    System.out.println(ending);
  }
}
