package io.varve.input;

import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.objects.Lake;
import io.varve.objects.LakeFolder;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Tells a folder's files of rows from what their writers leave beside them. */
public final class DataFiles {
  /** What an export writes last. */
  public static final String MANIFEST = "manifest.json";

  /** What it writes just before that. */
  public static final String SUCCESS = "_SUCCESS";

  private static final int MAX_FILES = 100_000;

  private static final Pattern EXPORTED =
      Pattern.compile("(?s)(.*/)?part-\\d+-varve-(\\w+)-(\\d{1,18})-\\d+\\.zstd\\.parquet");

  /**
   * Delta Lake's, Hudi's and Iceberg's records, and those of a Spark stream's or Databricks'
   * output.
   */
  private static final Pattern TABLE_FORMAT =
      Pattern.compile(
          "(.*/)?((_delta_log|\\.hoodie|_spark_metadata)/.*|metadata/[^/]*\\.metadata\\.json(\\.gz)?|_(started|committed)_\\d+)");

  /** Any file in one of these shows such a table. Iceberg's folder has a common name. */
  private static final List<String> LOG_FOLDERS =
      List.of("_delta_log/", ".hoodie/", "_spark_metadata/");

  /** How the staging folders begin whose names go on with a job's id. */
  private static final List<String> STAGING = List.of(".spark-staging", ".hive-staging", "__magic");

  /** DuckDB replaces a file by way of one with this before its name. */
  private static final Pattern DUCKDB_DRAFT = Pattern.compile("(?<![^/])tmp_(?=[^/]*$)");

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

  /**
   * What a load or a backfill reads.
   *
   * @param passedOver a file of a reader's export, if any lies among them
   */
  public record Found(List<LakeFolder.Version> files, @Nullable String passedOver) {
    /** Only the user knows whether the rows of that export were meant to go back. */
    public void requireNonePassedOver(BackfillGuards.Advice advice) {
      if (passedOver != null) {
        throw VarveException.badInput(
            "%s was exported with a token that may not write, so its rows may be invented. Move it away or, to read only the other files, give %s"
                .formatted(passedOver, advice.skipReaders));
      }
    }
  }

  /** Each folder above a URI is listed. */
  private static final int MAX_DEPTH = 100;

  private DataFiles() {}

  /**
   * The files of rows among all that lie under a URI, or a refusal unless each is known to be
   * finished rows or a marker.
   */
  public static Found in(Lake lake, String uri) {
    LakeFolder folder = lake.open(uri);
    List<LakeFolder.Version> listed = folder.list(MAX_FILES + 1);
    if (listed.size() > MAX_FILES) {
      throw new VarveException(
          ErrorCode.TOO_LARGE,
          "%s holds over %,d files: name a smaller folder".formatted(folder.uri(), MAX_FILES));
    }
    List<String> paths = listed.stream().map(file -> pathOf(folder, file)).toList();
    var ofReaders = new ReadersFiles(paths);
    List<LakeFolder.Version> all =
        listed.stream().filter(file -> !ofReaders.includes(pathOf(folder, file))).toList();
    Set<String> names = all.stream().map(LakeFolder.Version::name).collect(Collectors.toSet());
    all.forEach(file -> requireNoLog(folder.uriOf(file.name())));
    requireNoTableAbove(lake, folder.target());
    requireNoWriteAbove(lake, folder.target());
    all.forEach(file -> check(folder, file.name(), names));
    for (LakeFolder.Draft draft : ifAllowed(folder::drafts)) {
      if (Exported.of(draft.name()) != null && !ReadersFiles.isPart(draft.name())) {
        throw unfinished("A hidden draft or multipart upload of " + folder.uriOf(draft.name()));
      }
    }
    List<LakeFolder.Version> data =
        all.stream().filter(file -> FileKind.of(file.name()) == FileKind.ROWS).toList();
    Manifests.requireAsListed(folder, all, data);
    if (data.isEmpty()) {
      paths.forEach(ReadersFiles::requireOther);
      throw VarveException.badInput("There is no file of rows at or under " + folder.uri());
    }
    return new Found(data, paths.stream().filter(ReadersFiles::isPart).findFirst().orElse(null));
  }

  /** A URI may name one file, through a link or with escapes. */
  private static String pathOf(LakeFolder folder, LakeFolder.Version file) {
    return file.name().isEmpty() ? folder.target() : folder.target() + "/" + file.name();
  }

  /**
   * For a folder that a token without write access is to fill. Under some names, its files would
   * get the folders beside it refused, or be in the way of an export's markers.
   */
  public static void requireNoTellingName(Lake lake, String uri) {
    for (String parent : above(uri)) {
      String name = uri.substring(parent.length() + 1).split("/", 2)[0];
      boolean telling =
          LOG_FOLDERS.contains(name + "/")
              || name.chars().anyMatch(letter -> letter < ' ' || letter >= '\uFFFD')
              || STAGING.stream().anyMatch(name::startsWith)
              || Set.of("metadata", "_temporary", MANIFEST, SUCCESS).contains(name);
      if (telling && !ifAllowed(() -> List.of(lake.open(parent))).isEmpty()) {
        throw new VarveException(
            ErrorCode.FORBIDDEN,
            "A token that may not write cannot export under a folder named %s, which could stop the backfills around it"
                .formatted(name));
      }
    }
  }

  /** A partition of such a table has its log further up. */
  private static void requireNoTableAbove(Lake lake, String uri) {
    for (String folder : above(uri)) {
      for (String log : LOG_FOLDERS) {
        String logUri = folder + "/" + log;
        listIfAllowed(lake, logUri, 1).forEach(file -> requireNoLog(logUri + file.name()));
      }
      String metadata = folder + "/metadata/";
      List<LakeFolder.Version> files = listIfAllowed(lake, metadata, MAX_FILES + 1);
      files.forEach(file -> requireNoLog(metadata + file.name()));
      if (files.size() > MAX_FILES) {
        throw VarveException.badInput(
            metadata
                + " holds too many files to rule out that it is an Iceberg table's log. Write the rows to a plain folder first");
      }
    }
  }

  /** Spark keeps the unfinished files of all partitions in the folder above them. */
  private static void requireNoWriteAbove(Lake lake, String uri) {
    String below = uri;
    for (String folder : above(uri)) {
      if (below.indexOf('=', folder.length()) < 0) {
        return;
      }
      String staging = folder + "/_temporary/";
      if (!listIfAllowed(lake, staging, 1).isEmpty()) {
        throw unfinished(staging);
      }
      List<String> staged =
          ifAllowed(() -> STAGING.stream().filter(lake.open(folder)::hasPathStartingWith).toList());
      if (!staged.isEmpty()) {
        throw unfinished(folder + "/" + staged.getFirst() + "*");
      }
      below = folder;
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
      if (folders.size() > MAX_DEPTH) {
        throw VarveException.badInput("A URI of the lake may be " + MAX_DEPTH + " folders deep");
      }
    }
    return folders;
  }

  private static List<LakeFolder.Version> listIfAllowed(Lake lake, String uri, int most) {
    return ifAllowed(() -> lake.open(uri).list(most));
  }

  private static <T> List<T> ifAllowed(Supplier<List<T>> listing) {
    try {
      return listing.get();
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

  private static VarveException unfinished(String sign) {
    return VarveException.badInput(
        sign
            + " shows that a write to this folder did not finish, so rows may be missing. Wait for it or, if it was given up, delete what it left");
  }

  private static void check(LakeFolder folder, String name, Set<String> names) {
    FileKind kind = FileKind.of(name);
    String replaced = DUCKDB_DRAFT.matcher(name).replaceFirst("");
    if (kind == FileKind.UNFINISHED || (!replaced.equals(name) && names.contains(replaced))) {
      throw unfinished(folder.uriOf(name));
    }
    if (kind == FileKind.UNKNOWN) {
      throw VarveException.badInput(
          folder.uriOf(name)
              + " has the name of neither finished rows nor a known marker, so a write to this folder may be unfinished. Move it away or, if it holds rows, name it like a.csv, a.ndjson or a.parquet");
    }
  }
}
