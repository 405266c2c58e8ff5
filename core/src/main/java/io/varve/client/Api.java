package io.varve.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.input.ColumnBatch;
import io.varve.input.ReadingDigest;
import io.varve.schema.Column;
import io.varve.schema.ColumnPast;
import io.varve.schema.ColumnType;
import io.varve.schema.Decimal;
import io.varve.schema.Granularity;
import io.varve.schema.InputField;
import io.varve.schema.Nested;
import io.varve.schema.TableSchema;
import io.varve.schema.TimeSpec;
import io.varve.schema.Transform;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.HttpURLConnection;
import java.net.URI;
import java.net.URLEncoder;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import java.util.function.Supplier;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLHandshakeException;
import javax.net.ssl.SSLSocketFactory;
import org.jspecify.annotations.Nullable;

/** A blocking client of one router, on the JDK's older HTTP client, which starts much sooner. */
public final class Api {
  private static final int CONNECT_MILLIS = 10_000;
  private static final Duration READ_LIMIT = Duration.ofMinutes(61);
  private static final Duration FIRST_PAUSE = Duration.ofMillis(50);
  private static final Duration LONGEST_PAUSE = Duration.ofSeconds(2);
  private static final int MAX_ERROR_BYTES = 64 << 10;
  private static final Map<String, String> OF_JSON = Map.of("Content-Type", "application/json");
  private static final Set<ErrorCode> PASSING =
      Set.of(ErrorCode.OVERLOADED, ErrorCode.NO_QUORUM, ErrorCode.UNAVAILABLE, ErrorCode.TIMEOUT);

  static {
    // Otherwise the JDK repeats a POST by itself after a broken connection.
    System.setProperty("sun.net.http.retryPost", "false");
    // It would keep only five connections between requests.
    System.setProperty("http.maxConnections", "64");
  }

  /** A whole answer, with the marks that a query's may bear. */
  record Reply(
      byte[] body, long commit, boolean stale, boolean partial, boolean lagging, boolean rejects) {
    Json json() {
      return Json.parse(body);
    }
  }

  private final String base;
  private final @Nullable String token;
  private final @Nullable SSLSocketFactory trust;
  private final Duration patience;
  private volatile boolean reached;
  private volatile boolean waited;

  /**
   * A client of the router at this URL.
   *
   * @param certificates PEM certificates to trust in place of the system's
   * @param patience how long a request that is safe to repeat is tried for
   */
  public Api(String url, @Nullable String token, @Nullable Path certificates, Duration patience) {
    this.base = (url.contains("://") ? url : "http://" + url).replaceAll("/+$", "");
    this.token = token;
    this.trust = certificates == null ? null : Trust.only(certificates).getSocketFactory();
    this.patience = patience;
  }

  static String tablePath(String table) {
    return "/v1/tables/" + URLEncoder.encode(table, UTF_8);
  }

  /** The table's time field, columns and buckets, which is all that reading and writing need. */
  TableSchema schema(String table) {
    return schema(table, null);
  }

  /** As it was in a named snapshot, if one is given. */
  TableSchema schema(String table, @Nullable String snapshot) {
    Json shown =
        get(
            tablePath(table)
                + (snapshot == null ? "" : "?snapshot=" + URLEncoder.encode(snapshot, UTF_8)));
    List<Column> columns = new ArrayList<>(List.of(Column.TIME));
    List<Column> unstored = new ArrayList<>();
    List<Transform.Derived> derived = new ArrayList<>();
    for (Json column : shown.get("columns").list()) {
      if (column.get("expr").value() != null) {
        derived.add(new Transform.Derived(column.get("name").text(), column.get("expr").text()));
      }
      List<Column> list = "false".equals(column.get("stored").textOrNull()) ? unstored : columns;
      list.add(
          typed(column.get("name").text(), column.get("type"))
              .readFrom(
                  new InputField(
                      column.get("path").textOrNull(),
                      "true".equals(column.get("required").textOrNull()),
                      column.get("field").textOrNull()))
              .named(column.get("name").text(), pastOf(column)));
    }
    Json time = shown.get("time");
    Transform transform = Transform.of(unstored, derived, shown.get("where").textOrNull());
    List<String> key = shown.get("key").list().stream().map(Json::text).toList();
    if (!key.isEmpty()) {
      TimeSpec.Format format =
          time.value() == null
              ? TimeSpec.Format.ISO
              : time.get("format").constant(TimeSpec.Format.class);
      return new TableSchema(
              TimeSpec.none(format), columns, Granularity.DAY, key.subList(0, 1), List.of(), null)
          .uniqueBy(key)
          .transformedBy(transform);
    }
    return new TableSchema(
            new TimeSpec(
                time.get("field").text(),
                time.get("format").constant(TimeSpec.Format.class),
                time.get("path").textOrNull()),
            columns,
            shown.get("segmentGranularity").constant(Granularity.class),
            shown.get("clusterBy").list().stream().map(Json::text).toList(),
            List.of(),
            durationOf(shown.get("retention")))
        .uniqueBy(shown.get("unique").list().stream().map(Json::text).toList())
        .limitedTo(durationOf(shown.get("maxFuture")), null)
        .transformedBy(transform);
  }

  private static @Nullable Duration durationOf(Json field) {
    return field.value() == null ? null : Duration.parse(field.text());
  }

  /** A former name gets its latest generation, which is all that a definition shows. */
  private static ColumnPast pastOf(Json column) {
    List<ColumnPast.Name> former = new ArrayList<>();
    if (column.get("formerly").value() instanceof Map<?, ?> names) {
      for (Object name : names.keySet()) {
        String text = String.valueOf(name);
        former.add(new ColumnPast.Name(text, (int) column.get("formerly").get(text).number(), 0));
      }
    }
    Json generation = column.get("generation");
    return new ColumnPast(
        former, generation.value() == null ? 0 : (int) generation.number(), false, null, false);
  }

  private static Column typed(String name, Json type) {
    Nested nested = Nested.parse(type.text());
    Decimal decimal = Decimal.parse(type.text());
    return nested != null
        ? Column.of(name, nested)
        : new Column(
            name, decimal != null ? ColumnType.LONG : type.constant(ColumnType.class), decimal);
  }

  /** Takes no stale answer, which could lack a column or a commit. */
  Json get(String path) {
    return patiently(() -> {
      Reply reply = send("GET", path, null);
      if (reply.stale()) {
        throw new VarveException(
            ErrorCode.UNAVAILABLE, base + " cannot confirm that it is up to date. See /v1/status.");
      }
      return reply.json();
    });
  }

  Json postRows(String path, byte[] rows) {
    return postRows(path, ColumnBatch.CONTENT_TYPE, rows);
  }

  Json postRows(String path, String contentType, byte[] rows) {
    return postRows(path, Map.of("Content-Type", contentType), rows);
  }

  /** Refused if the table no longer makes rows of events as this definition does. */
  Json postRows(String path, byte[] rows, TableSchema readBy) {
    return postRows(
        path,
        Map.of(
            "Content-Type",
            ColumnBatch.CONTENT_TYPE,
            ReadingDigest.HEADER,
            ReadingDigest.of(readBy)),
        rows);
  }

  private Json postRows(String path, Map<String, String> headers, byte[] rows) {
    return patiently(() -> exchange("POST", path, headers, rows, Integer.MAX_VALUE)).json();
  }

  Reply send(String verb, String path, @Nullable Map<String, ?> json) {
    return exchange(verb, path, OF_JSON, json == null ? null : Json.write(json), Integer.MAX_VALUE);
  }

  /** Runs a query once. An answer of more than {@code maxBytes} is {@code TOO_LARGE}. */
  Reply sql(Map<String, ?> request, int maxBytes) {
    return exchange("POST", "/v1/sql", OF_JSON, Json.write(request), maxBytes);
  }

  /** Repeats a request through an outage. A router that never answered is a wrong address. */
  <T> T patiently(Supplier<T> request) {
    return patiently(request, _ -> true);
  }

  /** The same, but only for the failures that pass a test. */
  <T> T patiently(Supplier<T> request, Predicate<ErrorCode> worthRepeating) {
    long deadline = System.nanoTime() + patience.toNanos();
    for (long pause = FIRST_PAUSE.toNanos();
        ;
        pause = Math.min(2 * pause, LONGEST_PAUSE.toNanos())) {
      try {
        return request.get();
      } catch (VarveException failure) {
        if (!reached
            || !PASSING.contains(failure.code())
            || !worthRepeating.test(failure.code())
            || System.nanoTime() - deadline > 0) {
          throw failure;
        }
        waited = true;
        LockSupport.parkNanos(pause);
      }
    }
  }

  /** Whether any request has had to be repeated, or has met a router without a quorum. */
  boolean hasWaited() {
    return waited;
  }

  private Reply exchange(
      String verb, String path, Map<String, String> headers, byte @Nullable [] body, int maxBytes) {
    try {
      HttpURLConnection http = open(verb, path);
      if (body != null) {
        headers.forEach(http::setRequestProperty);
        http.setDoOutput(true);
        try (OutputStream out = http.getOutputStream()) {
          out.write(body);
        }
      }
      int status = http.getResponseCode();
      reached = true;
      if (status != 200) {
        throw refusal(status, http.getErrorStream());
      }
      Reply reply = read(http, maxBytes);
      if (reply.stale()) {
        waited = true;
      }
      return reply;
    } catch (SSLHandshakeException e) {
      throw VarveException.badInput(
          "TLS with "
              + base
              + " failed; name its certificate with --cacert if it is your own: "
              + e.getMessage());
    } catch (IOException e) {
      throw new VarveException(
          ErrorCode.UNAVAILABLE, "No answer from " + base + " (see --url): " + e, e);
    }
  }

  private HttpURLConnection open(String verb, String path) throws IOException {
    if (!base.matches("https?://[\\w.:\\[\\]/~%-]+")) {
      throw VarveException.badInput("--url must be like http://127.0.0.1:8400");
    }
    var http = (HttpURLConnection) URI.create(base + path).toURL().openConnection();
    http.setRequestMethod(verb);
    http.setConnectTimeout(CONNECT_MILLIS);
    http.setReadTimeout(
        (int) (path.equals("/v1/sql") ? READ_LIMIT : Duration.ofMinutes(2)).toMillis());
    http.setInstanceFollowRedirects(false);
    if (token != null) {
      http.setRequestProperty("Authorization", "Bearer " + token);
    }
    if (trust != null && http instanceof HttpsURLConnection secure) {
      secure.setSSLSocketFactory(trust);
    }
    return http;
  }

  private static Reply read(HttpURLConnection http, int maxBytes) throws IOException {
    int length = http.getContentLength();
    if (length > maxBytes) {
      http.disconnect();
      throw new VarveException(
          ErrorCode.TOO_LARGE, "An answer of " + length + " bytes is too large");
    }
    try (InputStream in = http.getInputStream()) {
      byte[] body = length < 0 ? in.readAllBytes() : new byte[length];
      if (length > 0 && in.readNBytes(body, 0, length) < length) {
        throw new EOFException("the answer was cut short");
      }
      return new Reply(
          body,
          http.getHeaderFieldLong("X-Varve-Commit", 0),
          http.getHeaderField("X-Varve-Stale") != null,
          http.getHeaderField("X-Varve-Live") != null,
          http.getHeaderField("X-Varve-Lagging") != null,
          http.getHeaderField("X-Varve-Rejected") != null);
    }
  }

  private VarveException refusal(int status, @Nullable InputStream body) throws IOException {
    if (status == ErrorCode.UNAUTHENTICATED.httpStatus()) {
      return new VarveException(
          ErrorCode.UNAUTHENTICATED,
          base + " needs a valid token: set VARVE_TOKEN, or give --token-file");
    }
    try (body) {
      Json error = Json.parse(body == null ? new byte[0] : body.readNBytes(MAX_ERROR_BYTES));
      return new VarveException(
          error.get("error").constant(ErrorCode.class), error.get("errorMessage").text());
    } catch (VarveException _) {
      // A proxy's page, or another program's.
      return new VarveException(
          status >= 500 ? ErrorCode.UNAVAILABLE : ErrorCode.BAD_INPUT,
          base + " answered with status " + status + ", and not as a Varve router does");
    }
  }
}
