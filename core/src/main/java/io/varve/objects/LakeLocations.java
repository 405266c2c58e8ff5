package io.varve.objects;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import java.io.IOException;
import java.net.URI;
import java.net.URLDecoder;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** The lake as the setting {@code lake.locations} allows it, without the cluster's own files. */
public final class LakeLocations implements Lake {
  private static final String S3 = "s3://";
  private static final String FILE = "file://";

  private final List<S3Location> buckets = new ArrayList<>();
  private final List<Path> folders = new ArrayList<>();
  private final @Nullable S3Location ownBucket;
  private final List<Path> ownFolders;
  private final Map<S3Location, S3Calls> clients = new ConcurrentHashMap<>();

  /**
   * @param objects the location of the cluster's storage
   * @param nodeFolders where nodes keep their data and secrets
   */
  public LakeLocations(String setting, String objects, List<Path> nodeFolders) {
    for (String each : setting.split(",", -1)) {
      String location = each.strip();
      if (location.startsWith(S3)) {
        buckets.add(S3Location.parse(location));
      } else if (location.startsWith(FILE)) {
        folders.add(pathOf(location));
      } else if (!location.isEmpty()) {
        throw VarveException.badInput("Each of lake.locations must start with s3:// or file://");
      }
    }
    ownBucket = objects.startsWith(S3) ? S3Location.parse(objects) : null;
    ownFolders = new ArrayList<>(nodeFolders);
    if (ownBucket == null) {
      ownFolders.add(objects.startsWith("file:") ? Path.of(URI.create(objects)) : Path.of(objects));
    }
  }

  @Override
  public LakeFolder open(String uri) {
    String plain = uri.replaceFirst("(?<=[^/])/+$", "");
    if (uri.startsWith(S3)) {
      return inBucket(plain, uri.endsWith("/"));
    }
    if (!uri.startsWith(FILE)) {
      throw outside(uri);
    }
    Path path = pathOf(plain);
    if (folders.stream().noneMatch(path::startsWith)) {
      throw outside(uri);
    }
    Path real = real(path);
    Path location =
        folders.stream()
            .filter(each -> real.startsWith(real(each)))
            .findFirst()
            .orElseThrow(() -> outside(uri + ", once its links are followed,"));
    if (ownFolders.stream()
        .map(LakeLocations::real)
        .anyMatch(own -> real.startsWith(own) || own.startsWith(real))) {
      throw own(uri);
    }
    Path target = location.resolve(real(location).relativize(real));
    return new DirectoryLakeFolder(plain, path, FILE + target.toString().replace("%", "%25"), real);
  }

  /** A key is taken as it is written, since Hive's hold percent signs. */
  private LakeFolder inBucket(String uri, boolean onlyAFolder) {
    if (uri.contains("?")) {
      throw VarveException.badInput(
          "A uri takes no options: its region and endpoint are those of lake.locations");
    }
    String path = uri.substring(S3.length());
    requirePlain(uri, path);
    String folder = path + "/";
    S3Location location =
        buckets.stream()
            .filter(each -> folder.startsWith(pathOf(each)))
            .max(Comparator.comparingInt(each -> each.prefix().length()))
            .orElseThrow(() -> outside(uri));
    // One server may have several addresses, so endpoints are not compared.
    if (ownBucket != null
        && (folder.startsWith(pathOf(ownBucket)) || pathOf(ownBucket).startsWith(folder))) {
      throw own(uri);
    }
    S3Calls s3 =
        clients.computeIfAbsent(
            location, _ -> new S3Calls(location, location.credentials(), S3Deadlines.USUAL));
    return new S3LakeFolder(s3, folder.substring(location.bucket().length() + 1), onlyAFolder);
  }

  private static String pathOf(S3Location location) {
    return location.bucket() + "/" + location.prefix();
  }

  private static Path pathOf(String uri) {
    if (!uri.startsWith(FILE + "/")) {
      throw VarveException.badInput(uri + " must give a whole path, as file:///lake/clicks does");
    }
    try {
      String path = URLDecoder.decode(uri.substring(FILE.length()).replace("+", "%2B"), UTF_8);
      if (!path.equals("/")) {
        requirePlain(uri, path.substring(1).replaceFirst("/$", ""));
      }
      return Path.of(path);
    } catch (IllegalArgumentException _) {
      throw VarveException.badInput(uri + " is no path. Write a percent sign as %25");
    }
  }

  /** Some S3 servers resolve dots, doubled slashes and backslashes, as file systems do. */
  private static void requirePlain(String uri, String path) {
    for (String step : path.split("/", -1)) {
      if (step.isEmpty() || step.equals(".") || step.equals("..") || step.contains("\\")) {
        throw new VarveException(
            ErrorCode.FORBIDDEN, uri + " must be written without '.', '..', '//' or a backslash");
      }
    }
  }

  /** With links followed, as far as it exists. */
  private static Path real(Path path) {
    Path whole = path.toAbsolutePath();
    Path parent = whole.getParent();
    if (parent != null && !Files.exists(whole, LinkOption.NOFOLLOW_LINKS)) {
      return real(parent).resolve(whole.getFileName());
    }
    try {
      return whole.toRealPath();
    } catch (IOException failure) {
      throw VarveException.badInput(path + " leads nowhere: " + failure);
    }
  }

  private static VarveException outside(String uri) {
    return new VarveException(
        ErrorCode.FORBIDDEN,
        uri + " is under none of the s3:// and file:// locations in the setting lake.locations");
  }

  private static VarveException own(String uri) {
    return new VarveException(
        ErrorCode.FORBIDDEN, uri + " overlaps the cluster's own storage, which no job may reach");
  }
}
