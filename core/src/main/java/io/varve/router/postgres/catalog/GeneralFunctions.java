package io.varve.router.postgres.catalog;

import static io.varve.router.postgres.types.PgType.BOOL;
import static io.varve.router.postgres.types.PgType.FLOAT8;
import static io.varve.router.postgres.types.PgType.INT4;
import static io.varve.router.postgres.types.PgType.INT8;
import static io.varve.router.postgres.types.PgType.JSON;
import static io.varve.router.postgres.types.PgType.OID;
import static io.varve.router.postgres.types.PgType.TEXT;
import static io.varve.router.postgres.types.PgType.UNKNOWN;
import static io.varve.router.postgres.types.PgType._TEXT;

import io.varve.router.postgres.catalog.Functions.Arguments;
import io.varve.router.postgres.catalog.Functions.Definition;
import io.varve.router.postgres.dialect.Token;
import io.varve.router.postgres.types.PgType;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeSet;
import java.util.function.DoubleBinaryOperator;
import java.util.function.IntPredicate;
import java.util.function.LongBinaryOperator;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.commons.lang3.StringUtils;
import org.jspecify.annotations.Nullable;

/** Operators, and the functions of text, numbers and arrays that clients use on the catalog. */
final class GeneralFunctions {
  private static final Pattern PLAIN_NAME = Pattern.compile("[a-z_][a-z0-9_]*");
  private static final Pattern PLACEHOLDER = Pattern.compile("%[sIL%]");

  private GeneralFunctions() {}

  static void define(Functions all) {
    comparisons(all);
    numbers(all);
    patterns(all);
    texts(all);
    arrays(all);
    all.add(
        ".", UNKNOWN, in -> in.get(0) instanceof Map<?, ?> fields ? fields.get(in.text(1)) : null);
    all.add("row", new Definition(_ -> UNKNOWN, false, Arguments::values));
    all.add("to_json to_jsonb", JSON, in -> in.catalog().json(in.get(0)));
    all.add("json_build_object", new Definition(_ -> JSON, false, GeneralFunctions::object));
  }

  private static void comparisons(Functions all) {
    Map<String, IntPredicate> signs =
        Map.of(
            "=", sign -> sign == 0,
            "<>", sign -> sign != 0,
            "<", sign -> sign < 0,
            "<=", sign -> sign <= 0,
            ">", sign -> sign > 0,
            ">=", sign -> sign >= 0);
    signs.forEach((name, test) -> all.add(name, BOOL, in -> test.test(sign(in))));
    all.add("is", new Definition(_ -> BOOL, false, in -> sign(in) == 0));
    all.add("not", BOOL, in -> !(Boolean) in.present(0));
    all.add(
        "nullif", new Definition(List::getFirst, false, in -> sign(in) == 0 ? null : in.get(0)));
    all.add(
        "least",
        new Definition(
            Term::commonType, false, in -> present(in).min(Values::compare).orElse(null)));
    all.add(
        "greatest",
        new Definition(
            Term::commonType, false, in -> present(in).max(Values::compare).orElse(null)));
  }

  private static int sign(Arguments in) {
    return Values.compare(in.get(0), in.get(1));
  }

  private static Stream<Object> present(Arguments in) {
    return in.values().stream().filter(Objects::nonNull);
  }

  private static void numbers(Functions all) {
    arithmetic(all, "+", Math::addExact, (a, b) -> a + b);
    arithmetic(all, "-", Math::subtractExact, (a, b) -> a - b);
    arithmetic(all, "*", Math::multiplyExact, (a, b) -> a * b);
    arithmetic(all, "/", Math::divideExact, (a, b) -> a / b);
    arithmetic(all, "% mod", (a, b) -> a % b, (a, b) -> a % b);
    all.add("&", INT8, in -> in.whole(0) & in.whole(1));
    all.add("|", INT8, in -> in.whole(0) | in.whole(1));
    all.add("<<", INT8, in -> in.whole(0) << in.whole(1));
    all.add(">>", INT8, in -> in.whole(0) >> in.whole(1));
    all.add("abs", INT8, in -> Math.absExact((Long) in.present(0)));
  }

  private static void arithmetic(
      Functions all, String names, LongBinaryOperator whole, DoubleBinaryOperator real) {
    all.add(
        names,
        new Definition(
            types -> Term.commonType(types).kind == PgType.Kind.WHOLE ? INT8 : FLOAT8,
            true,
            in -> {
              if (in.get(0) instanceof Long one && in.get(1) instanceof Long other) {
                return whole.applyAsLong(one, other);
              }
              return real.applyAsDouble(
                  ((Number) in.present(0)).doubleValue(), ((Number) in.present(1)).doubleValue());
            }));
  }

  private static void patterns(Functions all) {
    for (String operator : List.of("~", "~*", "~~", "~~*")) {
      Predicate<Arguments> matches =
          in -> {
            String pattern = operator.startsWith("~~") ? regexOf(in, false) : in.text(1);
            return in.catalog().matcher(pattern, operator.endsWith("*"), in.text(0)).find();
          };
      all.add(operator, BOOL, matches::test);
      all.add("!" + operator, BOOL, in -> !matches.test(in));
    }
    all.add("similar_to_escape", TEXT, in -> regexOf(in, true));
    all.add("regexp_replace", TEXT, GeneralFunctions::replaceMatches);
  }

  private static String regexOf(Arguments in, boolean similar) {
    String pattern = in.text(similar ? 0 : 1);
    String escape = in.text(2, "\\");
    var regex = new StringBuilder("\\A(?:");
    for (int at = 0; at < pattern.length(); at++) {
      char c = pattern.charAt(at);
      boolean escaped = escape.indexOf(c) >= 0 && at + 1 < pattern.length();
      if (!escaped && (c == '%' || c == '_')) {
        regex.append(c == '%' ? ".*" : ".");
      } else if (!escaped && similar && c != '.') {
        regex.append(c);
      } else {
        char plain = escaped ? pattern.charAt(++at) : c;
        regex.append(plain > '~' || Character.isLetterOrDigit(plain) ? "" : "\\").append(plain);
      }
    }
    return regex.append(")\\z").toString();
  }

  private static String replaceMatches(Arguments in) {
    String flags = in.text(3, "");
    String with = in.text(2).replace("$", "\\$").replaceAll("\\\\(\\d)", "\\$$1");
    in.catalog().work.grow((in.text(0).length() + 1L) * with.length());
    Matcher matcher = in.catalog().matcher(in.text(1), flags.contains("i"), in.text(0));
    return flags.contains("g") ? matcher.replaceAll(with) : matcher.replaceFirst(with);
  }

  private static void texts(Functions all) {
    all.add("lower", TEXT, in -> in.text(0).toLowerCase(Locale.ROOT));
    all.add("upper", TEXT, in -> in.text(0).toUpperCase(Locale.ROOT));
    all.add("length char_length", INT4, in -> (long) in.text(0).length());
    all.add("btrim", TEXT, in -> StringUtils.strip(in.text(0), in.text(1, " ")));
    all.add("ltrim", TEXT, in -> StringUtils.stripStart(in.text(0), in.text(1, " ")));
    all.add("rtrim", TEXT, in -> StringUtils.stripEnd(in.text(0), in.text(1, " ")));
    all.add("left", TEXT, in -> StringUtils.substring(in.text(0), 0, in.small(1)));
    all.add(
        "right",
        TEXT,
        in -> in.small(1) == 0 ? "" : StringUtils.substring(in.text(0), -in.small(1)));
    all.add("strpos", INT4, in -> in.text(0).indexOf(in.text(1)) + 1L);
    all.add("starts_with", BOOL, in -> in.text(0).startsWith(in.text(1)));
    all.add("substring substr", TEXT, GeneralFunctions::substring);
    all.add("replace", TEXT, in -> in.catalog().joined(split(in), in.text(2)));
    all.add(
        "split_part", TEXT, in -> Objects.requireNonNullElse(element(split(in), in.whole(2)), ""));
    all.add("string_to_array", _TEXT, in -> in.text(0).isEmpty() ? List.of() : split(in));
    all.add("quote_ident", TEXT, in -> quotedName(in.text(0)));
    all.add("quote_literal", TEXT, in -> "'" + in.text(0).replace("'", "''") + "'");
    all.add("parse_ident", _TEXT, in -> Catalog.partsOf(in.text(0)));
    all.add("concat", new Definition(_ -> TEXT, false, in -> in.catalog().joined(in.values(), "")));
    all.add(
        "concat_ws",
        new Definition(
            _ -> TEXT,
            false,
            in -> in.catalog().joined(in.values().subList(1, in.count()), in.text(0))));
    all.add("format", new Definition(_ -> TEXT, false, GeneralFunctions::format));
  }

  static String quotedName(String name) {
    return PLAIN_NAME.matcher(name).matches() && !Token.RESERVED.contains(name)
        ? name
        : '"' + name.replace("\"", "\"\"") + '"';
  }

  private static List<String> split(Arguments in) {
    String text = in.text(0);
    String separator = in.text(1);
    Work work = in.catalog().work;
    work.roomForParts(StringUtils.countMatches(text, separator) + 1L);
    List<String> parts =
        separator.isEmpty() ? List.of(text) : List.of(text.split(Pattern.quote(separator), -1));
    work.hold(parts.size());
    parts.forEach(work::made);
    return parts;
  }

  private static @Nullable String substring(Arguments in) {
    if (in.get(1) instanceof String pattern) {
      Matcher found = in.catalog().matcher(pattern, false, in.text(0));
      return found.find() ? found.group(Math.min(1, found.groupCount())) : null;
    }
    String text = in.text(0);
    long from = in.small(1) - 1L;
    int start = Math.clamp(from, 0, text.length());
    return text.substring(
        start,
        in.count() > 2 ? Math.clamp(from + in.small(2), start, text.length()) : text.length());
  }

  private static String format(Arguments in) {
    Matcher found = PLACEHOLDER.matcher(in.text(0));
    var text = new StringBuilder();
    for (int next = 1; found.find(); ) {
      String part =
          switch (found.group()) {
            case "%s" -> in.text(next++);
            case "%I" -> quotedName(in.text(next++));
            case "%L" -> "'" + in.text(next++).replace("'", "''") + "'";
            default -> "%";
          };
      in.catalog().work.roomForText((long) text.length() + part.length());
      found.appendReplacement(text, "");
      text.append(part);
    }
    return found.appendTail(text).toString();
  }

  private static String object(Arguments in) {
    Map<String, @Nullable Object> fields = new LinkedHashMap<>();
    for (int i = 0; i < in.count(); i += 2) {
      String name = in.text(i);
      var _ = in.catalog().work.made(name);
      fields.put(name, in.get(i + 1));
    }
    return in.catalog().json(fields);
  }

  private static void arrays(Functions all) {
    all.add(
        "array",
        new Definition(types -> Term.commonType(types).arrayOrTexts(), false, Arguments::values));
    all.add(
        "[]",
        new Definition(
            GeneralFunctions::elementType, true, in -> element(in.list(0), in.whole(1))));
    all.add("[:]", new Definition(List::getFirst, true, GeneralFunctions::slice));
    all.add(
        "|| array_cat array_append array_prepend",
        new Definition(GeneralFunctions::concatenatedType, true, GeneralFunctions::concatenated));
    all.add(
        "array_length array_upper",
        INT4,
        in -> in.list(0).isEmpty() ? null : Long.valueOf(in.list(0).size()));
    all.add("array_lower", INT4, in -> in.list(0).isEmpty() ? null : Long.valueOf(1));
    all.add("cardinality", INT4, in -> (long) in.list(0).size());
    all.add("array_to_string", TEXT, in -> in.catalog().joined(in.list(0), in.text(1)));
    all.add(
        "array_position",
        INT4,
        in ->
            in.list(0).contains(in.get(1))
                ? Long.valueOf(in.list(0).indexOf(in.get(1)) + 1L)
                : null);
    all.add(
        "array_remove",
        new Definition(
            List::getFirst,
            true,
            in ->
                in.list(0).stream().filter(each -> Values.compare(each, in.get(1)) != 0).toList()));
    all.add("@>", BOOL, in -> new HashSet<>(in.list(0)).containsAll(in.list(1)));
    all.add("<@", BOOL, in -> new HashSet<>(in.list(1)).containsAll(in.list(0)));
    all.add("&&", BOOL, in -> !Collections.disjoint(new HashSet<>(in.list(0)), in.list(1)));
  }

  private static PgType elementType(List<PgType> types) {
    return types.getFirst().elementOrUnknown();
  }

  private static @Nullable Object element(List<?> list, long index) {
    return index < 1 || index > list.size() ? null : list.get((int) index - 1);
  }

  private static List<?> slice(Arguments in) {
    List<?> list = in.list(0);
    int from = Math.clamp(in.small(1) - 1L, 0, list.size());
    return list.subList(from, Math.clamp(in.whole(2), from, list.size()));
  }

  private static PgType concatenatedType(List<PgType> types) {
    return types.stream().filter(type -> type.element != null).findFirst().orElse(TEXT);
  }

  private static Object concatenated(Arguments in) {
    if (present(in).noneMatch(List.class::isInstance)) {
      return in.text(0) + in.text(1);
    }
    List<@Nullable Object> all = new ArrayList<>();
    for (Object each : present(in).toList()) {
      List<?> part = each instanceof List<?> list ? list : List.of(each);
      in.catalog().work.hold(part.size());
      all.addAll(part);
    }
    return all;
  }

  static void defineSets(Functions all) {
    all.add("unnest", new Definition(GeneralFunctions::elementType, true, in -> in.list(0)));
    all.add(
        "generate_series",
        new Definition(
            Term::commonType,
            true,
            in -> series(in, in.whole(0), in.whole(1), in.count() > 2 ? in.whole(2) : 1)));
    all.add("generate_subscripts", INT4, in -> series(in, 1, in.list(0).size(), 1));
    all.add("_pg_expandarray", UNKNOWN, GeneralFunctions::numbered);
    all.add("pg_get_keywords", TEXT, _ -> List.copyOf(new TreeSet<>(Token.RESERVED)));
    all.add("pg_partition_ancestors", OID, _ -> List.of());
  }

  private static List<?> numbered(Arguments in) {
    List<?> list = in.list(0);
    in.catalog().work.hold(4L * list.size());
    return IntStream.range(0, list.size())
        .mapToObj(
            i -> Map.of("x", Objects.<Object>requireNonNullElse(list.get(i), ""), "n", i + 1L))
        .toList();
  }

  private static List<Long> series(Arguments in, long first, long last, long step) {
    long count =
        Math.clamp(Math.floorDiv(Math.subtractExact(last, first), step) + 1, 0, Integer.MAX_VALUE);
    in.catalog().work.hold(count);
    return LongStream.range(0, count).mapToObj(i -> first + i * step).toList();
  }
}
