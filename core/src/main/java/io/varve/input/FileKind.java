package io.varve.input;

import java.util.regex.Pattern;

/** What a file in a folder of rows is, as far as its path below that folder shows. */
enum FileKind {
  /** Finished rows. */
  ROWS,

  /** What writers leave beside finished rows, and says nothing against them. */
  MARKER,

  /** What a writer keeps only until it has finished. */
  UNFINISHED,

  /**
   * A format's ending and then a word or a random tag, as on a backup or a copy that is on its way.
   */
  SUFFIXED,

  /** Nothing known, under a name that Hadoop's readers would read. */
  UNKNOWN,

  /** Nothing known, under a name that they would pass over. */
  UNKNOWN_HIDDEN;

  /** Hadoop's rule, by which a partition's folder may start with an underscore too. */
  private static final Pattern HIDDEN = Pattern.compile("(^|/)(\\.|_[^/=]*(/|\\z))");

  private static final String ENDING =
      "\\.(parquet|parq|pqt|pq|csv|tsv|txt|json|jsonl|ndjson|log|gz|gzip)";

  private static final Pattern WITH_SUFFIX =
      Pattern.compile("(?is).*" + ENDING + "(~|_?\\.([a-z]+|\\p{XDigit}{8}))");

  /**
   * A format's ending, perhaps before the number or date of a shard or a rotation. Hive, Flink and
   * Firehose write no ending.
   */
  private static final Pattern FINISHED =
      Pattern.compile("(?is)[^.]*|.*" + ENDING + "([-._]\\d[-._\\dT]*(of-\\d+)?)?");

  private static final Pattern HARMLESS =
      Pattern.compile(
          "(?s)(.*/)?(_SUCCESS|_metadata|_common_metadata|manifest\\.json|\\.[^/]*\\.crc|[^/]*_\\$folder\\$"
              + "|\\.DS_Store|\\._[^/]*|\\.(git)?keep|\\.gitignore)");

  /** Those of Hadoop, Spark, Hive, Beam, Flink, Flume, downloads and Varve's own exports. */
  private static final Pattern IN_PROGRESS =
      Pattern.compile(
          "(?s)(.*/)?(_temporary|__magic[^/]*|\\.(spark|hive)-staging[^/]*|(beam-temp|\\.?temp-beam)[^/]*)/.*"
              + "|.*\\.(_COPYING_|in-?progress(\\.[-0-9a-f]+)?|pending|tmp|gstmp|part|filepart|partial|crdownload|draft)");

  static FileKind of(String path) {
    if (IN_PROGRESS.matcher(path).matches()) {
      return UNFINISHED;
    }
    if (HARMLESS.matcher(path).matches()) {
      return MARKER;
    }
    if (isHidden(path)) {
      return UNKNOWN_HIDDEN;
    }
    String name = path.substring(path.lastIndexOf('/') + 1);
    if (FINISHED.matcher(name).matches()) {
      return ROWS;
    }
    return WITH_SUFFIX.matcher(name).matches() ? SUFFIXED : UNKNOWN;
  }

  static boolean isHidden(String path) {
    return HIDDEN.matcher(path).find();
  }

  boolean isRead() {
    return this == ROWS || this == UNKNOWN;
  }
}
