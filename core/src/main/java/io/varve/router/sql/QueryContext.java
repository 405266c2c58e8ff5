package io.varve.router.sql;

import io.varve.base.VarveException;
import io.varve.http.Grant;
import io.varve.query.function.Times;
import io.varve.query.plan.Value;
import io.varve.query.sql.parse.SqlQuery;
import io.varve.router.scatter.QueryOptions;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A query's settings. Any value may be given as a string, which is all that JDBC's properties can
 * be.
 */
public record QueryContext(Map<String, ? extends @Nullable Object> values) {
  /** Those that a query takes. */
  public static final Set<String> KEYS = ContextKeys.OF_QUERY;

  private static final long DEFAULT_TIMEOUT_MILLIS = 60_000;
  private static final long MAX_TIMEOUT_MILLIS = 3_600_000;

  /** A greater one asks for no more than this, and would overflow in nanoseconds. */
  private static final long MAX_AGE_MILLIS = Duration.ofDays(365).toMillis();

  /** What can be sent back in a header. */
  private static final Pattern QUERY_ID = Pattern.compile("[!-~][ -~]{0,254}");

  String zone() {
    return Objects.requireNonNullElse(text("sqlTimeZone"), SqlQuery.DEFAULT_ZONE);
  }

  long now(long wallMillis) {
    String fixed = text("sqlCurrentTimestamp");
    return fixed == null ? wallMillis : Times.parseOrFail(fixed, Times.zone(zone()));
  }

  public SqlQuery query(String sql, List<Value> parameters, long wallMillis) {
    return new SqlQuery(
        sql,
        parameters,
        zone(),
        now(wallMillis),
        outerLimit(),
        text("sqlCurrentTimestamp") != null,
        false,
        false);
  }

  @Nullable String queryId() {
    String id = text("sqlQueryId");
    if (id != null && !QUERY_ID.matcher(id).matches()) {
      throw VarveException.badInput("A sqlQueryId must be 1 to 255 printable ASCII characters");
    }
    return id;
  }

  long minCommit() {
    return number("minCommit", 0);
  }

  @Nullable Long outerLimit() {
    return text("sqlOuterLimit") == null ? null : number("sqlOuterLimit", 0);
  }

  /** Druid reads a timeout of 0 as none, so here it is the longest. */
  public QueryOptions options(CompletableFuture<?> cancellation) {
    long timeout = number("timeout", DEFAULT_TIMEOUT_MILLIS);
    if (text("snapshot") != null && (text("replace") != null || minCommit() > 0)) {
      throw VarveException.badInput("A query on a snapshot takes neither minCommit nor replace");
    }
    Duration maxAge =
        text("maxAgeMillis") == null
            ? null
            : Duration.ofMillis(Math.min(number("maxAgeMillis", 0), MAX_AGE_MILLIS));
    if (maxAge != null && (text("snapshot") != null || text("replace") != null)) {
      throw VarveException.badInput(
          "A query on a snapshot or a replace reads the past, so it takes no maxAgeMillis");
    }
    return new QueryOptions(
            minCommit(),
            flag("live"),
            text("replace") == null ? null : number("replace", 0),
            Duration.ofMillis(
                timeout == 0 ? MAX_TIMEOUT_MILLIS : Math.min(timeout, MAX_TIMEOUT_MILLIS)),
            flag("fastPaths"),
            cancellation)
        .withSnapshot(text("snapshot"))
        .withMaxAge(maxAge);
  }

  /** Refuses a value that any query would. */
  public void check() {
    var _ = options(new CompletableFuture<>());
    var _ = query("", List.of(), 0);
    var _ = queryId();
    var _ = isOn("refuseMarked");
  }

  /** The caller's token decides, unless the query does. */
  boolean refusesMarked(Grant caller) {
    return text("refuseMarked") == null ? caller.refusesMarked() : isOn("refuseMarked");
  }

  @Nullable String text(String key) {
    Object value = values.get(key);
    return value == null ? null : value.toString();
  }

  private long number(String key, long otherwise) {
    String text = text(key);
    try {
      long number = text == null ? otherwise : Long.parseLong(text);
      if (number >= 0) {
        return number;
      }
    } catch (NumberFormatException notANumber) {
      // Refused below, as a negative number is.
    }
    throw VarveException.badInput(
        "The context's " + key + " must be a whole number from 0 up, not " + text);
  }

  /** A setting that is on unless switched off. */
  private boolean flag(String key) {
    return text(key) == null || isOn(key);
  }

  boolean isOn(String key) {
    String text = Objects.requireNonNullElse(text(key), "false");
    return switch (text.toLowerCase(Locale.ROOT)) {
      case "true" -> true;
      case "false" -> false;
      default ->
          throw VarveException.badInput(
              "The context's " + key + " must be true or false, not " + text);
    };
  }
}
