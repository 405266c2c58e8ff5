package io.varve.timeline.catalog;

import static io.varve.timeline.catalog.World.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.varve.base.Tenant;
import io.varve.query.exec.QueryMemory;
import io.varve.query.plan.Expr;
import io.varve.query.plan.Value;
import io.varve.query.sql.SqlPlanner;
import io.varve.query.sql.operator.Signature;
import io.varve.query.sql.parse.Lexed;
import io.varve.query.sql.parse.SqlQuery;
import io.varve.query.sql.relation.PlannedQuery;
import io.varve.query.sql.relation.TimelineTables;
import io.varve.schema.Column;
import io.varve.schema.ColumnChange;
import io.varve.schema.ColumnType;
import io.varve.schema.Decimal;
import io.varve.timeline.Timeline;
import io.varve.timeline.View;
import io.varve.timeline.command.Command;
import io.varve.timeline.command.Outcome.Reason;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ViewRulesTest {
  private final World world = new World();

  private Command put(String name, String column, View.Input input) {
    var columns = List.of(new Column(column, ColumnType.LONG));
    return new Command.PutView(
        world.request(), new View(name, "SELECT", columns, List.of(input), null, false));
  }

  private View.Input ofTable() {
    return new View.Input(TABLE, world.table().id(), List.of(new View.Field("id", 1, true)));
  }

  private static View.Input ofView(String name) {
    return new View.Input(name, 0, List.of(new View.Field("id", -1, true)));
  }

  private Command dropColumn() {
    return new Command.AlterColumns(
        world.request(), TABLE, List.of(new ColumnChange.Drop("id")), null, null, 0);
  }

  @Test
  void nothingThatAViewNeedsCanGo() {
    world.done(put("inner", "id", ofTable()));
    world.done(put("outer", "id", ofView("inner")));
    world.restart();

    for (Command command :
        List.of(
            dropColumn(),
            new Command.DropTable(world.request(), TABLE),
            new Command.DropView(world.request(), "inner"),
            put("inner", "other", ofTable()),
            put("inner", "id", ofView("outer")),
            put(TABLE, "id", ofTable()),
            new Command.PutTable(world.request(), "outer", World.SCHEMA))) {
      world.refuses(command, Reason.CONFLICT);
    }
    world.done(new Command.DropView(world.request(), "outer"));
    world.done(new Command.DropView(world.request(), "inner"));
    world.done(dropColumn());
  }

  @Test
  void aViewThatWasBoundBeforeAChangeIsBoundAgain() {
    Command late = put("late", "id", ofTable());
    world.done(dropColumn());

    world.refuses(late, Reason.FENCED);
  }

  private Command halves() {
    var text = new SqlQuery("SELECT c / 2 AS half FROM t", List.of(), "UTC", 0);
    var tables = new TimelineTables(world.follower, _ -> null);
    return new Command.PutView(
        world.request(), SqlPlanner.planView("v", List.of(), text, tables, QueryMemory.UNCOUNTED));
  }

  private void create(String table, Decimal digits) {
    var schema = World.schema(null, new Column("c", ColumnType.LONG, digits));
    world.done(new Command.PutTable(world.request(), table, schema));
  }

  private Command widen(Decimal digits) {
    var change = new ColumnChange.Widen("c", new Column("c", ColumnType.LONG, digits));
    return new Command.AlterColumns(world.request(), "t", List.of(change), null, null, 0);
  }

  /** N4102. Half of 5 is 2.5 for a decimal, and 2 for a long. */
  @Test
  void aColumnThatAViewNeedsGainsDigitsAndKeepsItsKind() {
    create("t", new Decimal(9, 0));
    create("longs", null);
    create("wider", new Decimal(18, 0));
    world.done(halves());

    world.refuses(widen(null), Reason.CONFLICT);
    world.refuses(new Command.RenameTable(world.request(), "t", "longs", true), Reason.CONFLICT);
    world.done(widen(new Decimal(12, 0)));
    world.done(new Command.RenameTable(world.request(), "t", "wider", true));

    Command late = halves();
    world.done(new Command.DropView(world.request(), "v"));
    world.done(widen(null));
    world.refuses(late, Reason.FENCED);
  }

  @Test
  void aViewComputesTheSameAtASnapshotFromBeforeAWidening() {
    create("t", new Decimal(9, 0));
    Timeline past = world.follower;
    world.done(widen(null));
    world.done(halves());
    Lexed query = Lexed.of(new SqlQuery("SELECT * FROM v", List.of(), "UTC", 0));

    var then = new TimelineTables(past, _ -> null, world.follower.views());
    var now = new TimelineTables(world.follower, _ -> null);

    assertThat(Signature.of(new SqlPlanner().operators(query, then)))
        .isEqualTo(Signature.of(new SqlPlanner().operators(query, now)));
  }

  @Test
  void aStatementMakesAllItsChangesOnceOrNone() {
    Command missing = new Command.DropView(world.request(), "missing");
    world.refuses(
        new Command.Once(1, 2, List.of(put("v", "id", ofTable()), missing)), Reason.NOT_FOUND);
    assertThat(world.follower.views()).isEmpty();

    Command statement = new Command.Once(1, 2, List.of(put("v", "id", ofTable())));
    long commit = world.done(statement);
    world.done(new Command.DropView(world.request(), "v"));

    assertThat(world.done(statement)).isEqualTo(commit);
    assertThat(world.follower.views()).isEmpty();
    world.refuses(new Command.Once(1, 3, List.of()), Reason.CONFLICT);
  }

  @Test
  void noRenameLiftsATenantsFilterInsideAView() {
    var text = new SqlQuery("SELECT id FROM " + TABLE, List.of(), "UTC", 0);
    world.done(
        new Command.PutView(
            world.request(),
            SqlPlanner.planView(
                "v",
                List.of(),
                text,
                new TimelineTables(world.follower, _ -> null),
                QueryMemory.UNCOUNTED)));
    world.done(new Command.RenameTable(world.request(), TABLE, "second", false));
    world.done(new Command.RenameTable(world.request(), "second", "third", false));

    for (String name : List.of(TABLE, "second", "third")) {
      Lexed query =
          Lexed.of(
              text.withSql("SELECT * FROM v"),
              new Tenant("acme", Map.of("v", "TRUE", name, "id = 7")));
      PlannedQuery plan =
          new SqlPlanner().plan(query, new TimelineTables(world.follower, _ -> null));

      assertThat(plan.stages().getFirst().filter()).as(name).isInstanceOf(Expr.Compare.class);
      assertThat(plan.params().values()).containsExactly(Value.ofLong(7));
    }
  }
}
