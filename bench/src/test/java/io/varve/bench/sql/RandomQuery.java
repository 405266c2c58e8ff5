package io.varve.bench.sql;

import static io.varve.bench.sql.Twin.both;
import static io.varve.bench.sql.Twin.join;
import static io.varve.bench.sql.Twin.text;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * A random query of {@link Events}. It orders by all its exact columns, so it has one right answer,
 * order included.
 *
 * @param name the seeds that reproduce it
 */
record RandomQuery(String name, Twin sql, String zone) {
  private static final int QUERIES_A_SHAPE = 3;

  /** A few queries of each shape from {@code first} on. */
  static List<RandomQuery> ofShapes(int first, int count) {
    return IntStream.range(first * QUERIES_A_SHAPE, (first + count) * QUERIES_A_SHAPE)
        .mapToObj(seed -> of(seed / QUERIES_A_SHAPE, seed))
        .toList();
  }

  private static RandomQuery of(long shapeSeed, long valueSeed) {
    Dice dice = new Dice(mixed(shapeSeed), mixed(-1 - valueSeed));
    String zone = dice.form(RandomTimes.ZONES);
    RandomExprs exprs = new RandomExprs(dice, new RandomTimes(dice, zone));
    Twin sql = new Builder(dice, exprs, dice.form(List.of(0, 0, 1, 2))).query();
    return new RandomQuery("shape " + shapeSeed + ", values " + valueSeed, sql, zone);
  }

  /** Neighbouring seeds would otherwise begin with the same choices. */
  private static Random mixed(long seed) {
    return new Random(new SplittableRandom(seed).nextLong());
  }

  /** At depth 0, queries are of the kind that projections can answer. */
  private record Builder(Dice dice, RandomExprs exprs, int depth) {
    Twin query() {
      return switch (dice.shape().nextInt(10)) {
        case 0, 1 -> rows();
        case 2 -> distinct();
        case 3 -> overGroups();
        default -> groups();
      };
    }

    private Twin rows() {
      List<Twin> items = new ArrayList<>(dice.some(1, 3, () -> exprs.any(depth + 1)));
      items.add(text("id"));
      int exact = items.size();
      items.add(exprs.inexact());
      return both("SELECT %s FROM %s%s%s", aliased(items), from(), where(), ending(exact));
    }

    private Twin distinct() {
      List<Twin> items = dice.some(1, 3, this::key);
      return both(
          "SELECT DISTINCT %s FROM %s%s%s", aliased(items), from(), where(), ending(items.size()));
    }

    private Twin groups() {
      List<Twin> keys = dice.some(0, 3, this::key);
      List<Twin> items = new ArrayList<>(keys);
      items.addAll(dice.some(1, 3, this::aggregate));
      int exact = items.size();
      if (dice.oneIn(3)) {
        items.add(both("AVG(%s)", measure()));
      }
      Twin having =
          dice.oneIn(4)
              ? both(" HAVING %s %s %s", count(), exprs.comparison(), exprs.wholeLiteral())
              : text("");
      return both(
          "SELECT %s FROM %s%s%s%s%s",
          aliased(items), from(), where(), groupBy(keys), having, ending(exact));
    }

    private Twin overGroups() {
      Twin inner =
          both(
              "SELECT %s FROM %s%s GROUP BY 1, 2",
              aliased(List.of(key(), key(), count())), from(), where());
      String outer =
          "SELECT c0, COUNT(*) AS c1, SUM(g.c2) AS c2, MAX(g.c1) AS c3 FROM %s WHERE g.c2 > 1 GROUP BY c0";
      String form =
          dice.oneIn(2) ? outer.formatted("(%s) AS g") : "WITH g AS (%s) " + outer.formatted("g");
      return both(form + "%s", inner, ending(4));
    }

    private Twin from() {
      return dice.oneIn(8)
          ? both("(SELECT * FROM events WHERE %s) AS e", exprs.condition(depth))
          : text("events");
    }

    private Twin where() {
      List<Twin> terms = dice.some(0, 3, () -> exprs.condition(dice.shape().nextInt(depth + 1)));
      return terms.isEmpty() ? text("") : both(" WHERE %s", join(" AND ", terms));
    }

    private Twin key() {
      return switch (dice.shape().nextInt(depth == 0 ? 4 : 7)) {
        case 0, 1 -> text(dice.form("k", "k", "s", "u", "b"));
        case 2 -> exprs.times().floor();
        case 3 -> Twin.each("TIMESTAMP_TO_MILLIS(%s)", "epoch_ms(%s)", exprs.times().floor());
        default -> exprs.any(depth);
      };
    }

    private Twin measure() {
      return dice.oneIn(3) ? exprs.real(depth) : exprs.whole(depth);
    }

    private Twin count() {
      return dice.oneIn(2)
          ? text("COUNT(*)")
          : both(dice.form("COUNT(%s)", "COUNT(DISTINCT %s)"), key());
    }

    private Twin aggregate() {
      Twin call =
          switch (dice.shape().nextInt(8)) {
            case 0, 1 -> count();
            case 2 -> both(dice.form("MIN(%s)", "MAX(%s)"), exprs.any(depth));
            case 3 -> both(dice.form("MIN(%s)", "MAX(%s)", "SUM(DISTINCT %s)"), measure());
            default -> both("SUM(%s)", measure());
          };
      return dice.oneIn(5) ? both("%s FILTER (WHERE %s)", call, exprs.condition(depth)) : call;
    }

    /** By position, by alias, or by repeating the expression, unless that is a bare number. */
    private Twin groupBy(List<Twin> keys) {
      List<Twin> terms = new ArrayList<>();
      for (int i = 0; i < keys.size(); i++) {
        Twin key = keys.get(i);
        String repeated = key.varve().matches("[-0-9.() ]+") ? "c" + i : key.varve();
        terms.add(new Twin(dice.form("" + (i + 1), "c" + i, repeated), "" + (i + 1)));
      }
      return keys.isEmpty() ? text("") : both(" GROUP BY %s", join(", ", terms));
    }

    private static Twin aliased(List<Twin> items) {
      return join(
          ", ",
          IntStream.range(0, items.size())
              .mapToObj(i -> both("%s AS c" + i, items.get(i)))
              .toList());
    }

    private Twin ending(int columns) {
      List<Twin> order = new ArrayList<>();
      int first = dice.shape().nextInt(columns);
      for (int i = 0; i < columns; i++) {
        int column = (first + i) % columns;
        Twin direction =
            dice.form(
                List.of(
                    new Twin("", " NULLS FIRST"),
                    new Twin(" DESC", " DESC NULLS LAST"),
                    text(" NULLS LAST"),
                    text(" DESC NULLS FIRST")));
        order.add(both(dice.form("" + (column + 1), "c" + column) + "%s", direction));
      }
      String limit = dice.form("", "", " LIMIT %s", " LIMIT %s OFFSET 2");
      return both(" ORDER BY %s" + limit, join(", ", order), text(dice.values().nextInt(30)));
    }
  }
}
