package io.varve.cluster.node;

import io.varve.base.VarveException;
import io.varve.objects.LakeLocations;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.commons.text.similarity.LevenshteinDistance;

/** The settings that there are. Any node takes them all, so that one list serves a cluster. */
public final class Settings {
  private static final Set<String> NUMBERS =
      Set.of(
          "io.threads",
          "meta.backupSeconds",
          "meta.backupsKept",
          "meta.digestSeconds",
          "meta.electionMillis",
          "meta.entryMillis",
          "meta.leaseMillis",
          "meta.narrowTablesFrom",
          "meta.shardCopies",
          "meta.snapshotBytes",
          "meta.writerLeaseMillis",
          "postgres.port",
          "query.memoryBytes",
          "query.slowMillis",
          "store.cacheBytes",
          "store.lanes",
          "store.layoutBytes",
          "store.pageBytes",
          "store.resultCacheBytes",
          "warmUpMillis",
          "worker.readerExportSeconds",
          "worker.rollupQuietSeconds",
          "worker.threads",
          "writer.appendBytes",
          "writer.chunkMillis",
          "writer.commitMillis",
          "writer.readBytes",
          "writer.streamBytes");
  private static final Set<String> SWITCHES = Set.of("http.plain");
  private static final Set<String> TEXTS = Set.of("lake.locations", "writer.oauthUrls");

  private Settings() {}

  /** Refuses a name that no node reads, and a value of the wrong kind. */
  public static void check(Map<String, String> settings) {
    settings.forEach((key, value) -> {
      if (NUMBERS.contains(key)) {
        long _ = number(key, value);
      } else if (SWITCHES.contains(key)) {
        if (!"true".equalsIgnoreCase(value) && !"false".equalsIgnoreCase(value)) {
          throw VarveException.badInput("Setting " + key + " must be true or false, not " + value);
        }
      } else if (key.equals("lake.locations")) {
        var _ = new LakeLocations(value, "", List.of());
      } else if (!TEXTS.contains(key)) {
        throw VarveException.badInput(
            "There is no setting '%s'. The nearest is '%s', and docs/reference/settings.md lists them all"
                .formatted(key, nearest(key)));
      }
    });
  }

  static long number(String key, String text) {
    try {
      return Long.parseLong(text);
    } catch (NumberFormatException e) {
      throw VarveException.badInput("Setting " + key + " must be a whole number, not " + text);
    }
  }

  private static String nearest(String given) {
    LevenshteinDistance distance = LevenshteinDistance.getDefaultInstance();
    return Stream.of(NUMBERS, SWITCHES, TEXTS)
        .flatMap(Set::stream)
        .sorted()
        .min(
            Comparator.comparing(key ->
                distance.apply(key.toLowerCase(Locale.ROOT), given.toLowerCase(Locale.ROOT))))
        .orElseThrow();
  }
}
