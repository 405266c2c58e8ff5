package io.varve.audit;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.varve.bench.rig.LocalCluster;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Builds a later release, by making the edits of {@code next-release.txt} to this checkout. */
final class NextRelease {
  private NextRelease() {}

  /** Lays it out as an unpacked archive, and returns its {@code bin/varve}. */
  static Path build(LocalCluster running, Path home) {
    Path checkout = LocalCluster.launcher().resolve("../..").normalize();
    try {
      Path jars = Files.createDirectories(home.resolve("lib/next"));
      Files.writeString(home.resolve("lib/version"), "next");
      copy(checkout.resolve("bin"), "", Files.createDirectory(home.resolve("bin")));
      Path core =
          copy(jarsOf(running), ".jar", jars).stream()
              .filter(jar -> jar.getFileName().toString().startsWith("varve-core"))
              .findFirst()
              .orElseThrow();
      String classes = home.resolve("classes").toString();
      List<String> javac =
          new ArrayList<>(List.of(tool("javac"), "-proc:none", "-d", classes, "-cp", jars + "/*"));
      javac.addAll(edit(checkout.resolve("core/src/main/java/io/varve"), home.resolve("src")));
      Tasks.run(javac.toArray(String[]::new));
      Tasks.run(tool("jar"), "--update", "--file=" + core, "-C", classes, ".");
      return home.resolve("bin/varve");
    } catch (IOException e) {
      throw new UncheckedIOException("The next release is built from a checkout's sources", e);
    }
  }

  private static String tool(String name) {
    return Path.of(System.getProperty("java.home"), "bin", name).toString();
  }

  private static Path jarsOf(LocalCluster running) throws IOException {
    Path line = Path.of("/proc/" + running.nodes().getFirst().pid(), "cmdline");
    List<String> words = List.of(Files.readString(line).split("\0", -1));
    // It is a wildcard, or after an @ a file beside the jars that lists them.
    return Path.of(words.get(words.indexOf("-cp") + 1).replaceFirst("^@", "")).resolveSibling("");
  }

  private static List<Path> copy(Path from, String ending, Path to) throws IOException {
    List<Path> copies = new ArrayList<>();
    try (Stream<Path> files = Files.list(from)) {
      for (Path file : files.filter(each -> each.toString().endsWith(ending)).toList()) {
        copies.add(Files.copy(file, to.resolve(file.getFileName())));
      }
    }
    return copies;
  }

  /** Returns the sources to compile. Those that use the version have its constants built in. */
  private static List<String> edit(Path sources, Path to) throws IOException {
    Map<Path, String> texts = new TreeMap<>();
    try (Stream<Path> all = Files.walk(sources)) {
      for (Path source : all.filter(Files::isRegularFile).toList()) {
        String text = Files.readString(source);
        if (text.contains("Version.")) {
          texts.put(source, text);
        }
      }
    }
    for (String edit : edits()) {
      String[] parts = edit.split("\n", 3);
      Path source = sources.resolve(parts[0] + ".java");
      Matcher place =
          Pattern.compile(parts[1]).matcher(texts.getOrDefault(source, Files.readString(source)));
      if (!place.find()) {
        throw new IllegalStateException(source + " has changed, so adapt next-release.txt");
      }
      texts.put(source, place.replaceFirst(parts[2]));
    }
    List<String> copies = new ArrayList<>();
    for (var each : texts.entrySet()) {
      Path copy = to.resolve(sources.relativize(each.getKey()));
      Files.createDirectories(copy.resolveSibling(""));
      copies.add(Files.writeString(copy, each.getValue()).toString());
    }
    return copies;
  }

  private static List<String> edits() throws IOException {
    try (InputStream in =
        Objects.requireNonNull(NextRelease.class.getResourceAsStream("/next-release.txt"))) {
      return Stream.of(new String(in.readAllBytes(), UTF_8).split("\n\n", -1))
          .filter(paragraph -> !paragraph.startsWith("#"))
          .toList();
    }
  }
}
