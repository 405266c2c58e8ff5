package io.varve.worker.lake;

import static io.varve.input.DataFiles.SUCCESS;

import io.varve.base.Mappers;
import io.varve.cluster.api.ExportRequest;
import io.varve.cluster.api.WorkerApi;
import io.varve.input.DataFiles;
import io.varve.input.ParquetLayout;
import io.varve.objects.Lake;
import io.varve.objects.LakeFolder;
import io.varve.schema.Column;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongPredicate;

/**
 * One attempt's use of an export's folder. Its methods block.
 *
 * <p>Workers write drafts, and the job's own worker publishes them once the catalog has confirmed
 * that its lock outlasted the writing. A later attempt first discards the drafts that it finds, and
 * then deletes what was published. So a worker that wakes late has nothing left to publish. A
 * delete may still arrive late, and markers' names recur, so one is deleted only where it cannot
 * stay.
 */
public final class ExportFolder {
  /** What of an export is still to be written. */
  public enum Missing {
    EVERYTHING,
    THE_MANIFEST,
    NOTHING
  }

  private record Manifest(
      long job, long commit, String query, long rows, List<Field> columns, List<Listed> files) {}

  private record Field(String name, String type) {}

  private record Listed(String path, long rows, long bytes) {}

  private final LakeFolder folder;
  private final ExportRequest request;
  private final DataFiles.Exported attempt;
  private final long session;
  private final AtomicInteger files = new AtomicInteger();

  public ExportFolder(Lake lake, ExportRequest request, long lock, long session) {
    folder = lake.open(request.uri());
    this.request = request;
    attempt = new DataFiles.Exported("", request.id(), lock);
    this.session = session;
  }

  LakeFolder.Draft draft(byte[] parquet) {
    return folder.draft(attempt.name(session, files.getAndIncrement()), parquet);
  }

  /**
   * Clears away what earlier attempts left, and refuses a folder that holds anything else.
   *
   * @param commit the one that this attempt reads
   * @param hasEnded whether a lock has
   */
  public Missing claim(long commit, LongPredicate hasEnded) {
    List<LakeFolder.Draft> drafts =
        folder.drafts().stream().filter(draft -> !isOwn(draft.name())).toList();
    for (LakeFolder.Draft draft : drafts) {
      DataFiles.Exported other = DataFiles.Exported.of(draft.name());
      if (other == null
          ? !isMarker(draft.name())
          : !isEarlier(draft.name()) && !hasEnded.test(other.lock())) {
        throw request.folderInUse("an unfinished upload of " + draft.name());
      }
    }
    drafts.forEach(folder::discard);

    List<String> names = names();
    boolean begun = names.stream().anyMatch(this::isEarlier);
    for (String name : names) {
      if (!isEarlier(name) && !(begun && isMarker(name))) {
        throw request.folderInUse(name);
      }
    }
    boolean sameCommit =
        names.stream()
            .map(DataFiles.Exported::of)
            .allMatch(file -> file == null || file.lock() >= commit);
    if (names.contains(DataFiles.MANIFEST) && sameCommit) {
      return Missing.NOTHING;
    }
    if (names.contains(SUCCESS) && sameCommit) {
      return Missing.THE_MANIFEST;
    }
    names.forEach(folder::delete);
    return Missing.EVERYTHING;
  }

  private boolean isOwn(String name) {
    return attempt.equals(DataFiles.Exported.of(name));
  }

  private boolean isEarlier(String name) {
    DataFiles.Exported other = DataFiles.Exported.of(name);
    return other != null
        && other.export().equals(attempt.export())
        && other.lock() < attempt.lock();
  }

  private static boolean isMarker(String name) {
    return name.equals(SUCCESS) || name.equals(DataFiles.MANIFEST);
  }

  /** What is published after the files, in this order. */
  public List<LakeFolder.Draft> draftMarkers(
      long job, long commit, List<Column> columns, List<WorkerApi.ExportedFile> all) {
    List<Listed> listed =
        all.stream()
            .map(file -> new Listed(file.draft().name(), file.rows(), file.bytes()))
            .toList();
    return List.of(folder.draft(SUCCESS, new byte[0]), draftManifest(job, commit, columns, listed));
  }

  /** For the files that an earlier attempt has published. */
  public LakeFolder.Draft draftManifest(long job, long commit, List<Column> columns) {
    List<Listed> listed = new ArrayList<>();
    for (LakeFolder.Version file : folder.list(Integer.MAX_VALUE)) {
      if (isEarlier(file.name())) {
        long rows = ParquetLayout.rowsOf(new LakeFile(folder, file, _ -> Optional.empty()));
        listed.add(new Listed(file.name(), rows, file.size()));
      }
    }
    return draftManifest(job, commit, columns, listed);
  }

  private LakeFolder.Draft draftManifest(
      long job, long commit, List<Column> columns, List<Listed> all) {
    var manifest =
        new Manifest(
            job,
            commit,
            request.query().sql(),
            all.stream().mapToLong(Listed::rows).sum(),
            columns.stream().map(column -> new Field(column.name(), column.spelledType())).toList(),
            all.stream().sorted(Comparator.comparing(Listed::path)).toList());
    return folder.draft(DataFiles.MANIFEST, Mappers.JSON.writeValueAsBytes(manifest));
  }

  public void publish(LakeFolder.Draft draft) {
    folder.publish(draft);
  }

  /** Discards this attempt's drafts of files, such as those of a piece that was done again. */
  public void discardDrafts() {
    folder.drafts().stream().filter(draft -> isOwn(draft.name())).forEach(folder::discard);
  }

  /**
   * Takes back all that any attempt wrote, for a job that will have no other. The markers go first,
   * while its files still show whose they are and keep other exports out.
   */
  public void takeBack() {
    List<LakeFolder.Draft> drafts = folder.drafts();
    List<String> names = names();
    List<String> own = names.stream().filter(this::isOfThisJob).toList();
    if (!own.isEmpty()) {
      drafts.stream().filter(draft -> isMarker(draft.name())).forEach(folder::discard);
      folder.deleteIf(DataFiles.MANIFEST, () -> isBesideFilesOfThisJob(DataFiles.MANIFEST));
      folder.deleteIf(SUCCESS, () -> isBesideFilesOfThisJob(SUCCESS));
    }
    drafts.stream().filter(draft -> isOfThisJob(draft.name())).forEach(folder::discard);
    own.forEach(folder::delete);
  }

  private boolean isBesideFilesOfThisJob(String marker) {
    List<String> names = names();
    return names.contains(marker) && names.stream().anyMatch(this::isOfThisJob);
  }

  private List<String> names() {
    return folder.list(Integer.MAX_VALUE).stream().map(LakeFolder.Version::name).toList();
  }

  private boolean isOfThisJob(String name) {
    DataFiles.Exported file = DataFiles.Exported.of(name);
    return file != null && file.folder().isEmpty() && file.export().equals(attempt.export());
  }

  /** Takes back all that this attempt wrote. */
  public void abandon(List<LakeFolder.Draft> markers) {
    markers.forEach(folder::discard);
    discardDrafts();
    folder.list(Integer.MAX_VALUE).stream()
        .map(LakeFolder.Version::name)
        .filter(this::isOwn)
        .forEach(folder::delete);
  }
}
