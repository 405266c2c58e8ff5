package io.varve.router.postgres.catalog;

import io.varve.router.postgres.types.Named;
import io.varve.router.postgres.types.PgType;
import io.varve.router.postgres.types.SqlState;
import io.varve.router.postgres.types.TextValues;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Compares and converts the values of a query on the catalog. */
final class Values {
  private static final Object NULL_KEY = new Object();

  private Values() {}

  /** Equal for values that group together. */
  static Object keyOf(@Nullable Object value, Work work) {
    return switch (value) {
      case null -> NULL_KEY;
      case Named named -> named.oid();
      case BigDecimal digits -> digits.stripTrailingZeros();
      case List<?> list -> {
        work.grow((long) Long.BYTES * list.size());
        yield list.stream().map(each -> keyOf(each, work)).toList();
      }
      default -> value;
    };
  }

  /** Null is highest. Text sorts as in the collation C. */
  static int compare(@Nullable Object left, @Nullable Object right) {
    if (left == null || right == null) {
      return Boolean.compare(left == null, right == null);
    }
    return switch (left) {
      case Named named -> compare(named.oid(), right);
      case Object _ when right instanceof Named named -> compare(left, named.oid());
      case Long one when right instanceof Long other -> one.compareTo(other);
      case Number one when right instanceof Number other ->
          Double.compare(one.doubleValue(), other.doubleValue());
      case String one when right instanceof String other -> one.compareTo(other);
      case Boolean one when right instanceof Boolean other -> one.compareTo(other);
      case Instant one when right instanceof Instant other -> one.compareTo(other);
      case List<?> one when right instanceof List<?> other ->
          Arrays.compare(one.toArray(), other.toArray(), Values::compare);
      default ->
          throw SqlState.NO_FUNCTION.failure("Values of two types cannot be compared: cast one");
    };
  }

  /** For lists that hold the keys of some orders. */
  static Comparator<List<@Nullable Object>> inOrder(List<Syntax.Order> orders, Work work) {
    return (left, right) -> {
      work.step();
      for (int i = 0; i < orders.size(); i++) {
        int sign = compare(left.get(i), right.get(i));
        boolean hasNull = left.get(i) == null || right.get(i) == null;
        if (sign != 0) {
          return (hasNull ? orders.get(i).nullsFirst() : orders.get(i).descending()) ? -sign : sign;
        }
      }
      return 0;
    };
  }

  static long whole(@Nullable Object value) {
    return switch (value) {
      case Long whole -> whole;
      case Named named -> named.oid();
      case Number real -> Math.round(real.doubleValue());
      case Boolean truth -> truth ? 1 : 0;
      case List<?> _, Map<?, ?> _ ->
          throw SqlState.INVALID_TEXT.failure("An array or a row is not a number");
      case null, default ->
          (Long) TextValues.parse(String.valueOf(value), PgType.INT8, ZoneOffset.UTC);
    };
  }

  static @Nullable Object cast(@Nullable Object value, PgType type, Catalog catalog) {
    if (value == null || type == PgType.UNKNOWN) {
      return value;
    }
    return switch (type.kind) {
      case TEXT ->
          value instanceof Boolean || value instanceof String
              ? value.toString()
              : catalog.work.made(catalog.spell(value));
      case WHOLE -> whole(value);
      case NAMED -> catalog.work.made(catalog.named(type, value));
      case TRUTH -> value instanceof Long whole ? whole != 0 : parsed(value, type, catalog);
      case ARRAY -> {
        List<?> given = value instanceof List<?> list ? list : catalog.elementsOf(value);
        catalog.work.hold(given.size());
        List<@Nullable Object> elements = new ArrayList<>();
        given.forEach(each -> elements.add(cast(each, type.elementOrUnknown(), catalog)));
        yield elements;
      }
      case REAL, DECIMAL, TIME, OTHER -> parsed(value, type, catalog);
    };
  }

  private static Object parsed(Object value, PgType type, Catalog catalog) {
    Object read = TextValues.parse(catalog.spell(value), type, catalog.client.zone());
    return read instanceof LocalDateTime shown
        ? shown.atZone(catalog.client.zone()).toInstant()
        : read;
  }
}
