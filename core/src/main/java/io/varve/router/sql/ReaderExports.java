package io.varve.router.sql;

import io.varve.base.Digests;
import io.varve.base.ErrorCode;
import io.varve.base.Tenant;
import io.varve.base.VarveException;
import io.varve.cluster.metadata.Metadata;
import io.varve.http.Tokens;
import io.varve.objects.Lake;
import io.varve.objects.LakeFolder;
import io.varve.timeline.Job;
import io.varve.timeline.JobSpec;
import io.varve.timeline.Timeline;
import io.varve.timeline.command.Command;
import io.varve.transport.Protocols;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Keeps the exports of tokens that may not write within their places and their rights. */
final class ReaderExports {
  static final String SETTING = "lake.readerLocations";

  /** As often as the tokens are read, however many commits there are. */
  private static final Duration CHECK_GAP = Duration.ofMillis(500);

  private final Lake lake;
  private final List<String> locations;
  private final Tokens tokens;
  private final Protocols protocols;
  private final Metadata metadata;
  private final Set<Long> ending = ConcurrentHashMap.newKeySet();
  private volatile long checkedAt = System.nanoTime();

  ReaderExports(Lake lake, String setting, Tokens tokens, Protocols protocols, Metadata metadata) {
    this.lake = lake;
    locations =
        Stream.of(setting.split(",", -1)).map(String::strip).filter(it -> !it.isEmpty()).toList();
    this.tokens = tokens;
    this.protocols = protocols;
    this.metadata = metadata;
  }

  /** Elsewhere, its files could be taken for the rows that a backfill or another reader awaits. */
  void requireAllowed(LakeFolder folder) {
    String wanted = folder.target() + "/";
    if (locations.stream().noneMatch(it -> wanted.startsWith(lake.open(it).target() + "/"))) {
      throw new VarveException(
          ErrorCode.FORBIDDEN,
          "A token that may not write can export only under the prefixes in the setting %s, and %s is under none"
              .formatted(SETTING, folder.uri()));
    }
  }

  JobSpec mark(JobSpec export, @Nullable Tenant tenant) {
    return protocols.finalized() >= 5 ? export.byAReaderWith(rights(tenant, export)) : export;
  }

  /** A digest, which is never 0, of the filters on the tables that it reads. */
  private static long rights(@Nullable Tenant tenant, JobSpec export) {
    if (tenant == null) {
      return 1;
    }
    Stream<String> tables = Objects.requireNonNull(export.sources()).stream();
    return Digests.of(tables.map(it -> tenant.tables().getOrDefault(it, "")).toArray(String[]::new))
        | 1;
  }

  /** Fails the unfinished ones whose tokens are gone, or have other filters now. */
  void onTimeline(Timeline timeline) {
    if (System.nanoTime() - checkedAt < CHECK_GAP.toNanos()) {
      return;
    }
    checkedAt = System.nanoTime();
    for (Job job : timeline.jobs()) {
      if (!job.finished()
          && job.spec().byAReader()
          && isRevoked(job.spec())
          && ending.add(job.id())) {
        var refusal =
            new Command.RefuseJob(job.id(), "its token was removed, or its rights changed");
        var _ = metadata.submit(refusal).whenComplete((_, _) -> ending.remove(job.id()));
      }
    }
  }

  private boolean isRevoked(JobSpec export) {
    return !tokens.anyGrant(
        String.valueOf(export.askedBy()),
        grant -> grant.tenant() == null || rights(grant.tenant(), export) == export.readerRights());
  }
}
