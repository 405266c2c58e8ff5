package io.varve.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.varve.base.ErrorCode;
import io.varve.base.Texts;
import io.varve.base.VarveException;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Judges a request by its head, before any of its body is held. */
record Admission(HttpRoutes routes, Tokens tokens, Shares bodies) {
  /** A request that was let in. */
  record Exchange(
      HttpRoutes.Route route, HttpRequest head, RequestBody body, HttpRoutes.Handler handler) {

    /** Runs the handler, once the body is whole. */
    CompletableFuture<HttpResponse> handle() {
      try {
        return handler.apply(head.withBody(body.join()));
      } catch (RuntimeException | Error e) {
        return CompletableFuture.failedFuture(e);
      }
    }
  }

  boolean hasToken(io.netty.handler.codec.http.HttpRequest head) {
    String header = head.headers().get(HttpHeaderNames.AUTHORIZATION);
    return tokens.authorize(header, Access.OPEN).access() != Access.OPEN;
  }

  /** Throws the refusal, if there is one. */
  Exchange admit(io.netty.handler.codec.http.HttpRequest head) {
    var uri = new QueryStringDecoder(head.uri());
    String[] path = HttpRoutes.split(uri.rawPath());
    String verb = head.method().equals(HttpMethod.HEAD) ? "GET" : head.method().name();
    HttpRoutes.Route route = routes.find(verb, path);
    if (route == null) {
      throw unknown(verb, uri.rawPath(), path);
    }
    Map<String, String> headers = new HashMap<>();
    head.headers().forEach(h -> headers.put(h.getKey().toLowerCase(Locale.ROOT), h.getValue()));
    refuseOtherSites(verb, headers);
    Grant grant =
        tokens.authorize(head.headers().get(HttpHeaderNames.AUTHORIZATION), route.access());
    HttpRequest request;
    try {
      requireUtf8(head.uri());
      request =
          new HttpRequest(
              route.parameters(path),
              singleValues(uri.parameters()),
              headers,
              new byte[0],
              grant,
              new CompletableFuture<>());
    } catch (IllegalArgumentException e) {
      throw VarveException.badInput("Malformed URL: " + e.getMessage());
    }
    route.checkQuery(request.queryParameters().keySet());
    try {
      HttpRoutes.Handler handler = route.opener().apply(request);
      var body = new RequestBody(bodies, grant, HttpUtil.getContentLength(head, -1L));
      return new Exchange(route, request, body, handler);
    } catch (RuntimeException e) {
      // An upload's opener learns so of a body that there is no room for.
      request.abandoned().complete(null);
      throw VarveException.of(e);
    }
  }

  /** The decoder would mend wrong bytes, and so give two producers one name. */
  private static void requireUtf8(String uri) {
    if (uri.contains("%")) {
      byte[] bytes = QueryStringDecoder.decodeComponent(uri, ISO_8859_1).getBytes(ISO_8859_1);
      var _ = Texts.ofUtf8(bytes, "The URL");
    }
  }

  /** A web page can make a browser post to loopback, or post with a remembered Basic password. */
  private static void refuseOtherSites(String verb, Map<String, String> headers) {
    String site = headers.get("sec-fetch-site");
    if (!verb.equals("GET") && ("cross-site".equals(site) || "same-site".equals(site))) {
      throw new VarveException(ErrorCode.FORBIDDEN, "Pages from other sites may not send requests");
    }
  }

  private static Map<String, String> singleValues(Map<String, List<String>> parameters) {
    Map<String, String> values = new HashMap<>();
    parameters.forEach((name, given) -> {
      if (given.size() > 1) {
        throw VarveException.badInput("The URL gives '" + name + "' more than once");
      }
      values.put(name, given.getFirst());
    });
    return values;
  }

  private VarveException unknown(String verb, String rawPath, String[] path) {
    if (!routes.complete()) {
      return new VarveException(ErrorCode.UNAVAILABLE, "This node is still starting");
    }
    List<String> verbs = routes.verbsOf(path);
    return verbs.isEmpty()
        ? new VarveException(ErrorCode.NOT_FOUND, "This node has no endpoint " + rawPath)
        : new VarveException(
            ErrorCode.WRONG_METHOD,
            rawPath + " takes " + String.join(" or ", verbs) + ", not " + verb);
  }
}
