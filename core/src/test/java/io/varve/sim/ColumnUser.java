package io.varve.sim;

import io.varve.query.plan.Expr;
import io.varve.query.plan.Params;
import io.varve.query.plan.Select;
import io.varve.router.scatter.Answer;
import io.varve.router.scatter.TableScan;
import io.varve.schema.Column;
import io.varve.schema.ColumnChange;
import io.varve.schema.ColumnType;
import io.varve.schema.Decimal;
import io.varve.schema.InputField;
import io.varve.schema.TableSchema;
import io.varve.segment.column.RowBatch;
import io.varve.timeline.command.Command;
import io.varve.timeline.command.Outcome;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * A user who renames, swaps, widens, drops and adds columns. Each further column reads a field of
 * its own, whose values tell the field and the row. The first two have a value in every row.
 */
final class ColumnUser {
  private static final int FIRST = Table.SCHEMA.columns().size();
  private static final List<String> FIELDS =
      List.of("alpha", "bravo", "charlie", "delta", "echo", "foxtrot");
  private static final List<String> NAMES = List.of("x", "y", "z", "w");

  private final Cluster cluster;
  private final World world;
  private boolean busy;

  ColumnUser(Cluster cluster) {
    this.cluster = cluster;
    world = cluster.world;
  }

  static boolean isIn(World world) {
    return (Math.abs(world.seed) & Simulation.ALTERING) != 0;
  }

  static TableSchema withFirstColumns(TableSchema table) {
    return added(added(table, "x"), "y");
  }

  private static TableSchema added(TableSchema table, String name) {
    List<Column> columns = new ArrayList<>(table.columns());
    columns.add(
        new Column(name, ColumnType.LONG, new Decimal(9, 0))
            .readFrom(new InputField(null, false, FIELDS.get(columns.size() - FIRST))));
    return table.withColumns(columns);
  }

  static String fieldsOf(int row) {
    return IntStream.range(0, FIELDS.size())
        .mapToObj(field -> ",\"" + FIELDS.get(field) + "\":" + valueOf(row, FIRST + field))
        .collect(Collectors.joining());
  }

  private static long valueOf(long row, int column) {
    return 100 * row + column;
  }

  /** For rows that have each column under its id. */
  static void check(World world, TableSchema schema, RowBatch rows, String subject) {
    for (int id : schema.liveIds()) {
      for (int row = 0; id >= FIRST && row < rows.rows(); row++) {
        if (rows.isNull(id, row)
            ? id < FIRST + 2
            : rows.get(id, row) != valueOf(rows.get(Table.ID, row), id)) {
          world.broken(
              Promise.A_COLUMN_HAS_ONLY_ITS_OWN_VALUES,
              "%s, in column %d of row %d".formatted(subject, id, rows.get(Table.ID, row)));
        }
      }
    }
  }

  void act() {
    read();
    if (busy) {
      return;
    }
    busy = true;
    TableSchema schema = cluster.table().schema();
    List<Column> further = schema.liveColumns().stream().skip(FIRST).toList();
    List<String> free = NAMES.stream().filter(name -> schema.indexOf(name) < 0).toList();
    Column one = world.oneOf(further);
    String other = further.get((further.indexOf(one) + 1) % further.size()).name();
    String spare = world.oneOf(free);
    switch (world.between(0, 5)) {
      case 0 -> alter(new ColumnChange.Rename(one.name(), spare));
      case 1 -> {
        // Keys and projections name it.
        String name = schema.columns().get(world.between(3, FIRST - 1)).name();
        alter(
            new ColumnChange.Rename(name, name.endsWith("_") ? name.replace("_", "") : name + "_"));
      }
      case 2 ->
          alter(
              new ColumnChange.Rename(one.name(), spare),
              new ColumnChange.Rename(other, one.name()),
              new ColumnChange.Rename(spare, other));
      case 3 -> alter(new ColumnChange.Widen(one.name(), new Column("", ColumnType.LONG)));
      default -> {
        if (further.size() > 1 && (free.size() == 1 || world.chance(0.6))) {
          alter(new ColumnChange.Drop(one.name()));
        } else if (schema.columns().size() < FIRST + FIELDS.size()) {
          TableSchema wider = added(schema, spare);
          send(request -> new Command.PutTable(request, Table.NAME, wider), "columns added", true);
        } else {
          busy = false;
        }
      }
    }
  }

  private void alter(ColumnChange... changes) {
    long id = world.random.nextLong();
    String kind = changes.length > 1 ? "Swap" : changes[0].getClass().getSimpleName();
    send(
        request ->
            new Command.AlterColumns(
                request, Table.NAME, List.of(changes), null, Long.toString(id), id),
        "changes of columns: " + kind,
        true);
  }

  /** As a router does, it has the stream hand over if the catalog wants that. */
  private void send(LongFunction<Command> command, String counted, boolean mayHandOver) {
    cluster.clientMetadata.settle(
        command.apply(world.random.nextLong()),
        outcome -> {
          if (mayHandOver
              && outcome instanceof Outcome.Refused refused
              && refused.reason() == Outcome.Reason.NOT_READY) {
            handOver(() -> send(command, counted, false));
            return;
          }
          busy = false;
          if (outcome instanceof Outcome.Done) {
            world.count(counted);
          }
        });
  }

  /** The stream pauses until the change. Amid faults, that may come too early or late. */
  private void handOver(Runnable then) {
    cluster.clientMetadata.settle(
        new Command.HandOver(world.random.nextLong(), Table.NAME, Table.STREAM),
        outcome -> {
          if (cluster.weather == Weather.CALM && outcome instanceof Outcome.Done(long flush)) {
            afterFlush(flush, then);
          } else {
            world.after(world.between(0, 600) * World.MILLI, then);
          }
        });
  }

  private void afterFlush(long flush, Runnable then) {
    if (cluster.table().flushing(flush)) {
      world.after(World.MILLI, () -> afterFlush(flush, then));
    } else {
      then.run();
    }
  }

  /** Live rows too, by whichever definition the router has. */
  private void read() {
    RouterMember router = cluster.any(RouterMember.class);
    AtomicReference<TableSchema> planned = new AtomicReference<>();
    router.host.onThread(
        0,
        () -> {
          var _ =
              router
                  .scatter
                  .run(
                      RouterMember.options(Question.EVERYTHING, 0, null),
                      timeline -> {
                        planned.set(timeline.requireTable(Table.NAME).schema());
                        return scanOf(planned.get());
                      })
                  .thenAccept(answer -> answered(planned.get(), answer));
        });
  }

  private static TableScan scanOf(TableSchema schema) {
    List<Expr> all =
        IntStream.range(0, schema.columns().size())
            .<Expr>mapToObj(id -> new Expr.ColumnRef(id, schema.types().get(id)))
            .toList();
    return new TableScan(
        Table.NAME,
        new Select(null, List.of(), List.of(), null, all, List.of(), 0, Select.NO_LIMIT),
        Params.NONE);
  }

  private void answered(TableSchema schema, Answer answer) {
    check(world, schema, answer.rows(), "the answer at commit " + answer.commit());
    if (schema.droppedIds().length > 0) {
      world.count("answers beside a dropped column");
    }
  }
}
