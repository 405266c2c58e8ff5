package io.varve.meta;

import static io.varve.base.Version.PROTOCOL;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.varve.base.Since;
import io.varve.timeline.catalog.Catalog;
import io.varve.timeline.catalog.CatalogImage;
import io.varve.timeline.catalog.Rules;
import io.varve.timeline.command.Command;
import io.varve.timeline.command.Outcome;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** One release's part in an upgrade. {@code RollingUpgradeTest} has two real ones. */
final class UpgradesTest {
  private static final Command FINALIZE = new Command.FinalizeUpgrade(PROTOCOL + 1);

  private enum Mode {
    PLAIN,
    @Since(5)
    FANCY
  }

  private record Spec(Mode mode, @Since(5) long limit, @Since(5) @Nullable Long floor) {}

  @Since(5)
  private record Extra() {}

  private final Catalog catalog = new Catalog();
  private long requests;

  @Test
  void anOldSessionPreventsFinalizingAndFinalizingPreventsAnOldSession() {
    open("store-1", PROTOCOL);
    open("store-2", PROTOCOL + 1);

    assertThat(refusalOf(apply(FINALIZE))).contains("store-1 still runs");
    assertThat(catalog.image().protocol()).isEqualTo(PROTOCOL);

    open("store-1", PROTOCOL + 1);
    assertThat(apply(FINALIZE)).isInstanceOf(Outcome.Done.class);
    assertThat(refusalOf(open("store-1", PROTOCOL))).contains("upgraded past");
    assertThat(catalog.timeline().nodes()).hasSize(2);

    apply(new Command.FinalizeUpgrade(PROTOCOL));
    assertThat(catalog.image().protocol()).isEqualTo(PROTOCOL + 1);
  }

  @Test
  void aNodeMayNotSkipARelease() {
    assertThat(refusalOf(open("store-1", PROTOCOL + 2))).contains("two upgrades ahead");
  }

  @Test
  void aSnapshotIsRefusedOnlyOnceItsUpgradeIsFinalized() throws IOException {
    open("store-1", PROTOCOL + 1);
    assertThat(reread().digest()).isEqualTo(catalog.image().digest());

    apply(FINALIZE);
    assertThatThrownBy(this::reread).hasMessageContaining("format version is " + (PROTOCOL + 1));
  }

  @Test
  void theUpgradeFromTheLastFullStopFinalizesItself() {
    catalog.apply(Rules.V3, 0, List.of(new Command.Tick()));

    assertThat(Proposer.rulesAfter(catalog.image())).isGreaterThan(Rules.V3);
  }

  @Test
  void anOldReplicaExitsAtTheEntryThatFinalizes() {
    var replica = new FakeLeader();

    assertThatThrownBy(() -> replica.run(FINALIZE)).isInstanceOf(IllegalStateException.class);

    assertThat(replica.stops)
        .singleElement()
        .asString()
        .contains("the release that the others run");
    assertThat(replica.feed.commit()).isZero();
  }

  @Test
  void whatIsNewWaitsForFinalizingHoweverDeepItLies() {
    new Novelties(4).refuseIn(new Spec(Mode.PLAIN, 0, null));

    Map.of(
            "FANCY", new Spec(Mode.FANCY, 0, null),
            "limit", new Spec(Mode.PLAIN, 1, null),
            "floor", new Spec(Mode.PLAIN, 0, 0L),
            "Extra", new Extra())
        .forEach((name, novelty) -> {
          Object command = List.of(Map.of("key", novelty));
          new Novelties(5).refuseIn(command);
          assertThatThrownBy(() -> new Novelties(4).refuseIn(command))
              .hasMessageContainingAll(name, "finalize-upgrade");
        });
  }

  private CatalogImage reread() throws IOException {
    var bytes = new ByteArrayOutputStream();
    catalog.image().writeTo(bytes);
    return CatalogImage.readFrom(new ByteArrayInputStream(bytes.toByteArray()));
  }

  private Outcome open(String name, int protocol) {
    return apply(
        new Command.OpenSession(
            ++requests, name, "store", "h:1", "h:2", null, "r" + protocol, protocol));
  }

  private Outcome apply(Command command) {
    return catalog.apply(0, List.of(command)).outcomes().getFirst();
  }

  private static String refusalOf(Outcome outcome) {
    return ((Outcome.Refused) outcome).message();
  }
}
