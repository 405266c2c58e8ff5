package io.varve.cli.admin;

import io.varve.base.VarveException;
import io.varve.cluster.metadata.StoredImages;
import io.varve.meta.recovery.Verify;
import io.varve.objects.ObjectStore;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "verify",
    description = "Checks metadata against object storage. Exits with 1 if it finds a fault.")
public final class VerifyCommand implements Callable<Integer> {
  @Mixin final MetaTarget target = new MetaTarget();

  @Option(names = "--quick", description = "Compare sizes only, and read no segment.")
  boolean quick;

  @Override
  public Integer call() {
    return target.connect((_, objects, metadata) -> {
      if (!metadata.status().quorum()) {
        System.out.println("No metadata quorum: checking the newest timeline that can be had.");
      }
      Verify.Report report = new Verify(objects, !quick).run(metadata::timeline);
      System.out.printf(
          "Commit %d: %d segments, %d bytes%n", report.commit(), report.segments(), report.bytes());
      System.out.printf(
          "Hidden, kept for a backup or not yet committed: %d objects, %d bytes%n",
          report.otherObjects(), report.otherBytes());
      report.faults().forEach(fault -> System.out.println("FAULT " + fault));
      int faults = report.faults().size() + (checkBackup(objects) ? 0 : 1);
      System.out.println(faults == 0 ? "No faults" : "Faults: " + faults);
      return faults == 0 ? 0 : 1;
    });
  }

  private static boolean checkBackup(ObjectStore objects) {
    StoredImages backups = StoredImages.backups(objects);
    List<StoredImages.Stored> stored = backups.list();
    if (stored.isEmpty()) {
      System.out.println("There is no backup yet");
      return true;
    }
    StoredImages.Stored latest = stored.getLast();
    try {
      Verify.Report report =
          new Verify(objects, false).run(backups.read(latest.number())::timeline);
      report.faults().forEach(fault -> System.out.println("FAULT in the backup: " + fault));
      System.out.printf(
          "Latest backup: commit %d, stored at %s%n", latest.number(), latest.taken());
      return report.faults().isEmpty();
    } catch (VarveException e) {
      System.out.println("FAULT " + e.getMessage());
      return false;
    }
  }
}
