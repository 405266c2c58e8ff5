package io.varve.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.timeline.catalog.Catalog;
import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import javax.tools.ToolProvider;
import org.jspecify.annotations.Nullable;

/**
 * The product with a few lines changed, compiled into a folder and loaded apart from the real one.
 */
final class Mutant extends URLClassLoader {
  private static final Path SOURCES = Path.of("src/main/java/io/varve");

  /**
   * One change to a source file. Spaces and line breaks in the original need not match.
   *
   * @param type such as "timeline/Bucket"
   */
  record Patch(String type, String original, String replacement) {}

  private Mutant(URL[] classPath) {
    super(classPath, Mutant.class.getClassLoader());
  }

  static Mutant of(Patch patch, Path folder) throws IOException {
    Path source = SOURCES.resolve(patch.type + ".java");
    String pattern =
        patch
            .original
            .replace(" ", "")
            .chars()
            .mapToObj(c -> Pattern.quote(Character.toString(c)))
            .collect(Collectors.joining("\\s*"));
    Matcher matcher = Pattern.compile(pattern).matcher(Files.readString(source));
    assertThat(matcher.find()).as("%s has changed, so adapt %s", source, patch).isTrue();
    Path copy =
        Files.writeString(
            folder.resolve(source.getFileName()),
            matcher.replaceFirst(Matcher.quoteReplacement(patch.replacement)));
    int status =
        ToolProvider.getSystemJavaCompiler()
            .run(
                null,
                null,
                null,
                "-proc:none",
                "-d",
                folder.toString(),
                "-cp",
                System.getProperty("java.class.path"),
                copy.toString());
    assertThat(status).as("compiling %s", patch).isZero();
    return new Mutant(
        new URL[] {folder.toUri().toURL(), rootOf(Catalog.class), rootOf(Seeds.class)});
  }

  private static URL rootOf(Class<?> type) {
    return type.getProtectionDomain().getCodeSource().getLocation();
  }

  /** Libraries are shared, and the project's own classes are loaded afresh. */
  @Override
  protected synchronized Class<?> loadClass(String name, boolean resolve)
      throws ClassNotFoundException {
    if (!name.startsWith("io.varve.")) {
      return super.loadClass(name, resolve);
    }
    Class<?> loaded = findLoadedClass(name);
    return loaded != null ? loaded : findClass(name);
  }

  @Nullable String firstViolationOf(Promise promise, long from, long seeds)
      throws ReflectiveOperationException {
    return (String)
        loadClass(Seeds.class.getName())
            .getMethod("firstViolationOf", String.class, long.class, long.class)
            .invoke(null, promise.name(), from, seeds);
  }
}
