package io.varve.router.console;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.cluster.metadata.TimelineFeed;
import io.varve.http.Access;
import io.varve.http.HttpRequest;
import io.varve.http.HttpResponse;
import io.varve.http.HttpRoutes;
import io.varve.timeline.Timeline;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;

/** Serves the console. Its files hold no data, so they need no token. */
public final class ConsoleRoutes {
  private final TimelineFeed feed;
  private final Painter painter;

  /** However many consoles are open, they take one thread from queries. */
  private final Executor oneAtATime =
      Executors.newSingleThreadExecutor(Thread.ofVirtual().name("console").factory());

  private ConsoleRoutes(TimelineFeed feed) {
    this.feed = feed;
    var replaces = new RecentReplaces();
    feed.subscribe(replaces::follow);
    painter = new Painter(replaces);
  }

  public static void install(HttpRoutes routes, TimelineFeed feed) {
    var console = new ConsoleRoutes(feed);
    routes.add("GET", "/", Access.OPEN, _ -> completedFuture(Assets.get("index.html")));
    routes.add("GET", "/console", Access.OPEN, _ -> completedFuture(Assets.get("index.html")));
    routes.add(
        "GET",
        "/console/{file}",
        Access.OPEN,
        request -> completedFuture(Assets.get(request.path("file"))));
    routes.add("GET", "/console/timeline/{table}?until&focus", Access.READ, console::picture);
  }

  private CompletableFuture<HttpResponse> picture(HttpRequest request) {
    Long until = time(request, "until");
    Long focus = time(request, "focus");
    return CompletableFuture.supplyAsync(
        () ->
            HttpResponse.json(
                painter.paint(
                    known(), request.path("table"), System.currentTimeMillis(), until, focus)),
        oneAtATime);
  }

  /** What this router already holds, so that watching costs the metadata leader nothing. */
  private Timeline known() {
    Timeline timeline = feed.current();
    if (timeline == null) {
      throw new VarveException(ErrorCode.UNAVAILABLE, "This router has no timeline yet");
    }
    return timeline;
  }

  private static @Nullable Long time(HttpRequest request, String name) {
    String text = request.query(name);
    if (text != null && !text.matches("-?[0-9]{1,15}")) {
      throw VarveException.badInput("'" + name + "' must be a time in milliseconds since 1970");
    }
    return text == null ? null : Long.valueOf(text);
  }
}
