package io.varve.cli.admin;

import io.varve.base.Clock;
import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.cli.node.NodeFile;
import io.varve.meta.UnfinishedCopy;
import io.varve.meta.recovery.Failover;
import io.varve.meta.recovery.History;
import io.varve.meta.recovery.Promotion;
import io.varve.meta.recovery.PromotionReport;
import io.varve.objects.ObjectStore;
import io.varve.objects.ObjectStores;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "promote",
    description = "Makes a standby a cluster of its own, and reports which commits it lacks.")
public final class PromoteCommand implements Callable<Integer> {
  /** The original may be what is down, and the operator must soon learn of that. */
  private static final Duration PATIENCE = Duration.ofSeconds(30);

  @Parameters(paramLabel = "LOCATION", description = "The standby's object storage.")
  String location = "";

  @Option(
      names = "--from",
      paramLabel = "LOCATION",
      description =
          "The original's object storage. The standby takes all its commits, and it is sealed.")
  @Nullable String from;

  @Option(names = "--dry-run", description = "Only report, after reading every file.")
  boolean dryRun;

  @Option(
      names = "--accept-loss",
      description = "Go on although files are lost, or the original cannot be sealed.")
  boolean acceptLoss;

  @Override
  public Integer call() {
    ObjectStore standby = ObjectStores.openExisting(NodeFile.absolute(location));
    if (standby.has(UnfinishedCopy.ORIGIN)) {
      standby.adopt(UnfinishedCopy.ORIGIN);
    }
    Promotion promotion = new Promotion(standby, acceptLoss);
    ObjectStore original = from == null ? null : reach(from, promotion);
    PromotionReport report =
        dryRun
            ? promotion.preview()
            : original == null
                ? promotion.run()
                : new Failover(original, promotion, Clock.SYSTEM, System.out::println).run();
    report.lines(original == null ? null : historyOf(original)).forEach(System.out::println);
    System.out.println(
        dryRun
            ? "Nothing was changed."
            : "Promoted. Start new nodes, on empty folders, with --objects "
                + NodeFile.absolute(location));
    return dryRun && !report.faults().isEmpty() ? 1 : 0;
  }

  private static ObjectStore reach(String location, Promotion promotion) {
    try {
      return resultOf(() -> {
        ObjectStore original = ObjectStores.openExisting(NodeFile.absolute(location));
        promotion.requireStandbyOf(original);
        return MetaTarget.adopted(original);
      });
    } catch (VarveException e) {
      throw e.code() == ErrorCode.CONFLICT
          ? e
          : new VarveException(
              e.code(),
              "The original cannot be read, so nothing was changed: %s%nTo promote without its last commits, leave out --from."
                  .formatted(e.getMessage()),
              e);
    }
  }

  private static @Nullable History historyOf(ObjectStore original) {
    try {
      return resultOf(() -> History.read(original));
    } catch (VarveException e) {
      System.out.println("The original cannot be read: " + e.getMessage());
      return null;
    }
  }

  private static <T> T resultOf(Supplier<T> work) {
    try {
      return CompletableFuture.supplyAsync(work, Thread::startVirtualThread)
          .orTimeout(PATIENCE.toMillis(), TimeUnit.MILLISECONDS)
          .join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof TimeoutException
          ? new VarveException(ErrorCode.UNAVAILABLE, "It took over " + PATIENCE.toSeconds() + " s")
          : VarveException.of(e);
    }
  }
}
