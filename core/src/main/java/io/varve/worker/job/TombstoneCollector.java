package io.varve.worker.job;

import io.varve.base.Interval;
import io.varve.base.VarveException;
import io.varve.cluster.ErasedRows;
import io.varve.cluster.EventColumns;
import io.varve.query.exec.Limits;
import io.varve.query.plan.Expr;
import io.varve.query.plan.Params;
import io.varve.query.plan.Value;
import io.varve.query.sql.expr.AssignmentCast;
import io.varve.query.sql.expr.Exprs;
import io.varve.query.sql.run.ReplacePlan;
import io.varve.schema.ColumnType;
import io.varve.schema.TableSchema;
import io.varve.segment.column.Block;
import io.varve.segment.column.BlockView;
import io.varve.timeline.TableView;
import io.varve.timeline.Tombstones;
import io.varve.timeline.Tombstones.Scope;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Collects the tombstones of a final job. Any thread may add to it.
 *
 * <p>Each row leaves a digest of its values. One that may be older than the table's last columns
 * leaves those out, since its event could fill them when it comes again. That holds only if the
 * statement takes the row whatever is in them. So no tombstone fits a row that the statement would
 * have spared.
 *
 * <p>Most rows leave more digests, of fewer columns, for copies with other values: see {@link
 * Scope}.
 */
final class TombstoneCollector {
  private static final Expr TRUE = new Expr.Literal(Value.ofBoolean(true));

  /** What a digest is made of. */
  private enum Kind {
    WHOLE(Scope.ROW),
    /** All of a unique table's earlier row, whose identity may live on with other values. */
    EARLIER(Scope.ROW),
    /** All of a dimension table's earlier row, to which a key that was spared may return. */
    FORMER(Scope.ANY_INPUT),
    /** Without the restated columns, in which the row's event may have other values. */
    STEADY(Scope.ANY_INPUT),
    /** The time, and what the statement read. */
    DECIDING(Scope.REPLACES),
    /** The same, of a row that may have come from a replace. */
    DECIDING_OF_FOREIGN(Scope.ANY_INPUT),
    KEY(Scope.OLDER_RECORDS);

    final Scope scope;

    Kind(Scope scope) {
      this.scope = scope;
    }

    boolean isWide() {
      return countsRows() || this == STEADY;
    }

    boolean countsRows() {
      return this == WHOLE || this == EARLIER || this == FORMER;
    }
  }

  private record Shape(Kind kind, int width) {}

  private final TableSchema schema;
  private final Interval foreignTimes;
  private final Expr filter;
  private final Params params;
  private final RowMapping matching;
  private final RowMapping rewrite;

  /**
   * A unique table knows a deleted event by its identity, whatever else a copy of it says. A
   * dimension table does not, since other values make a new row of that key.
   */
  private final boolean byIdentity;

  private final boolean deletes;
  private final BitSet deciding;
  private final BitSet ofArrival;
  private final BitSet restated = new BitSet();
  private final int maxRows;
  private final BitSet changed = new BitSet();
  private final Map<Shape, Group> groups =
      new ConcurrentSkipListMap<>(Comparator.comparing(Shape::kind).thenComparingInt(Shape::width));
  private long start = Long.MAX_VALUE;
  private long end = Long.MIN_VALUE;
  private long matched;

  TombstoneCollector(TableView table, ReplacePlan.EditStages plan, RowMapping rewrite) {
    schema = table.schema();
    foreignTimes = table.foreignTimes();
    this.rewrite = rewrite;
    filter = Objects.requireNonNullElse(plan.matches().stages().getFirst().filter(), TRUE);
    params = plan.matches().params();
    matching = RowMapping.filtering(filter, schema.types(), params);
    deletes = plan.deletes();
    byIdentity = schema.hasIdentity() && !schema.keyed() && deletes;
    ofArrival = EventColumns.ofArrival(schema);
    deciding = Exprs.columnsOf(filter);
    deciding.set(0);
    IntStream.of(schema.identityColumns()).forEach(deciding::set);
    List<Expr> outputs = plan.rewrite().stages().getFirst().outputs();
    for (int column : schema.liveIds()) {
      if (!keeps(outputs.get(column), column)) {
        changed.set(column);
        deciding.set(column);
        deciding.or(Exprs.columnsOf(outputs.get(column)));
      }
    }
    // Only these columns may tell a dimension table's later row from the erased one.
    IntStream.of(schema.liveIds())
        .filter(id -> !schema.keyed() && !byIdentity && !deciding.get(id))
        .filter(id -> schema.columns().get(id).history().restated())
        .forEach(restated::set);
    maxRows = Tombstones.MAX_OF_AN_ERASURE * 2 / (restated.isEmpty() ? 2 : 3);
  }

  /** Otherwise the statement only rewrites files, and needs no tombstones. */
  boolean changesRows() {
    return deletes || !changed.isEmpty();
  }

  /** {@code SET price = price} only rewrites files. */
  private static boolean keeps(Expr output, int column) {
    return switch (AssignmentCast.unchecked(output)) {
      case Expr.ColumnRef kept -> kept.index() == column;
      case Expr.Case either ->
          keeps(either.otherwise(), column)
              && either.results().stream().allMatch(each -> keeps(each, column));
      default -> false;
    };
  }

  /** Notes the rows of a segment that the job matches, as far as there is room. */
  void add(Interval bucket, Block segment, Limits limits) {
    List<List<Group>> scopes = scopesFor(Kind.WHOLE, looserGroupsFor(bucket), bucket, segment);
    matching.run(
        List.of(BlockView.of(segment, schema.types())),
        limits,
        (all, _) -> note(all, scopes, bucket, limits));
  }

  /** The same for a segment of the undo history, once the table's own have been added. */
  synchronized void addHidden(Interval bucket, Block segment, Limits limits) {
    Kind exact = schema.keyed() ? Kind.FORMER : byIdentity ? Kind.EARLIER : Kind.WHOLE;
    List<Group> looser = schema.hasIdentity() ? List.of() : looserGroupsFor(bucket);
    addHidden(
        BlockView.of(segment, schema.types()),
        scopesFor(exact, looser, bucket, segment),
        bucket,
        limits);
  }

  /** Nobody can correct a hidden row on which the statement fails, so that one is passed over. */
  private void addHidden(BlockView rows, List<List<Group>> scopes, Interval bucket, Limits limits) {
    try {
      matching.run(
          List.of(rows),
          limits,
          (all, _) -> {
            for (int from = 0; from < all.rows(); ) {
              long room = roomAfterRecount();
              int to = (int) (room > 0 ? Math.min(all.rows(), from + room) : all.rows());
              note(all.slice(from, to), scopes, bucket, limits);
              from = to;
            }
          });
    } catch (VarveException failure) {
      if (!failure.code().isOfValues()) {
        throw failure;
      }
      limits.checkWanted();
      if (rows.rows() > 1) {
        addHidden(rows.slice(0, rows.rows() / 2), scopes, bucket, limits);
        addHidden(rows.slice(rows.rows() / 2, rows.rows()), scopes, bucket, limits);
      }
    }
  }

  /** The history has many rows several times, and each takes room only once. */
  private long roomAfterRecount() {
    if (matched <= maxRows) {
      matched =
          groups.entrySet().stream()
              .filter(each -> each.getKey().kind().countsRows())
              .mapToLong(each -> each.getValue().size())
              .sum();
    }
    return maxRows - matched;
  }

  private List<List<Group>> scopesFor(
      Kind exact, List<Group> looser, Interval bucket, Block segment) {
    return List.of(
        groupsFor(exact, bucket, segment.width()),
        restated.isEmpty() || isForeign(bucket)
            ? List.of()
            : groupsFor(Kind.STEADY, bucket, segment.width()),
        looser);
  }

  private void note(BlockView all, List<List<Group>> scopes, Interval bucket, Limits limits) {
    List<BlockView> fitting = List.of(all.slice(0, reserve(bucket, all.rows())));
    for (List<Group> some : scopes) {
      for (Group group : some) {
        (group == some.getFirst() ? group.all : group.widest)
            .run(fitting, limits, (rows, _) -> group.addErased(rows));
      }
    }
    rewrite.run(
        fitting,
        limits,
        (rows, _) -> scopes.forEach(some -> some.forEach(each -> each.addResult(rows))));
  }

  /** Narrowest first. A merge widens a segment, and release 0.5.0 did not date added columns. */
  private List<Group> groupsFor(Kind kind, Interval bucket, int storedWidth) {
    int width = schema.columns().size();
    List<Group> some = new ArrayList<>(List.of(group(kind, width)));
    while (!isByIdentity(kind)
        && (--width >= storedWidth
            || schema.isDropped(width)
            || schema.columns().get(width).history().mayBeLaterThan(bucket.start()))) {
      some.addFirst(group(kind, width));
    }
    return some;
  }

  /** Narrowest first. A statement that names only times is no reason to refuse their refill. */
  private List<Group> looserGroupsFor(Interval bucket) {
    if (schema.keyed()) {
      return List.of(group(Kind.KEY, schema.columns().size()));
    }
    boolean foreign = isForeign(bucket);
    if (byIdentity || (!foreign && deciding.cardinality() == 1)) {
      return List.of();
    }
    Kind kind = foreign ? Kind.DECIDING_OF_FOREIGN : Kind.DECIDING;
    return deciding.stream().mapToObj(column -> group(kind, column + 1)).toList();
  }

  private boolean isByIdentity(Kind kind) {
    return kind == Kind.KEY || (kind == Kind.WHOLE && byIdentity);
  }

  private boolean isForeign(Interval bucket) {
    return !schema.hasIdentity() && foreignTimes.overlaps(bucket);
  }

  private Group group(Kind kind, int width) {
    return groups.computeIfAbsent(new Shape(kind, width), _ -> new Group(kind, width));
  }

  private synchronized int reserve(Interval bucket, int rows) {
    start = Math.min(start, bucket.start());
    end = Math.max(end, bucket.end());
    int room = Math.clamp(maxRows - matched, 0, rows);
    matched += rows;
    return room;
  }

  /** Null if the job has matched no row. The order of the digests tells nothing. */
  synchronized Tombstones.@Nullable Left finish(boolean acceptsLoss) {
    if (matched == 0) {
      return null;
    }
    var buckets = new Interval(start, end);
    List<Tombstones> all = groups.values().stream().map(each -> each.finish(buckets)).toList();
    int rows =
        all.stream().filter(each -> each.form().spares() > 0).mapToInt(Tombstones::rows).sum();
    int room = Math.max(0, Tombstones.MAX_OF_AN_ERASURE / Math.max(1, rows) - 1);
    return new Tombstones.Left(
        all.stream()
            .filter(each -> each.rows() > 0)
            .map(each -> each.withSpares(Math.min(room, each.form().spares())))
            .toList(),
        Math.max(0, matched - maxRows),
        acceptsLoss);
  }

  private boolean counts(Kind kind, int column) {
    return deciding.get(column)
        || (kind.isWide()
            && !ofArrival.get(column)
            && (kind != Kind.STEADY || !restated.get(column)));
  }

  /** True of the matched rows that can be known by their first columns alone. */
  private Expr knownBy(Kind kind, int width) {
    List<Expr> terms = new ArrayList<>(List.of(TRUE));
    IntStream.of(schema.liveIds())
        .filter(column -> column >= width && (kind.isWide() || deciding.get(column)))
        .mapToObj(column -> new Expr.ColumnRef(column, schema.columns().get(column).type()))
        .forEach(column -> terms.add(new Expr.IsNull(column)));
    if (readsBeyond(width, filter)) {
      terms.add(whateverLiesBeyond(width, filter));
    }
    return Exprs.and(terms);
  }

  /** A term that may fail goes too, since its guard may have gone. */
  private static Expr whateverLiesBeyond(int width, Expr condition) {
    if (condition instanceof Expr.And || condition instanceof Expr.Or) {
      return Exprs.mapChildren(condition, term -> whateverLiesBeyond(width, term));
    }
    return readsBeyond(width, condition) || Exprs.mayFail(condition) ? Exprs.FALSE : condition;
  }

  private static boolean readsBeyond(int width, Expr condition) {
    return Exprs.columnsOf(condition).length() > width;
  }

  /** The rows that are known by so many columns. */
  private final class Group {
    private final Tombstones.Form form;
    private final RowMapping all;

    /** Gives those of them that cannot be known by fewer. */
    private final RowMapping widest;

    private final Long2ObjectMap<long[]> before = new Long2ObjectOpenHashMap<>();
    private final LongSet after = new LongOpenHashSet();

    /** Has the digests that this one need not repeat. */
    private final @Nullable Group certain;

    Group(Kind kind, int width) {
      certain = kind == Kind.FORMER ? groups.get(new Shape(Kind.WHOLE, width)) : null;
      List<Integer> columns =
          IntStream.of(isByIdentity(kind) ? schema.identityColumns() : schema.liveIds())
              .filter(column -> column < width)
              .filter(column -> counts(kind, column))
              .boxed()
              .toList();
      List<Integer> needed = columns.stream().filter(deciding::get).toList();
      form =
          new Tombstones.Form(
              columns,
              needed,
              columns.stream().filter(changed::get).toList(),
              List.of(),
              Math.min(Tombstones.MAX_SPARES, columns.size() - needed.size()),
              kind.scope);
      all = RowMapping.filtering(knownBy(kind, width), schema.types(), params);
      widest =
          RowMapping.filtering(
              new Expr.Case(
                  List.of(knownBy(kind, width - 1)),
                  List.of(Exprs.FALSE),
                  knownBy(kind, width),
                  ColumnType.BOOLEAN),
              schema.types(),
              params);
    }

    synchronized int size() {
      return before.size();
    }

    void addErased(BlockView rows) {
      List<long[]> sums = ErasedRows.sums(rows, form);
      synchronized (this) {
        sums.stream()
            .filter(row -> certain == null || !certain.has(row[0]))
            .forEach(row -> before.put(row[0], row));
      }
    }

    private synchronized boolean has(long digest) {
      return before.containsKey(digest);
    }

    /**
     * A row that an UPDATE leaves in the table must stay welcome there, but not its older records.
     */
    void addResult(BlockView rows) {
      if (form.scope() == Scope.OLDER_RECORDS) {
        return;
      }
      List<long[]> sums = ErasedRows.sums(rows, form);
      synchronized (this) {
        sums.forEach(row -> after.add(row[0]));
      }
    }

    synchronized Tombstones finish(Interval buckets) {
      LongStream gone = before.keySet().longStream().filter(each -> !after.contains(each)).sorted();
      return new Tombstones(
          form, buckets, gone.flatMap(each -> LongStream.of(before.get(each))).toArray());
    }
  }
}
