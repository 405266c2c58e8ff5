package io.varve;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Pages and headings get renamed, and nobody who does it sees what pointed at them. */
final class ManualTest {
  private static final List<String> FOLDERS =
      List.of(
          "",
          "docs",
          "docs/tutorials",
          "docs/concepts",
          "docs/guides",
          "docs/reference",
          "docs/operations",
          "journal",
          "core",
          "bench",
          "audit");
  private static final Pattern CODE = Pattern.compile("```.*?```", Pattern.DOTALL);
  private static final Pattern LINK = Pattern.compile("]\\(([^#): ]*)(?:#([^) ]+))?\\)");
  private static final Pattern HEADING = Pattern.compile("^#+ (.*)", Pattern.MULTILINE);
  private static final Pattern RUNBOOK =
      Pattern.compile("runbook: docs/operations/runbooks\\.md#(.*)");
  private static final Pattern ISSUE =
      Pattern.compile("(?m)^\\| ([\\w, ]+) \\|.*\\| `(\\w+)` \\|$");
  private static final Pattern MARK = Pattern.compile("@KnownBug\\(\\s*id = \"(\\w+)\"");

  @Test
  void everyLinkLeadsToAFileAndAHeading() throws IOException {
    List<String> broken = new ArrayList<>();
    for (Path page : pages()) {
      for (MatchResult link : LINK.matcher(prose(page)).results().toList()) {
        Path target = link.group(1).isEmpty() ? page : page.resolveSibling(link.group(1));
        String anchor = link.group(2);
        if (!Files.exists(target) || (anchor != null && !anchors(target).contains(anchor))) {
          broken.add(page + " " + link.group());
        }
      }
    }

    assertThat(pages()).contains(Path.of("../README.md"));
    assertThat(broken).isEmpty();
  }

  @Test
  void everyAlertNamesARunbook() throws IOException {
    String alerts = Files.readString(Path.of("../monitoring/alerts.yml"));
    List<String> named =
        RUNBOOK.matcher(alerts).results().map(runbook -> runbook.group(1)).toList();

    assertThat(named)
        .hasSameSizeAs(alerts.lines().filter(line -> line.contains("- alert:")).toList())
        .isSubsetOf(anchors(Path.of("../docs/operations/runbooks.md")));
  }

  @Test
  void theKnownIssuesAreThoseThatTestsMark() throws IOException {
    String page = Files.readString(Path.of("../README.md"));
    List<String> listed =
        ISSUE
            .matcher(page)
            .results()
            .flatMap(row -> Stream.of(row.group(1).split(", ")).map(id -> id + " " + row.group(2)))
            .toList();

    assertThat(listed).containsExactlyInAnyOrderElementsOf(markedBugs());
  }

  /** Each as its id and its test's class. The marks that test the marking itself are left out. */
  private static Set<String> markedBugs() throws IOException {
    Set<String> marked = new TreeSet<>();
    for (String module : List.of("core", "jdbc", "bench", "audit")) {
      try (Stream<Path> files = Files.walk(Path.of("..", module, "src"))) {
        for (Path file : files.filter(each -> each.toString().endsWith("Test.java")).toList()) {
          String test = file.getFileName().toString().replace(".java", "");
          if (!test.equals("ExpectedFailureTest")) {
            MARK.matcher(Files.readString(file))
                .results()
                .forEach(mark -> marked.add(mark.group(1) + " " + test));
          }
        }
      }
    }
    return marked;
  }

  private static List<Path> pages() throws IOException {
    List<Path> pages = new ArrayList<>();
    for (String folder : FOLDERS) {
      try (Stream<Path> files = Files.list(Path.of("..", folder))) {
        files.filter(file -> file.toString().endsWith(".md")).forEach(pages::add);
      }
    }
    return pages;
  }

  private static String prose(Path page) throws IOException {
    return CODE.matcher(Files.readString(page)).replaceAll("");
  }

  private static List<String> anchors(Path page) throws IOException {
    return HEADING
        .matcher(prose(page))
        .results()
        .map(heading -> heading.group(1).toLowerCase(Locale.ROOT))
        .map(heading -> heading.replaceAll("[^\\w -]", "").replace(' ', '-'))
        .toList();
  }
}
