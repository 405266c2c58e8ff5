package io.varve.input;

import io.varve.base.ErrorCode;
import io.varve.base.Mappers;
import io.varve.base.VarveException;
import io.varve.objects.Lake;
import io.varve.objects.LakeFolder;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;

/** Tells a folder's files of rows from what their writers leave beside them. */
public final class DataFiles {
  /** What an export writes last. */
  public static final String MANIFEST = "manifest.json";

  /** Begins the id of an export whose caller may not write to tables. */
  public static final String BY_A_READER = "r";

  private static final int MAX_FILES = 100_000;

  private static final Pattern EXPORTED =
      Pattern.compile("(.*/)?part-\\d+-varve-(\\w+)-(\\d{1,18})-\\d+\\.zstd\\.parquet");

  /**
   * Delta Lake's, Hudi's and Iceberg's records, and those of a Spark stream's or Databricks'
   * output.
   */
  private static final Pattern TABLE_FORMAT =
      Pattern.compile(
          "(.*/)?((_delta_log|\\.hoodie|_spark_metadata)/.*|metadata/[^/]*\\.metadata\\.json|_(started|committed)_\\d+)");

  private static final List<String> LOG_FOLDERS =
      List.of("_delta_log/", ".hoodie/", "_spark_metadata/", "metadata/");

  private static final int LOG_FILES_SEEN = 1_000;

  /** What Hadoop, Spark and Hive keep while they write, and remove once they have finished. */
  private static final Pattern IN_PROGRESS =
      Pattern.compile(
          "(.*/)?(_temporary|__magic[^/]*|\\.(spark|hive)-staging[^/]*)/.*|.*\\._COPYING_");

  private static final int MAX_MANIFEST_BYTES = 32 << 20;

  /** A file that an export wrote, in an attempt under some lock. */
  public record Exported(String folder, String export, long lock) {
    public static @Nullable Exported of(String name) {
      Matcher parts = EXPORTED.matcher(name);
      return parts.matches()
          ? new Exported(
              Objects.requireNonNullElse(parts.group(1), ""),
              parts.group(2),
              Long.parseLong(parts.group(3)))
          : null;
    }

    /** The name of one of a worker's files. */
    public String name(long session, int number) {
      return String.format(
          Locale.ROOT,
          "%spart-%05d-varve-%s-%d-%d.zstd.parquet",
          folder,
          number,
          export,
          lock,
          session);
    }
  }

  private DataFiles() {}

  /**
   * The files of rows among all that lie under a URI, or a refusal if they would give wrong rows.
   */
  public static List<LakeFolder.Version> in(Lake lake, String uri) {
    LakeFolder folder = lake.open(uri);
    List<LakeFolder.Version> all = folder.list(MAX_FILES + 1);
    if (all.size() > MAX_FILES) {
      throw new VarveException(
          ErrorCode.TOO_LARGE,
          "%s holds over %,d files: name a smaller folder".formatted(folder.uri(), MAX_FILES));
    }
    Map<String, LakeFolder.Version> byName =
        all.stream().collect(Collectors.toMap(LakeFolder.Version::name, file -> file));
    all.forEach(file -> check(folder, file.name(), byName.keySet()));
    requireNoTableAbove(lake, folder.target());
    List<LakeFolder.Version> data = all.stream().filter(file -> holdsRows(file.name())).toList();
    data.stream()
        .filter(file -> Exported.of(file.name()) != null)
        .collect(Collectors.groupingBy(file -> folderOf(file.name())))
        .forEach((place, parts) ->
            requireAsListed(folder, Objects.requireNonNull(byName.get(place + MANIFEST)), parts));
    if (data.isEmpty()) {
      throw VarveException.badInput("There is no file of rows at or under " + folder.uri());
    }
    return data;
  }

  /** A partition of such a table has its log further up. */
  private static void requireNoTableAbove(Lake lake, String uri) {
    for (String folder : above(uri)) {
      for (String log : LOG_FOLDERS) {
        String logUri = folder + "/" + log;
        listIfAllowed(lake, logUri, LOG_FILES_SEEN)
            .forEach(file -> requireNoLog(logUri + file.name()));
      }
    }
  }

  /** For a folder that is to be written. SeaweedFS lists no object that has keys below it. */
  public static void requireNoFileInTheWay(Lake lake, String uri) {
    for (String folder : above(uri + "/")) {
      if (listIfAllowed(lake, folder, 1).stream().anyMatch(file -> file.name().isEmpty())) {
        throw new VarveException(
            ErrorCode.CONFLICT, "An export needs a folder, and " + folder + " is a file");
      }
    }
  }

  private static List<String> above(String uri) {
    List<String> folders = new ArrayList<>();
    for (int end = uri.lastIndexOf('/');
        end > 0 && uri.charAt(end - 1) != '/';
        end = uri.lastIndexOf('/', end - 1)) {
      folders.add(uri.substring(0, end));
    }
    return folders;
  }

  private static List<LakeFolder.Version> listIfAllowed(Lake lake, String uri, int most) {
    try {
      return lake.open(uri).list(most);
    } catch (VarveException failure) {
      if (failure.code() != ErrorCode.FORBIDDEN) {
        throw failure;
      }
      return List.of();
    }
  }

  private static void requireNoLog(String file) {
    if (TABLE_FORMAT.matcher(file).matches()) {
      throw VarveException.badInput(
          file
              + " shows that a log says which of these files count, so reading them all could repeat rows or bring back deleted ones. Write the rows to a plain folder first");
    }
  }

  private static void check(LakeFolder folder, String name, Set<String> names) {
    requireNoLog(folder.uriOf(name));
    if (IN_PROGRESS.matcher(name).matches()) {
      throw VarveException.badInput(
          folder.uriOf(name)
              + " shows that a write to this folder did not finish, so rows may be missing. Wait for it or, if it was given up, delete what it left");
    }
    Exported exported = holdsRows(name) ? Exported.of(name) : null;
    if (exported == null) {
      return;
    }
    if (!names.contains(exported.folder() + MANIFEST)) {
      throw VarveException.badInput(
          "%s has no %s beside it, so its export did not finish"
              .formatted(folder.uriOf(name), MANIFEST));
    }
    // Else whoever may query could slip rows into another's backfill.
    if (exported.export().startsWith(BY_A_READER) && !exported.folder().isEmpty()) {
      throw VarveException.badInput(
          "%s was exported with a token that may not write. Move it away or, to read it, name its own folder"
              .formatted(folder.uriOf(name)));
    }
  }

  private static String folderOf(String name) {
    return name.substring(0, name.lastIndexOf('/') + 1);
  }

  /** A copy of an export may lack some parts, or have another export's among them. */
  private static void requireAsListed(
      LakeFolder folder, LakeFolder.Version manifest, List<LakeFolder.Version> parts) {
    SortedMap<String, Long> unseen = sizesIn(folder, manifest);
    for (LakeFolder.Version part : parts) {
      if (!Objects.equals(unseen.remove(part.name()), part.size())) {
        throw VarveException.badInput(
            "%s is not in the %s beside it, or has another size there: copy the export again, to an empty folder"
                .formatted(folder.uriOf(part.name()), MANIFEST));
      }
    }
    if (!unseen.isEmpty()) {
      throw VarveException.badInput(
          "%s is missing, though its export's %s lists it"
              .formatted(folder.uriOf(unseen.firstKey()), MANIFEST));
    }
  }

  private static SortedMap<String, Long> sizesIn(LakeFolder folder, LakeFolder.Version manifest) {
    byte[] text = folder.read(manifest, 0, (int) Math.min(manifest.size(), MAX_MANIFEST_BYTES));
    SortedMap<String, Long> sizes = new TreeMap<>();
    try {
      for (JsonNode each : Mappers.JSON.readTree(text).path("files")) {
        sizes.put(
            folderOf(manifest.name()) + each.path("path").asString(), each.path("bytes").asLong());
      }
    } catch (JacksonException _) {
      throw VarveException.badInput(folder.uriOf(manifest.name()) + " is damaged or cut short");
    }
    return sizes;
  }

  /** Hadoop's rule, by which a partition's folder may start with an underscore too. */
  private static boolean holdsRows(String name) {
    List<String> steps = List.of(name.split("/", -1));
    return !steps.getLast().equals(MANIFEST)
        && !name.endsWith("_$folder$")
        && steps.stream()
            .noneMatch(
                step -> step.startsWith(".") || (step.startsWith("_") && !step.contains("=")));
  }
}
