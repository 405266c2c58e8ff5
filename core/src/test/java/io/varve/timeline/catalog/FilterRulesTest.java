package io.varve.timeline.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.schema.Column;
import io.varve.schema.ColumnChange;
import io.varve.schema.ColumnType;
import io.varve.schema.FilterNames;
import io.varve.timeline.command.Command;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** N4105. In table t, the name owner has passed from the first column to the second. */
class FilterRulesTest {
  private final World world = new World();

  @BeforeEach
  void passAName() {
    create("t", "owner", "other");
    List<ColumnChange> changes =
        List.of(new ColumnChange.Rename("owner", "was"), new ColumnChange.Rename("other", "owner"));
    world.done(new Command.AlterColumns(world.request(), "t", changes, null, null, 0));
    create("copy", "was", "owner");
  }

  @Test
  void aSwapMovesNoFilterToAnotherColumn() {
    world.done(new Command.RenameTable(world.request(), "t", "copy", true));

    assertNoFilterHasMoved();
  }

  @Test
  void norDoTwoRenames() {
    rename("t", "aside");
    rename("copy", "t");

    assertNoFilterHasMoved();
  }

  @Test
  void norDoADropAndARename() {
    world.done(new Command.DropTable(world.request(), "t"));
    rename("copy", "t");

    assertNoFilterHasMoved();
  }

  @Test
  void norDoARenameAndANewTable() {
    rename("t", "aside");
    create("t", "was", "owner");

    assertNoFilterHasMoved();
  }

  @Test
  void aTableThatIsCreatedAfterADropBeginsAfresh() {
    world.done(new Command.DropTable(world.request(), "t"));
    create("t", "owner", "other");

    assertThat(meanings()).containsEntry("owner", 1).containsEntry("other", 2);
  }

  @Test
  void aTableThatGetsItsNameBackKeepsItsFilters() {
    Map<String, Integer> before = meanings();

    rename("t", "aside");
    rename("aside", "t");

    assertThat(meanings()).isEqualTo(before);
  }

  private void assertNoFilterHasMoved() {
    world.restart();
    assertThat(meanings())
        .containsEntry("owner", FilterNames.UNUSABLE)
        .containsEntry("owner#0", FilterNames.UNUSABLE)
        .containsEntry("was", 1)
        .containsEntry("owner#1", 2)
        .containsEntry("other", 2);
  }

  private Map<String, Integer> meanings() {
    return FilterNames.meaningsIn(world.follower.requireTable("t").schema().columns());
  }

  private void create(String table, String... names) {
    Column[] columns =
        Stream.of(names).map(name -> new Column(name, ColumnType.LONG)).toArray(Column[]::new);
    world.done(
        new Command.PutTable(
            world.request(), table, World.schema(null, columns).undoableFor(Duration.ofDays(1))));
  }

  private void rename(String from, String to) {
    world.done(new Command.RenameTable(world.request(), from, to, false));
  }
}
