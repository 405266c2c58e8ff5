package io.varve.http;

import io.netty.handler.codec.http.QueryStringDecoder;
import io.varve.base.VarveException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The endpoints of one node. The first route added wins when several match. */
public final class HttpRoutes {
  private final List<Route> routes = new CopyOnWriteArrayList<>();
  private final Map<String, Supplier<HttpResponse>> refusals = new ConcurrentHashMap<>();
  private volatile boolean complete;
  private volatile Function<VarveException, CompletableFuture<VarveException>> explainer =
      CompletableFuture::completedFuture;

  /** Answers a whole request. */
  public interface Handler extends Function<HttpRequest, CompletableFuture<HttpResponse>> {}

  record Route(
      String verb,
      List<String> parts,
      Set<String> queryNames,
      Access access,
      Function<HttpRequest, Handler> opener) {

    /**
     * To ignore {@code ?dryRun}, {@code ?snapshot} or a misspelled {@code ?producer} would mislead.
     * Open pages and probes give no data, and browsers and monitors add to their URLs.
     */
    void checkQuery(Set<String> names) {
      Set<String> given = new TreeSet<>(names);
      if (!access.includes(Access.WRITE)) {
        given.remove("pretty"); // Druid's users add it by habit, and it changes no value.
      }
      if (access != Access.OPEN && !queryNames.containsAll(given)) {
        throw VarveException.badInput(
            "This request does not honour the URL parameters %s. It takes %s"
                .formatted(
                    given.stream().filter(name -> !queryNames.contains(name)).toList(),
                    queryNames.isEmpty() ? "none" : new TreeSet<>(queryNames)));
      }
    }

    boolean matches(String[] path) {
      if (path.length != parts.size()) {
        return false;
      }
      for (int i = 0; i < path.length; i++) {
        if (isParameter(i) ? path[i].isEmpty() : !parts.get(i).equals(path[i])) {
          return false;
        }
      }
      return true;
    }

    Map<String, String> parameters(String[] path) {
      Map<String, String> values = new HashMap<>();
      for (int i = 0; i < path.length; i++) {
        if (isParameter(i)) {
          String name = parts.get(i).substring(1, parts.get(i).length() - 1);
          values.put(name, new QueryStringDecoder(path[i]).path());
        }
      }
      return values;
    }

    private boolean isParameter(int part) {
      return parts.get(part).startsWith("{");
    }
  }

  /**
   * Serves a pattern such as {@code /v1/tables/{table}}, with or without a trailing slash. A route
   * names the URL parameters that it takes, as in {@code /append?producer&seq}, and refuses others.
   * The handler runs on an I/O thread and must not block. It may throw or fail its future.
   */
  public void add(
      String verb,
      String pattern,
      Access access,
      Function<HttpRequest, CompletableFuture<HttpResponse>> handler) {
    addUpload(verb, pattern, access, _ -> handler::apply);
  }

  /** Like {@link #add}, for a write that reads no body, and so refuses one that says anything. */
  public void addWithoutBody(String verb, String pattern, Access access, Handler handler) {
    add(
        verb,
        pattern,
        access,
        request -> {
          Map<?, ?> fields = request.json(Map.class);
          if (!fields.isEmpty()) {
            throw VarveException.badInput(
                "This write takes no body, and does not honour " + fields.keySet());
          }
          return handler.apply(request);
        });
  }

  /**
   * Like {@link #add}, for a route that must know of a request while its body is still arriving.
   * {@code opener} gets the request with an empty body. Then either its handler gets the whole
   * request, or the request is {@link HttpRequest#abandoned} first.
   */
  public void addUpload(
      String verb, String pattern, Access access, Function<HttpRequest, Handler> opener) {
    var uri = new QueryStringDecoder(pattern);
    routes.add(
        new Route(
            verb,
            List.of(split(uri.rawPath())),
            uri.parameters().keySet(),
            access,
            head -> open(opener, head)));
  }

  private Handler open(Function<HttpRequest, Handler> opener, HttpRequest head) {
    Handler handler = opener.apply(head);
    return request ->
        CompletableFuture.completedFuture(request)
            .thenCompose(handler)
            .exceptionallyCompose(
                thrown -> explain(thrown).thenCompose(CompletableFuture::failedFuture));
  }

  /** Lets the node look for the true cause of each failure, before the user is told. */
  public void explainWith(Function<VarveException, CompletableFuture<VarveException>> causes) {
    explainer = causes;
  }

  /** For a handler that writes its own errors. */
  public CompletableFuture<VarveException> explain(Throwable thrown) {
    return explainer.apply(VarveException.of(thrown));
  }

  /** Lets the server refuse requests to a path unread, when it has more than it can even parse. */
  public void shedWith(String path, Supplier<HttpResponse> refusal) {
    refusals.put(path, refusal);
  }

  @Nullable Supplier<HttpResponse> refusalOf(String path) {
    return refusals.get(path);
  }

  /** Until this is called, an unknown path gets 503 and not 404: its route may be yet to come. */
  public void markComplete() {
    complete = true;
  }

  boolean complete() {
    return complete;
  }

  @Nullable Route find(String verb, String[] path) {
    for (Route route : routes) {
      if (route.verb().equals(verb) && route.matches(path)) {
        return route;
      }
    }
    return null;
  }

  List<String> verbsOf(String[] path) {
    return routes.stream().filter(route -> route.matches(path)).map(Route::verb).toList();
  }

  /** A limit of 0 drops trailing empty parts, which makes the last slash optional. */
  static String[] split(String path) {
    return path.split("/", 0);
  }
}
