package io.varve.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.varve.base.Mappers;
import io.varve.base.VarveException;
import java.util.LinkedHashMap;
import java.util.Map;

/** A whole response. The server releases {@code body}, so a response is sent only once. */
public record HttpResponse(
    int status, String contentType, Map<String, String> headers, ByteBuf body) {
  public static final String JSON = "application/json";

  private record ErrorBody(String error, String errorMessage) {}

  public static HttpResponse of(int status, String contentType, byte[] body) {
    return new HttpResponse(status, contentType, Map.of(), Unpooled.wrappedBuffer(body));
  }

  public static HttpResponse text(int status, String body) {
    return of(status, "text/plain; charset=utf-8", body.getBytes(UTF_8));
  }

  /** A 200 with a record or a map as its body. */
  public static HttpResponse json(Object value) {
    return json(200, value);
  }

  public static HttpResponse json(int status, Object value) {
    return of(status, JSON, Mappers.JSON.writeValueAsBytes(value));
  }

  /** What the server sends when a handler throws or fails its future. */
  public static HttpResponse error(VarveException failure) {
    return json(
        failure.code().httpStatus(), new ErrorBody(failure.code().name(), failure.getMessage()));
  }

  public HttpResponse withHeader(String name, String value) {
    Map<String, String> more = new LinkedHashMap<>(headers);
    more.put(name, value);
    return new HttpResponse(status, contentType, more, body);
  }
}
