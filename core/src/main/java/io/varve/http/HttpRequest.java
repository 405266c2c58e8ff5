package io.varve.http;

import io.varve.base.Tenant;
import io.varve.base.VarveException;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.apache.commons.lang3.math.NumberUtils;
import org.jspecify.annotations.Nullable;

/**
 * A whole request.
 *
 * @param pathParameters the decoded values of the route's {@code {names}}
 * @param headers by lower-case name
 * @param body exactly as sent: a gzipped body is still gzipped
 * @param grant what the caller's token stands for
 * @param abandoned completes if the client hangs up before it has the response, or its body is
 *     refused
 */
public record HttpRequest(
    Map<String, String> pathParameters,
    Map<String, String> queryParameters,
    Map<String, String> headers,
    byte[] body,
    Grant grant,
    CompletableFuture<Void> abandoned) {

  public String path(String name) {
    return Objects.requireNonNull(pathParameters.get(name), name);
  }

  public @Nullable String query(String name) {
    return queryParameters.get(name);
  }

  /** A query parameter that, if given, must be a whole number from 0 up. */
  public @Nullable Long queryNumber(String name) {
    String text = query(name);
    if (text != null && !text.matches("[0-9]{1,18}")) {
      throw VarveException.badInput(
          "'" + name + "' must be a whole number from 0 up, not '" + text + "'");
    }
    return text == null ? null : Long.valueOf(text);
  }

  /** A query parameter that, if given, must be true or false. */
  public boolean queryFlag(String name) {
    String text = query(name);
    if (text != null && !text.matches("true|false")) {
      throw VarveException.badInput("'" + name + "' must be true or false, not '" + text + "'");
    }
    return Boolean.parseBoolean(text);
  }

  public @Nullable String header(String name) {
    return headers.get(name.toLowerCase(Locale.ROOT));
  }

  /** The length that its head gives for its body, or 0 if it gives none that could be accepted. */
  public long declaredBytes() {
    long bytes = NumberUtils.toLong(header("Content-Length"));
    return bytes > RequestBody.MAX_BYTES ? 0 : bytes;
  }

  /** Names the caller in records. */
  public String askedBy() {
    return grant.name();
  }

  public Access access() {
    return grant.access();
  }

  /** Null unless the token is limited, which only a route of {@link Access#TENANT} can meet. */
  public @Nullable Tenant tenant() {
    return grant.tenant();
  }

  HttpRequest withBody(byte[] whole) {
    return new HttpRequest(pathParameters, queryParameters, headers, whole, grant, abandoned);
  }

  /** The JSON body as a record, or a 400 that names the field at fault. */
  public <T> T json(Class<T> type) {
    return JsonBody.parse(body, type);
  }
}
