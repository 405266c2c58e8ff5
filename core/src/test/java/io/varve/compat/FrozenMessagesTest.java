package io.varve.compat;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.base.ErrorCode;
import io.varve.base.Version;
import io.varve.cluster.api.RejectedRecord;
import io.varve.query.plan.Select;
import io.varve.timeline.Delta;
import io.varve.timeline.catalog.CatalogImage;
import io.varve.timeline.catalog.FrozenDigests;
import io.varve.timeline.command.Command;
import java.io.IOException;
import java.net.URISyntaxException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;
import java.util.regex.Pattern;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.platform.commons.support.ReflectionSupport;

/**
 * Fails if this code could not share a cluster with the latest release. CONTRIBUTING.md says what
 * to do then. With {@code -Dfreeze}, it first records this release's messages.
 */
final class FrozenMessagesTest {
  private static final List<Class<?>> EXACT =
      List.of(
          Command.class,
          CatalogImage.class,
          Delta.class,
          Select.class,
          RejectedRecord.class,
          ErrorCode.class);

  /** Their bytes are for clients, or never leave a node. */
  private static final Pattern NOT_BETWEEN_NODES =
      Pattern.compile(
          "io\\.varve\\.(http|client|cli|output|router\\.sql)\\..*|.*\\.(DryRun|SavedScans).*");

  private static final List<Fact> FACTS = new ArrayList<>();

  @BeforeAll
  static void findFacts() throws IOException, URISyntaxException {
    List<Class<?>> product =
        ReflectionSupport.findAllClassesInClasspathRoot(
            Version.class.getProtectionDomain().getCodeSource().getLocation().toURI(),
            _ -> true,
            NOT_BETWEEN_NODES.asMatchPredicate().negate());
    FACTS.addAll(Shapes.of(EXACT, product));
    product.forEach(type -> FACTS.addAll(Layouts.of(type)));
    FrozenDigests.byRules()
        .forEach((rules, digest) ->
            FACTS.add(new Fact("digest of catalogs under " + rules + " " + digest)));
    if (Boolean.getBoolean("freeze")) {
      Files.write(recording(Version.PROTOCOL), Fact.linesOf(FACTS), StandardOpenOption.CREATE_NEW);
    }
  }

  private static Path recording(int protocol) {
    return Path.of("src/test/frozen", "messages-" + protocol + ".txt");
  }

  @Test
  void everyReleaseThatMayRunBesideThisOneUnderstandsIt() throws IOException {
    boolean released =
        Files.readAllLines(Path.of("../CHANGELOG.md")).contains("## " + Version.CURRENT);
    for (int protocol = Version.OLDEST_PROTOCOL; protocol <= Version.PROTOCOL; protocol++) {
      if (released || protocol < Version.PROTOCOL || Files.exists(recording(protocol))) {
        assertThat(recording(protocol))
            .as("A release's messages are recorded with -Dfreeze")
            .exists();
        var frozen = new TreeSet<>(Files.readAllLines(recording(protocol)));
        assertThat(Fact.breaks(frozen, protocol, FACTS))
            .as("See 'Changing the protocol' in CONTRIBUTING.md")
            .isEmpty();
      }
    }
    assertThat(FACTS)
        .as("Raise Version.PROTOCOL")
        .noneMatch(fact -> fact.since() > Version.PROTOCOL);
  }

  @Test
  void theSearchReachesEveryKindOfMessage() {
    assertThat(String.join("\n", Fact.linesOf(FACTS)))
        .contains(
            "call raft.append ",
            "type timeline.command.Command$OpenSession",
            "type query.plan.Expr$",
            "field timeline.catalog.TableBook.",
            "constant base.ErrorCode.TIMEOUT",
            "layout query.exec.group.",
            "format segment.Segment ",
            "digest of catalogs under V3 ");
  }
}
