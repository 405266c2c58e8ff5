package io.varve.router.console;

import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.http.HttpResponse;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;

/** The console's files, from the resources beside this class. */
final class Assets {
  /** No dot or slash in the stem, so that a name can reach no other resource. */
  private static final Pattern NAME = Pattern.compile("[a-z-]+\\.(html|js|css|svg)");

  private static final Map<String, String> TYPES =
      Map.of(
          "html", "text/html", "js", "text/javascript", "css", "text/css", "svg", "image/svg+xml");

  /**
   * The browser itself refuses other origins, inline scripts, and turning any string into markup.
   */
  private static final String POLICY =
      "default-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none';"
          + " require-trusted-types-for 'script'; trusted-types 'none'";

  private static final Map<String, byte[]> LOADED = new ConcurrentHashMap<>();

  private Assets() {}

  static HttpResponse get(String name) {
    byte[] body = LOADED.computeIfAbsent(name, Assets::load);
    String type = TYPES.get(name.substring(name.indexOf('.') + 1));
    return HttpResponse.of(200, type + "; charset=utf-8", body)
        .withHeader("Content-Security-Policy", POLICY)
        .withHeader("X-Content-Type-Options", "nosniff")
        .withHeader("Cache-Control", "no-cache");
  }

  private static byte[] load(String name) {
    try (InputStream in =
        NAME.matcher(name).matches() ? Assets.class.getResourceAsStream(name) : null) {
      if (in == null) {
        throw new VarveException(ErrorCode.NOT_FOUND, "The console has no file " + name);
      }
      return in.readAllBytes();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
