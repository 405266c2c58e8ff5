package io.varve.cli.admin;

import io.varve.base.VarveException;
import io.varve.cluster.metadata.StoredImages;
import io.varve.meta.Verify;
import io.varve.meta.recovery.Inspection;
import io.varve.timeline.catalog.NeededFile;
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

  @Option(names = "--parts", description = "Divide the files into so many parts, and check one.")
  int parts = 1;

  @Option(names = "--part", description = "The part to check, counted from 1.")
  int part = 1;

  @Override
  public Integer call() {
    if (part < 1 || part > parts) {
      throw VarveException.badInput("--part must be from 1 to --parts");
    }
    return target.connect((_, objects, metadata) -> {
      if (!metadata.status().quorum() && !metadata.patientStatus().quorum()) {
        System.out.println("No metadata quorum: checking the newest timeline that can be had.");
      }
      Inspection found = Inspection.of(objects, metadata.timeline());
      Verify.Report report =
          new Verify(objects, !quick)
              .run(
                  found.files(),
                  () -> Inspection.of(objects, metadata.timeline()).files(),
                  part - 1,
                  parts);
      describe(found, report);
      if (parts > 1) {
        System.out.printf("Only part %d of %d of the files was checked%n", part, parts);
      }
      found.problems().forEach(problem -> System.out.println("FAULT " + problem));
      report.faults().forEach(fault -> System.out.println("FAULT " + fault));
      int faults = found.problems().size() + report.faults().size();
      System.out.println(faults == 0 ? "No faults" : "Faults: " + faults);
      return faults == 0 ? 0 : 1;
    });
  }

  private static void describe(Inspection found, Verify.Report report) {
    List<NeededFile> visible =
        NeededFile.in(found.timeline()).stream().filter(each -> !each.derived()).toList();
    System.out.printf(
        "Commit %d: %d segments, %d bytes%n",
        found.timeline().commit(),
        visible.size(),
        visible.stream().mapToLong(each -> each.file().length()).sum());
    System.out.printf(
        "Hidden or not yet committed, and not checked: %d objects, %d bytes%n",
        report.otherObjects(), report.otherBytes());
    if (found.backups().isEmpty()) {
      System.out.println("There is no backup yet");
    } else {
      StoredImages.Stored latest = found.backups().getLast();
      System.out.printf(
          "Latest backup: commit %d, stored at %s%n", latest.number(), latest.taken());
    }
  }
}
