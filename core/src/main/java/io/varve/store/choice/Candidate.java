package io.varve.store.choice;

import io.varve.base.Interval;
import io.varve.query.exec.read.RollupNeed;
import io.varve.schema.Granularity;
import io.varve.schema.Projection;
import io.varve.schema.Slots;
import io.varve.schema.TableSchema;
import io.varve.timeline.Rollups;
import io.varve.timeline.TableView;
import io.varve.timeline.command.Command;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One thing that rollups could hold, and what queries have spent for lack of it. */
final class Candidate {
  /** Its charges are forgotten after so long without a query. It is renewed as often. */
  private static final Duration MEMORY = Duration.ofHours(1);

  /**
   * @param incarnation since going back to a backup takes columns away, and gives their ids to
   *     others
   * @param need null for the rows themselves
   */
  record Key(long table, long incarnation, @Nullable RollupNeed need) {}

  final Key key;
  final String name;
  private final DailyCharges charges = new DailyCharges();
  private volatile boolean used = true;
  private volatile long slots = Slots.ALL;

  /** Only a projection finer than an hour is stored at the grains that charts need. */
  private volatile Granularity grain = Granularity.HOUR;

  private long usedAtNanos;
  private @Nullable Long renewedAtNanos;

  Candidate(Key key) {
    this.key = key;
    name = key.toString();
  }

  /**
   * @param alignment of the boundaries by which the query groups, or 0 if it has none
   * @param heldSlots those of the table that this store has
   */
  void charge(Interval window, long cost, long alignment, long heldSlots) {
    if (!used) {
      used = true;
    }
    if (cost > 0) {
      if (alignment != 0 && grain != Granularity.MINUTE) {
        boolean fits = alignment % Granularity.FIFTEEN_MINUTE.millis() == 0;
        grain = fits ? Granularity.FIFTEEN_MINUTE : Granularity.MINUTE;
      }
      slots = heldSlots;
      charges.add(window, cost);
    }
  }

  boolean isIdle(long now) {
    return !used && now - usedAtNanos > MEMORY.toNanos();
  }

  Optional<Command> review(TableView table, long now) {
    if (!used) {
      return Optional.empty();
    }
    used = false;
    usedAtNanos = now;
    TableSchema schema = table.schema();
    Projection wanted = key.need == null ? null : projectionFor(key.need, schema);
    if (schema.projections().stream().anyMatch(each -> serves(each, wanted, schema))) {
      charges.clear();
      return Optional.empty();
    }
    Optional<Rollups.Chosen> known =
        table.rollups().chosen().stream()
            .filter(each -> serves(each.projection(), wanted, schema))
            .findFirst();
    Optional<Interval> times =
        charges
            .takePaidDays(
                table,
                known.map(Rollups.Chosen::times).orElse(Interval.NONE),
                costOfARow() * Long.bitCount(slots) / Slots.COUNT)
            .map(days -> widened(days, table));
    if (renewedAtNanos == null || now - renewedAtNanos > MEMORY.toNanos()) {
      times = times.or(() -> known.map(Rollups.Chosen::times));
    }
    if (times.isPresent()) {
      renewedAtNanos = now;
    }
    Projection asked = known.isPresent() ? known.get().projection() : wanted;
    return times.map(each -> new Command.ChooseRollup(table.name(), asked, each));
  }

  /** Queries that reach the newest days will read the next ones too. */
  private Interval widened(Interval days, TableView table) {
    long end = spanAround(days.end() - 1, table).end();
    boolean recent =
        table.buckets(new Interval(end, Long.MAX_VALUE)).size()
                * table.schema().segmentGranularity().millis()
            <= 2 * Rollups.DAY;
    return new Interval(spanAround(days.start(), table).start(), recent ? Long.MAX_VALUE : end);
  }

  /** Rows gain most by the month, if one rollup can keep that. */
  private Interval spanAround(long time, TableView table) {
    Interval month = Rollups.spanOf(time, Rollups.MONTH);
    return key.need == null && DailyCharges.costOf(table, month) <= Rollups.MOST_KEPT_ROWS
        ? month
        : Rollups.spanOf(time, Rollups.DAY);
  }

  /** Grouping a row takes longer than copying it, and a chart has three grains. */
  private double costOfARow() {
    return key.need == null ? 1 : grain == Granularity.HOUR ? 3 : 6;
  }

  /** Queries on the table's key cannot read stored rollups that are placed by another. */
  private boolean serves(
      @Nullable Projection other, @Nullable Projection wanted, TableSchema schema) {
    if (other == null || wanted == null) {
      return other == null && wanted == null;
    }
    return other.serves(wanted) && !(isKeyed(schema) && other.ownKey(schema) >= 0);
  }

  private boolean isKeyed(TableSchema schema) {
    return key.need != null && key.need.sought().contains(schema.keyColumn());
  }

  /** The least that would answer its queries. */
  private Projection projectionFor(RollupNeed need, TableSchema schema) {
    List<Integer> dimensions =
        need.shape(1, schema.keyColumn(), Slots.ALL).groupedBy().stream()
            .filter(each -> each != 0)
            .toList();
    boolean ownKey = !need.sought().isEmpty() && !isKeyed(schema);
    return new Projection(
        grain,
        names(dimensions.stream(), schema),
        names(need.measures().stream(), schema),
        names(dimensions.stream().limit(ownKey ? 1 : 0), schema));
  }

  private static List<String> names(Stream<Integer> columns, TableSchema schema) {
    return columns.map(column -> schema.columns().get(column).name()).toList();
  }
}
