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

  /** Nothing known. It may be a backup, a copy that is on its way, or rows. */
  UNKNOWN;

  /** Hadoop's rule, by which a partition's folder may start with an underscore too. */
  private static final Pattern HIDDEN = Pattern.compile("(^|/)(\\.|_[^/=]*(/|\\z))");

  private static final String ENDING =
      "\\.(parquet|parq|pqt|pq|csv|tsv|txt|json|jsonl|ndjson|log|gz|gzip)";

  /** The number or the date of a shard or a rotation, and Redshift's and Kafka Connect's forms. */
  private static final String SHARD =
      "[-._]\\d[-._:\\dTZ]*(of-\\d+)?|\\d+_part_\\d+|\\.[^.]*\\+\\d+\\+\\d+\\.bin";

  /** Hive, Flink and Firehose write no ending. */
  private static final Pattern FINISHED =
      Pattern.compile("(?is)[^.]*|.*" + ENDING + "(" + SHARD + ")?");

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
    String name = path.substring(path.lastIndexOf('/') + 1);
    return !isHidden(path) && FINISHED.matcher(name).matches() ? ROWS : UNKNOWN;
  }

  static boolean isHidden(String path) {
    return HIDDEN.matcher(path).find();
  }
}
