package io.varve.timeline.catalog;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toSet;

import io.varve.timeline.ObjectKeys;
import io.varve.timeline.command.Command;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Compares the catalog's counts of references with {@link NeededFile}, in both directions. A twin
 * of the catalog takes the same entries, but keeps a backup, so the original's run does not change.
 */
public final class FileAudit {
  private static final int ENTRIES_A_BACKUP = 40;
  private static final int TICKS_AT_THE_END =
      (int) (2 * FileRules.GRACE_MILLIS / Catalog.MAX_CLOCK_STEP_MILLIS) + 2;

  private record Twin(Catalog catalog, CatalogImage backup) {}

  private final Consumer<String> broken;
  private @Nullable Twin twin;
  private int entries;

  public FileAudit(Consumer<String> broken) {
    this.broken = broken;
  }

  /** A snapshot as it would be if a rule had forgotten to count an object. */
  public static byte[] uncounted(byte[] snapshot, String key) {
    State state = World.image(snapshot).thaw();
    state.files.references = state.files.references.without(requireNonNull(ObjectKeys.parse(key)));
    return World.bytes(new CatalogImage(state));
  }

  /** Call it after each entry of the log. */
  public void applied(long wallMillis, List<? extends Command> commands, CatalogImage image) {
    if (twin != null
        && commands.contains(new Command.DropBackup(twin.backup.timeline().commit()))) {
      twin = null; // The original had a backup of the same commit.
    }
    if (twin != null) {
      var _ = twin.catalog.apply(wallMillis, commands);
    }
    if (++entries % ENTRIES_A_BACKUP == 0) {
      compare(image);
      if (twin != null) {
        requireBackupWhole(twin, wallMillis);
      }
      State state = image.thaw();
      state.files.backups = state.files.backups.with(new FileBook.Hold(state.commit, state.nextId));
      twin = new Twin(new Catalog(new CatalogImage(state)), image);
    }
  }

  private void requireBackupWhole(Twin old, long wallMillis) {
    for (int tick = 1; tick <= TICKS_AT_THE_END; tick++) {
      long now = wallMillis + tick * Catalog.MAX_CLOCK_STEP_MILLIS;
      var _ = old.catalog.apply(now, List.of(new Command.Tick()));
    }
    requireCounted(old.catalog.image(), List.of(old.backup));
  }

  private void compare(CatalogImage image) {
    requireCounted(image, List.of());
    State state = image.thaw();
    Set<String> unexplained = new HashSet<>(counted(state));
    needed(image, List.of()).forEach(each -> unexplained.remove(each.file().key()));
    state.files.hidden.stream()
        .flatMap(hidden -> hidden.uses().stream())
        .forEach(use -> unexplained.remove(ObjectKeys.of(use.session(), use.number())));
    if (!unexplained.isEmpty()) {
      broken.accept(unexplained + " are counted at commit " + state.commit + ", but not needed");
    }
  }

  private void requireCounted(CatalogImage image, List<CatalogImage> backups) {
    Set<String> listed = needed(image, backups).map(each -> each.file().key()).collect(toSet());
    Set<String> counted = counted(image.thaw());
    Set<String> all = Stream.concat(listed.stream(), counted.stream()).collect(toSet());
    Map<String, NeededFile> found = NeededFile.among(all, image, backups);
    if (!found.keySet().equals(listed)) {
      broken.accept("Collection finds " + found.keySet() + ", but verify lists " + listed);
    }
    found.keySet().removeAll(counted);
    found.forEach((key, need) -> broken.accept(key + " has no count, but holds " + need.what()));
  }

  private static Stream<NeededFile> needed(CatalogImage image, List<CatalogImage> backups) {
    return Stream.concat(
        NeededFile.byLocksIn(image).stream(),
        Stream.concat(Stream.of(image), backups.stream())
            .flatMap(each -> NeededFile.in(each).stream()));
  }

  private static Set<String> counted(State state) {
    return state.files.references.stream()
        .filter(each -> each.count() > 0)
        .map(each -> ObjectKeys.of(each.session(), each.number()))
        .collect(toSet());
  }
}
