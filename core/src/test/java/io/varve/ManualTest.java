package io.varve;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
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
