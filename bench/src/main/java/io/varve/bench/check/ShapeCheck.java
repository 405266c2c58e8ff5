package io.varve.bench.check;

import io.varve.bench.workload.Dimension;
import io.varve.bench.workload.Grain;
import io.varve.bench.workload.Query;
import io.varve.bench.workload.QueryShape;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** Checks the answers of one query shape against the events of one shard. */
final class ShapeCheck {
  /**
   * An answer below {@code fresh} is late. One below {@code firm} or above {@code upper} is wrong.
   */
  record Edges(Edge fresh, Edge firm, Edge upper) {}

  private record Breach(Pending answer, String why) {}

  private final Ledger ledger;
  private final int shardNumber;
  private final QueryShape shape;
  private final SeriesTable table;

  ShapeCheck(Ledger ledger, int shardNumber, SeriesTable table) {
    this.ledger = ledger;
    this.shardNumber = shardNumber;
    this.shape = table.folds.shape;
    this.table = table;
  }

  void run(List<Pending> answers, Edges edges) {
    if (answers.isEmpty()) {
      return;
    }
    sweep(answers, edges.upper(), this::excess).forEach(it -> report(it, Flaw.DOUBLED));
    List<Pending> behind =
        sweep(answers, edges.fresh(), this::shortfall).stream().map(Breach::answer).toList();
    behind.forEach(answer -> ledger.findings().late(answer.receipt()));
    if (!behind.isEmpty()) {
      sweep(behind, edges.firm(), this::shortfall).forEach(it -> report(it, Flaw.MISSING));
    }
  }

  private List<Breach> sweep(
      List<Pending> some, Edge edge, BiFunction<Pending, Sweep, @Nullable String> test) {
    long[] order = new long[some.size()];
    Arrays.setAll(order, i -> (long) edge.mark(some.get(i)) << 32 | i);
    Arrays.sort(order);
    Sweep sweep = new Sweep(table, edge);
    List<Breach> breaches = new ArrayList<>();
    for (long next : order) {
      sweep.advanceTo((int) (next >>> 32));
      Pending answer = some.get((int) next);
      String why = test.apply(answer, sweep);
      if (why != null) {
        breaches.add(new Breach(answer, why));
      }
    }
    return breaches;
  }

  /** Describes a row of the answer that holds more than was sent. */
  private @Nullable String excess(Pending answer, Sweep sent) {
    Query query = answer.query();
    Cells cells = answer.cells();
    long filter = answer.filter();
    int first = table.first(filter);
    int end = table.first(filter + 1);
    for (int row = 0; row < cells.size(); row++) {
      if (!isInShard(cells.group(row))) {
        continue;
      }
      int series = table.find(first, end, filter, cells.group(row));
      long bucket = cells.bucket(row);
      int from = series < 0 ? 0 : table.place(series, Math.max(query.from(), bucket));
      int to = series < 0 ? 0 : Math.max(from, table.place(series, endOf(query, bucket)));
      if (cells.count(row) > sent.count(from, to) || cells.sum(row) > sent.sum(from, to)) {
        return describe(cells.group(row), bucket, cells, row)
            + " but at most %d in %d rows was sent"
                .formatted(sent.sum(from, to), sent.count(from, to));
      }
    }
    return null;
  }

  /** Describes a cell that holds less than it must, or that is missing. */
  private @Nullable String shortfall(Pending answer, Sweep due) {
    Query query = answer.query();
    Cells cells = answer.cells();
    long filter = answer.filter();
    for (int series = table.first(filter), end = table.first(filter + 1); series < end; series++) {
      // Below the cutoff a series may be left out, and if it is listed, it is in excess.
      if (table.total(series) >= cells.cutoff()) {
        String why = shortfall(query, cells, series, due);
        if (why != null) {
          return why;
        }
      }
    }
    return null;
  }

  private @Nullable String shortfall(Query query, Cells cells, int series, Sweep due) {
    Grain grain = shape.bucket();
    long bucket = grain == null ? 0 : grain.floor(query.from(), query.zone());
    int from = table.place(series, query.from());
    while (bucket < query.to()) {
      long end = endOf(query, bucket);
      int to = table.place(series, end);
      long count = due.count(from, to);
      if (count > 0) {
        long sum = due.sum(from, to);
        int row = cells.find(Cells.key(table.group(series), bucket));
        if (row < 0
            ? sum > cells.cutoff()
            : cells.sum(row) < sum || (shape.counts() && cells.count(row) < count)) {
          return describe(table.group(series), bucket, cells, row)
              + " but at least %d in %d rows was committed".formatted(sum, count);
        }
      }
      bucket = end;
      from = to;
    }
    return null;
  }

  private long endOf(Query query, long bucket) {
    Grain grain = shape.bucket();
    return grain == null ? query.to() : Math.min(query.to(), grain.next(bucket, query.zone()));
  }

  /** A query without drawn values has its groups spread over shards by their first dimension. */
  private boolean isInShard(long group) {
    List<Dimension> groups = shape.groups();
    if (!shape.drawn().isEmpty() || groups.isEmpty()) {
      return true;
    }
    for (int i = 1; i < groups.size(); i++) {
      group /= groups.get(i).size();
    }
    return Shard.of((int) group) == shardNumber;
  }

  private String describe(long group, long bucket, Cells cells, int row) {
    List<Object> key = new ArrayList<>();
    for (Dimension dimension : shape.groups().reversed()) {
      key.addFirst(dimension.sqlLiteral((int) (group % dimension.size())));
      group /= dimension.size();
    }
    if (shape.bucket() != null) {
      key.addFirst(Instant.ofEpochMilli(bucket));
    }
    if (row < 0) {
      return key + " is missing";
    }
    return key
        + " has "
        + cells.sum(row)
        + (shape.counts() ? " in " + cells.count(row) + " rows" : "");
  }

  private void report(Breach breach, Flaw flaw) {
    Pending answer = breach.answer();
    ledger
        .findings()
        .wrong(
            answer.receipt(),
            flaw,
            () -> breach.why() + ": " + answer.query().sql(ledger.events().workload()));
  }
}
