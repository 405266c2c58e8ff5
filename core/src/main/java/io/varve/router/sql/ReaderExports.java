package io.varve.router.sql;

import com.github.benmanes.caffeine.cache.Caffeine;
import io.varve.base.Clock;
import io.varve.base.Digests;
import io.varve.base.ErrorCode;
import io.varve.base.Tenant;
import io.varve.base.VarveException;
import io.varve.cluster.metadata.CommandSink;
import io.varve.http.Grant;
import io.varve.http.Tokens;
import io.varve.input.DataFiles;
import io.varve.objects.Lake;
import io.varve.objects.LakeFolder;
import io.varve.timeline.FileRef;
import io.varve.timeline.Job;
import io.varve.timeline.JobSpec;
import io.varve.timeline.ObjectKeys;
import io.varve.timeline.Timeline;
import io.varve.timeline.command.Command;
import io.varve.transport.Protocols;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Matcher;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Keeps the exports of tokens that may not write within their rights, and out of others' way. */
final class ReaderExports {

  /** As often as the tokens are read, however many commits there are. */
  private static final Duration CHECK_GAP = Duration.ofMillis(500);

  /** Far more than there can be unfinished jobs. */
  private static final int KNOWN_RIGHTS = 16_384;

  private final Lake lake;
  private final Tokens tokens;
  private final Protocols protocols;
  private final CommandSink metadata;

  /** The rights of exports that this router's tokens have granted at some time. */
  private final Set<Long> known =
      Collections.newSetFromMap(
          Caffeine.newBuilder().maximumSize(KNOWN_RIGHTS).<Long, Boolean>build().asMap());

  private final Set<Long> ending = ConcurrentHashMap.newKeySet();
  private final Clock clock;
  private volatile long checkedAt;

  ReaderExports(Lake lake, Tokens tokens, Protocols protocols, CommandSink metadata, Clock clock) {
    this.clock = clock;
    checkedAt = clock.nanos();
    this.lake = lake;
    this.tokens = tokens;
    this.protocols = protocols;
    this.metadata = metadata;
  }

  /**
   * Gives the directory of a token's {@code exportTo} that holds a folder, or null if it needs
   * none.
   */
  @Nullable String requireGranted(LakeFolder folder, Grant grant) {
    List<String> granted = grant.exportTo();
    if (granted == null) {
      return null;
    }
    return granted.stream()
        .filter(directory -> isWithin(folder, targetOf(directory)))
        .findFirst()
        .orElseThrow(() ->
            new VarveException(
                ErrorCode.FORBIDDEN,
                "This token may export only under the directories of its 'exportTo', which lists "
                    + (granted.isEmpty() ? "none" : String.join(", ", granted))));
  }

  private static boolean isWithin(LakeFolder folder, @Nullable String target) {
    return target != null && (folder.target() + "/").startsWith(target + "/");
  }

  /** Refuses a folder in which its files would stop another's backfill or export. */
  void requireHarmless(LakeFolder folder, Timeline timeline) {
    DataFiles.requireNoTellingName(lake, folder.target());
    for (Job job : timeline.jobs()) {
      String taken = job.finished() || job.spec().byAReader() ? null : targetOf(job.spec());
      if (isWithin(folder, taken)) {
        throw new VarveException(
            ErrorCode.CONFLICT,
            "An export needs an empty folder, and another export is about to fill " + folder.uri());
      }
    }
  }

  /** Null for another kind of job, or a folder that this router cannot reach. */
  private @Nullable String targetOf(JobSpec job) {
    Matcher statement = ExportEndpoint.STATEMENT.matcher(String.valueOf(job.statement()));
    return job.kind() == JobSpec.Kind.EXPORT && statement.lookingAt()
        ? targetOf(statement.group(1))
        : null;
  }

  private @Nullable String targetOf(String uri) {
    try {
      return lake.open(uri).target();
    } catch (VarveException _) {
      return null;
    }
  }

  JobSpec mark(JobSpec export, Grant grant, @Nullable String directory) {
    long rights = rights(grant, export, directory);
    known.add(rights);
    return protocols.finalized() >= 5 ? export.byAReaderWith(rights) : export;
  }

  /**
   * A digest, which is never 0, of its token, of the filters on the tables that it reads, and of
   * the directory that was granted.
   */
  private static long rights(Grant grant, JobSpec export, @Nullable String directory) {
    Tenant tenant = grant.tenant();
    List<String> sources = Objects.requireNonNull(export.sources());
    // The record does not say through which of its views a tenant has read a table that it lacks.
    Stream<String> filters =
        tenant == null
            ? Stream.empty()
            : tenant.tables().keySet().containsAll(sources)
                ? sources.stream().map(tenant.tables()::get)
                : Stream.of(new TreeMap<>(tenant.tables()).toString());
    return Digests.of(
            Stream.of(Stream.of(grant.digest()), filters, Stream.ofNullable(directory))
                .flatMap(each -> each)
                .toArray(String[]::new))
        | 1;
  }

  /** Fails the unfinished ones whose tokens are gone, or have other rights now. */
  void onTimeline(Timeline timeline) {
    if (clock.nanos() - checkedAt < CHECK_GAP.toNanos()) {
      return;
    }
    checkedAt = clock.nanos();
    for (Job job : timeline.jobs()) {
      if (!job.finished()
          && job.spec().byAReader()
          && isRevoked(job, timeline)
          && ending.add(job.id())) {
        var refusal =
            new Command.RefuseJob(job.id(), "its token was removed, or its rights changed");
        var _ = metadata.submit(refusal).whenComplete((_, _) -> ending.remove(job.id()));
      }
    }
  }

  /**
   * Rights that a router has lacked ever since the request may be ones that its file has yet to
   * get. It leaves those to the router that took the request, for as long as that has its session.
   */
  private boolean isRevoked(Job export, Timeline timeline) {
    long rights = export.spec().readerRights();
    if (isGranted(export.spec())) {
      known.add(rights);
      return false;
    }
    return known.contains(rights) || !isWatched(export.spec(), timeline);
  }

  /** An object's key names the session that uploaded it. */
  private static boolean isWatched(JobSpec export, Timeline timeline) {
    FileRef request = export.request();
    ObjectKeys.Upload upload = request == null ? null : ObjectKeys.parse(request.key());
    return upload != null && timeline.node(upload.session()) != null;
  }

  private boolean isGranted(JobSpec export) {
    return tokens.anyGrant(
        String.valueOf(export.askedBy()),
        grant ->
            grant.exportTo() == null
                ? rights(grant, export, null) == export.readerRights()
                : grant.exportTo().stream()
                    .anyMatch(
                        directory -> rights(grant, export, directory) == export.readerRights()));
  }
}
