package io.varve.meta;

import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.objects.ObjectStore;
import io.varve.timeline.FileRef;
import io.varve.timeline.StoredSegment;
import io.varve.timeline.catalog.CatalogImage;
import io.varve.timeline.catalog.NeededFile;
import io.varve.timeline.command.Command;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/** A file is uploaded before a command names it, so storage that lacks one is older than that. */
record NamedUploads(ObjectStore objects) {
  private static final int PARALLEL_READS = 32;

  /** Whether log entries name an upload that is missing, and not because a state let it go. */
  boolean anyMissing(List<byte[]> entries, CatalogImage state) {
    Set<String> missing =
        entries.stream()
            .filter(bytes -> bytes.length > 0)
            .flatMap(bytes -> Stream.ofNullable(LogEntry.decode(bytes)))
            .flatMap(entry -> entry.commands().stream())
            .flatMap(command -> filesOf(CatalogMachine.decode(command).bare()))
            .map(FileRef::key)
            .distinct()
            .gather(Gatherers.mapConcurrent(PARALLEL_READS, this::ifMissing))
            .flatMap(List::stream)
            .collect(Collectors.toSet());
    return !missing.isEmpty()
        && (missing.stream().anyMatch(state::unaccounted)
            || Stream.concat(NeededFile.in(state).stream(), NeededFile.byLocksIn(state).stream())
                .anyMatch(needed -> missing.contains(needed.file().key())));
  }

  private static Stream<FileRef> filesOf(Command command) {
    FileRef other =
        switch (command) {
          case Command.CommitAppend append -> append.rejectedFile();
          case Command.RewriteRejects rewrite -> rewrite.output();
          case Command.SubmitJob job -> job.spec().request();
          case Command.Define define
              when define.change().bare() instanceof Command.Once once
                  && once.changes().size() > 1
                  && once.changes().getLast().bare() instanceof Command.SubmitJob job ->
              job.spec().request();
          default -> null;
        };
    return Stream.concat(segmentsOf(command).map(StoredSegment::file), Stream.ofNullable(other));
  }

  private static Stream<StoredSegment> segmentsOf(Command command) {
    return switch (command) {
      case Command.CommitAppend append ->
          Stream.concat(
              append.segments().stream().map(Command.Sealed::data),
              Stream.ofNullable(append.backlog()).flatMap(List::stream));
      case Command.Push push -> push.batches().stream().flatMap(each -> each.segments().stream());
      case Command.PushShared shared -> shared.segments().stream();
      case Command.RewriteRejects rewrite -> rewrite.segments().stream();
      case Command.Merge merge -> merge.swaps().stream().flatMap(each -> each.outputs().stream());
      case Command.StageRollup stage ->
          stage.layers().stream().flatMap(each -> each.files().stream());
      case Command.StagePart part -> part.segments().stream();
      case Command.StageEdits part ->
          part.edits().stream().flatMap(each -> each.outputs().stream());
      default -> Stream.empty();
    };
  }

  private List<String> ifMissing(String key) {
    try {
      objects.get(key, 0, 1);
      return List.of();
    } catch (VarveException e) {
      if (e.code() == ErrorCode.UNAVAILABLE) {
        throw e;
      }
      return e.code() == ErrorCode.NOT_FOUND ? List.of(key) : List.of();
    }
  }
}
