package io.varve.query.exec;

import static io.varve.query.exec.Plans.AMOUNT;
import static io.varve.query.exec.Plans.FLAG;
import static io.varve.query.exec.Plans.KEY;
import static io.varve.query.exec.Plans.REAL;
import static io.varve.query.exec.Plans.TEXT;
import static io.varve.query.exec.Plans.TIME;
import static io.varve.query.exec.Plans.WIDE;
import static io.varve.query.exec.Plans.and;
import static io.varve.query.exec.Plans.compare;
import static io.varve.query.exec.Plans.in;
import static io.varve.query.exec.Plans.literal;
import static io.varve.query.exec.Plans.or;
import static io.varve.query.exec.Plans.when;

import io.varve.query.plan.Aggregate;
import io.varve.query.plan.Aggregate.Kind;
import io.varve.query.plan.Expr;
import io.varve.query.plan.Expr.Compare.Op;
import io.varve.query.plan.Select;
import io.varve.query.plan.SortKey;
import io.varve.schema.ColumnType;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Draws stages that lean on what the fast paths do: windows, floors, keys and aggregates. */
record RandomQueries(Random random, long start, long end) {
  Select next() {
    return random.nextInt(6) == 0 ? rows() : grouped();
  }

  @SafeVarargs
  private <T> T any(T... choices) {
    return choices[random.nextInt(choices.length)];
  }

  private <T> List<T> some(int least, int most, Supplier<T> source) {
    return Stream.generate(source).limit(random.nextInt(least, most + 1)).toList();
  }

  private Select rows() {
    Select all = Plans.rows(filter(), TIME, KEY, TEXT, AMOUNT, Plans.upper(TEXT));
    return page(all, some(1, 2, () -> any(TIME, TIME, KEY, TEXT, REAL, AMOUNT, WIDE)));
  }

  private Select grouped() {
    List<Expr> keys = some(0, 3, this::key);
    Select all =
        Plans.grouped(filter(), keys, some(1, 3, this::aggregate).toArray(Aggregate[]::new));
    Expr sortBy = all.outputs().get(random.nextInt(all.outputs().size()));
    return random.nextBoolean() ? all : page(all, List.of(sortBy));
  }

  private Select page(Select all, List<Expr> sortBy) {
    List<SortKey> order =
        sortBy.stream()
            .map(e -> new SortKey(e, random.nextBoolean(), random.nextBoolean()))
            .toList();
    return Plans.page(all, order, any(0, 0, 3), any(1, 5, 40, 3000));
  }

  private Expr key() {
    return any(
        KEY, KEY, TEXT, FLAG, floor(), floor(), floor(), Plans.upper(TEXT), REAL, timeTest());
  }

  private Expr floor() {
    return new Expr.TimeFloor(
        TIME,
        any("PT1M", "PT10S", "PT7M", "PT15M", "PT1H", "PT1H", "PT5H", "P1D", "P1D", "P1W", "P1M"),
        random.nextInt(6) == 0 ? instant() : null,
        any("UTC", "America/New_York", "Asia/Kolkata", "Asia/Kathmandu", "Australia/Lord_Howe"));
  }

  private Aggregate aggregate() {
    Expr chosen = when(test(), AMOUNT, any(literal(0), literal(7), literal(ColumnType.LONG), KEY));
    Expr number = any(AMOUNT, AMOUNT, AMOUNT, KEY, REAL, chosen);
    Expr anything = any(number, number, TEXT, FLAG, TIME, WIDE);
    Expr filter = random.nextInt(5) == 0 ? any(test(), timeTest()) : null;
    boolean distinct = random.nextInt(8) == 0;
    return switch (random.nextInt(7)) {
      case 0, 1 -> new Aggregate(Kind.COUNT, null, false, filter, 0);
      case 2 -> new Aggregate(Kind.COUNT, anything, random.nextBoolean(), filter, 0);
      case 3, 4 -> new Aggregate(Kind.SUM, number, distinct, filter, 0);
      case 5 -> new Aggregate(Kind.AVG, any(number, number, WIDE), distinct, filter, 0);
      default -> new Aggregate(any(Kind.MIN, Kind.MAX), anything, false, filter, 0);
    };
  }

  private @Nullable Expr filter() {
    List<Expr> terms = new ArrayList<>(some(0, 2, this::test));
    if (random.nextBoolean()) {
      terms.add(compare(TIME, any(Op.GE, Op.GT), instant()));
    }
    if (random.nextBoolean()) {
      terms.add(any(compare(TIME, Op.LT, instant()), timeTest()));
    }
    return terms.isEmpty() ? null : new Expr.And(terms);
  }

  private Expr timeTest() {
    return switch (random.nextInt(4)) {
      case 0 -> compare(floor(), any(Op.values()), instant());
      case 1 -> or(between(), between());
      case 2 -> new Expr.Compare(any(Op.values()), literal(instant()), TIME);
      default -> compare(new Expr.Cast(TIME, ColumnType.LONG), any(Op.values()), instant());
    };
  }

  private Expr between() {
    return and(compare(TIME, Op.GE, instant()), compare(TIME, Op.LE, instant()));
  }

  private long instant() {
    long time = random.nextLong(start - 600_000, end + 600_000);
    return time - Math.floorMod(time, any(1, 1000, 60_000, 3_600_000)) + any(0, 0, 0, 0, -1, 1);
  }

  private Expr test() {
    return switch (random.nextInt(13)) {
      case 0, 1, 2 -> compare(KEY, Op.EQ, keyValue());
      case 3 -> compare(KEY, any(Op.values()), keyValue());
      case 4 -> in(KEY, keyValue(), keyValue(), any(keyValue(), ColumnType.LONG, 1_000_000));
      case 5, 6 -> compare(TEXT, Op.EQ, text());
      case 7 -> compare(TEXT, any(Op.values()), text());
      case 8 -> in(TEXT, text(), text(), text());
      case 9 -> any(FLAG, new Expr.Not(FLAG), new Expr.IsNull(KEY), new Expr.IsNull(FLAG));
      case 10 ->
          any(
              like("a%"),
              like("_"),
              like("%b"),
              like("%a%"),
              like("%ab%"),
              like("%本%"),
              like("%"),
              like(""),
              like("%!%%"),
              like(ColumnType.STRING),
              new Expr.Not(like("%a%")),
              new Expr.Not(like("%😀%")),
              new Expr.Not(like(ColumnType.STRING)));
      case 11 -> any(compare(REAL, any(Op.values()), 0.0), compare(AMOUNT, Op.LT, 300_000));
      default -> compare(WIDE, any(Op.values()), any(Long.MIN_VALUE, Long.MAX_VALUE, 0L));
    };
  }

  private static Expr like(Object pattern) {
    return new Expr.Like(TEXT, literal(pattern), "!");
  }

  private Object keyValue() {
    return any(-4, -4, -3, -2, 0, 1, 20, 150);
  }

  private Object text() {
    return any("", "a", "ab", "BB", "日本", "😀", "absent", "a", ColumnType.STRING);
  }
}
