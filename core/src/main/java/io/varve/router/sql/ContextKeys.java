package io.varve.router.sql;

import io.varve.base.VarveException;
import java.util.Arrays;
import java.util.Locale;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.commons.text.similarity.LevenshteinDistance;
import org.jspecify.annotations.Nullable;

/**
 * Which settings a request may hold. Druid's clients send keys that only tune Druid, so a query
 * ignores a key unless it looks like one of ours. A write ignores nothing: it can't be taken back.
 */
final class ContextKeys {
  static final Set<String> OF_QUERY =
      Set.of(
          "sqlTimeZone",
          "sqlCurrentTimestamp",
          "sqlOuterLimit",
          "sqlQueryId",
          "timeout",
          "minCommit",
          "maxAgeMillis",
          "refuseMarked",
          "live",
          "replace",
          "snapshot",
          "fastPaths");

  static final Set<String> OF_CONNECTION =
      Stream.concat(OF_QUERY.stream(), Stream.of(JdbcMeta.REFUSE_STALE))
          .collect(Collectors.toUnmodifiableSet());

  static final Set<String> OF_WRITE =
      Set.of(
          "sqlTimeZone",
          "sqlCurrentTimestamp",
          "sqlQueryId",
          "minCommit",
          "requestId",
          "dryRun",
          "acceptLoss",
          "caughtUp",
          "reopen",
          "final");

  /** Druid's own keys that would pass for slips. */
  private static final Set<String> DRUIDS = Set.of("queryId");

  private static final Set<String> FIELDS = Set.of("context", "parameters");
  private static final String UNIT = "millis";
  private static final int LONGEST_SHORT_KEY = 5;
  private static final int LONGEST_COMPARED = 64;

  private ContextKeys() {}

  static void checkQuery(Set<String> keys) {
    refuseSlips(keys, OF_QUERY);
  }

  static void checkConnection(Set<String> keys) {
    refuseSlips(keys, OF_CONNECTION);
  }

  private static void refuseSlips(Set<String> keys, Set<String> known) {
    for (String key : keys) {
      String meant = known.contains(key) || DRUIDS.contains(key) ? null : meant(key, known);
      if (meant != null) {
        throw VarveException.badInput(
            "Unknown context key '%s': did you mean '%s'?".formatted(key, meant));
      }
    }
  }

  /** Checks the fields that a client added to a query's body, beside its context. */
  static void checkQueryFields(Set<String> fields) {
    for (String field : fields) {
      String meant = meant(field, FIELDS);
      if (meant != null) {
        throw VarveException.badInput(
            "Unknown field '%s': did you mean '%s'?".formatted(field, meant));
      }
      if (!DRUIDS.contains(field) && meant(field, OF_QUERY) != null) {
        throw VarveException.badInput("The field '" + field + "' belongs inside \"context\"");
      }
    }
  }

  static void check(Set<String> keys, Set<String> honoured) {
    for (String key : keys) {
      if (!honoured.contains(key)) {
        throw VarveException.badInput(
            "A write does not honour the context key '%s'. It takes %s"
                .formatted(key, String.join(", ", new TreeSet<>(honoured))));
      }
    }
  }

  private static @Nullable String meant(String given, Set<String> known) {
    if (given.length() > LONGEST_COMPARED) {
      return null;
    }
    String letters = letters(given);
    for (String key : known) {
      String target = letters(key);
      int slips = target.length() > LONGEST_SHORT_KEY ? 2 : 1;
      if (new LevenshteinDistance(slips).apply(letters, target) >= 0
          || swapsLetters(letters, target)
          || differsInUnit(letters, target)) {
        return key;
      }
    }
    return null;
  }

  /** So {@code time_zone} is {@code sqlTimeZone}. */
  private static String letters(String key) {
    String plain = key.toLowerCase(Locale.ROOT).replace("_", "").replace("-", "").replace(".", "");
    return plain.startsWith("sql") ? plain.substring("sql".length()) : plain;
  }

  private static boolean differsInUnit(String given, String key) {
    return key.endsWith(UNIT) && given.startsWith(key.substring(0, key.length() - UNIT.length()));
  }

  private static boolean swapsLetters(String one, String other) {
    return one.length() == other.length()
        && Arrays.equals(one.chars().sorted().toArray(), other.chars().sorted().toArray());
  }
}
