package io.varve.sim;

import io.varve.base.Interval;
import io.varve.schema.Column;
import io.varve.schema.ColumnType;
import io.varve.schema.Granularity;
import io.varve.schema.Projection;
import io.varve.schema.TableSchema;
import io.varve.schema.TimeSpec;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** The one table of a simulated cluster, and the ways in which it may be laid out. */
final class Table {
  static final String NAME = "t";
  static final String STREAM = "log";
  static final long HOUR = Granularity.HOUR.millis();
  static final int HOURS = 4;
  static final int KEYS = 12;
  static final int ID = 1;
  static final int REVISION = 2;

  /** The order of the projection by minute, if the source is its own key. */
  static final List<Integer> BY_SOURCE_FIRST = List.of(3, 0, 4);

  static final List<List<String>> SORT_ORDERS =
      List.of(List.of("k"), List.of("k", "src"), List.of("tag"), List.of());
  static final TableSchema SCHEMA = schema(List.of("k"), true, false);

  private Table() {}

  /** With {@code widened}, it has one more column, which no row fills. */
  static TableSchema schema(List<String> clusterBy, boolean projected, boolean widened) {
    List<Column> columns = new ArrayList<>(List.of(Column.TIME));
    Stream.of("id", "rev", "src", "k")
        .forEach(name -> columns.add(new Column(name, ColumnType.LONG)));
    columns.add(new Column("tag", ColumnType.STRING));
    if (widened) {
      columns.add(new Column("extra", ColumnType.DOUBLE));
    }
    List<String> measures = List.of("id", "rev");
    List<Projection> projections =
        List.of(
            new Projection(Granularity.HOUR, List.of("src"), measures),
            new Projection(Granularity.HOUR, List.of("k"), measures),
            new Projection(Granularity.MINUTE, List.of("k", "src"), measures));
    return new TableSchema(
        new TimeSpec("ts", TimeSpec.Format.MILLIS),
        List.copyOf(columns),
        Granularity.HOUR,
        clusterBy,
        projected ? projections : List.of(),
        null);
  }

  /** In half of the seeds, the projections with the source are clustered by it. */
  static TableSchema schemaFor(
      World world, List<String> clusterBy, boolean projected, boolean widened) {
    TableSchema plain = schema(clusterBy, projected, widened);
    return Math.floorMod(world.seed, 8) < 4 ? plain : clusteredBySource(plain);
  }

  static TableSchema clusteredBySource(TableSchema plain) {
    List<Projection> clustered =
        plain.projections().stream()
            .map(each ->
                new Projection(
                    each.granularity(),
                    each.dimensions(),
                    each.measures(),
                    each.dimensions().stream().filter("src"::equals).toList()))
            .toList();
    return new TableSchema(
        plain.time(), plain.columns(), Granularity.HOUR, plain.clusterBy(), clustered, null);
  }

  static TableSchema unique(World world) {
    return schemaFor(world, List.of(world.oneOf(List.of("k", "tag"))), world.chance(0.5), false)
        .uniqueBy(world.oneOf(List.of(List.of("id"), List.of("tag", "id"))));
  }

  static Interval hours(int from, int to) {
    return new Interval(from * HOUR, to * HOUR);
  }

  static String within(Interval interval) {
    return "__time >= MILLIS_TO_TIMESTAMP("
        + interval.start()
        + ") AND __time < MILLIS_TO_TIMESTAMP("
        + interval.end()
        + ")";
  }
}
