package io.varve.router.scatter;

import io.varve.base.Interval;
import io.varve.cluster.api.ScanReply;
import io.varve.cluster.api.ScanRequest;
import io.varve.query.exec.CompiledSelect;
import io.varve.router.freshness.Age;
import io.varve.router.freshness.Demand;
import io.varve.schema.ShardRange;
import io.varve.timeline.Bucket;
import io.varve.timeline.TableView;
import java.util.List;

/**
 * One table scan on one snapshot.
 *
 * @param slots those that may hold matching rows
 * @param age that of its answer, unless that is partial
 */
record ScanPlan(
    ChosenSnapshot chosen,
    TableView table,
    CompiledSelect select,
    ScanRequest.Query query,
    Flow flow,
    Interval range,
    long slots,
    long deadlineNanos,
    Demand demand,
    Age age) {

  /** What a view takes for each, once it is encoded. */
  private static final int BUCKET_BYTES = 20;

  private static final int ENTRY_BYTES = 96;

  Snapshot snapshot() {
    return chosen.snapshot();
  }

  long commit() {
    return snapshot().commit();
  }

  /** Its slots may have followed from those rollups, so they go by the table's key alone. */
  ScanPlan without(List<Long> rollups) {
    long all = slots | select.keyFilter(query.params(), table.schema().keyColumn()).slotsToRead();
    return new ScanPlan(
        chosen,
        table,
        select,
        query.without(rollups),
        flow,
        range,
        all,
        deadlineNanos,
        demand,
        age);
  }

  /** Whether its answer is partial whatever the stores have. */
  boolean marked() {
    return query.live() && snapshot().liveRowsOf(table).lacking();
  }

  /** The slots of the placement where its own lie. Legs are made of these. */
  long anchors() {
    return table.width().anchorsOf(slots);
  }

  /** What a leg is to read of the table. */
  ShardRange shardsOf(Leg leg) {
    return new ShardRange(
        slots & table.width().slotsAt(leg.range().slots()), leg.range().stripes());
  }

  /** What a store's reply must show. That of a short image says nothing of the cuts. */
  long coverage(boolean isShort) {
    long live = (query.live() && !isShort) ? snapshot().liveRowsOf(table).coverage() : 0;
    return snapshot().coverage(table, range) + live;
  }

  /** The coverage of the entries that a view leaves out. */
  long coverageOutside(ScanRequest.View view) {
    return snapshot().coverage(table, range)
        - view.table().buckets().stream().mapToLong(ScanReply::coverageOf).sum();
  }

  /** About the size of a leg's view, without making it. */
  long viewBytes(Leg leg) {
    long read = shardsOf(leg).slots();
    int key = table.schema().keyColumn();
    return table.buckets(range).stream()
        .mapToLong(bucket -> BUCKET_BYTES + (long) ENTRY_BYTES * bucket.countInSlots(key, read))
        .sum();
  }

  /** What a store needs of the table to answer a leg: none of the other slots' entries. */
  ScanRequest.View view(Leg leg) {
    long read = shardsOf(leg).slots();
    List<Bucket> buckets =
        table.buckets(range).stream()
            .map(bucket -> bucket.inSlots(table.schema().keyColumn(), read))
            .toList();
    // A stream's settings may hold secrets, and a scan has no use for them.
    TableView touched =
        new TableView(table.id(), table.name(), table.schema(), buckets)
            .withCuts(table.cuts())
            .withRollups(table.rollups().readIn(range));
    return new ScanRequest.View(touched, snapshot().timeline().nodes());
  }
}
