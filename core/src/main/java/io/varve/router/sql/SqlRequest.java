package io.varve.router.sql;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonAnySetter;
import io.varve.base.Texts;
import io.varve.base.VarveException;
import io.varve.http.HttpRequest;
import io.varve.query.function.ExactNumbers;
import io.varve.query.function.Times;
import io.varve.query.plan.Value;
import io.varve.query.sql.expr.Slips;
import io.varve.query.sql.expr.SqlTypes;
import io.varve.query.sql.parse.SqlQuery;
import io.varve.schema.ColumnType;
import java.math.BigDecimal;
import java.net.URLDecoder;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The body of Druid's SQL API.
 *
 * @param others the fields that a client added of its own
 */
record SqlRequest(
    @Nullable String query,
    @Nullable List<@Nullable Parameter> parameters,
    @Nullable String resultFormat,
    @Nullable Boolean header,
    @Nullable Boolean typesHeader,
    @Nullable Boolean sqlTypesHeader,
    @Nullable Map<String, @Nullable Object> context,
    @Nullable String requestId,
    @JsonAnySetter Map<String, @Nullable Object> others) {

  /** {@code type} is an SQL type. Any other field is refused, since a missing value is null. */
  record Parameter(@Nullable String type, @Nullable Object value) {
    Value toValue(String zone) {
      if (type == null || value instanceof List || value instanceof Map) {
        throw VarveException.badInput("A parameter needs a type, such as VARCHAR, and one value");
      }
      if (value == null) {
        // Only a DOUBLE's type changes what a null does: it keeps a division from truncating.
        boolean real = type.matches("(?i)DOUBLE|FLOAT|REAL");
        return Value.nullOf(real ? ColumnType.DOUBLE : ColumnType.STRING);
      }
      String text = value.toString();
      try {
        return switch (SqlTypes.named(type.toUpperCase(Locale.ROOT))) {
          case STRING -> Value.ofString(text);
          case LONG -> Value.ofLong(wholeNumber(value));
          case DOUBLE -> number(text, type.matches("(?i)DECIMAL|NUMERIC"));
          case BOOLEAN -> Value.ofBoolean(truth(text));
          case TIMESTAMP -> {
            long time =
                value instanceof Number
                    ? wholeNumber(value)
                    : Times.parseOrFail(text, Times.zone(zone));
            yield type.equalsIgnoreCase("DATE")
                ? date(time, Times.zone(zone))
                : value instanceof String && Times.isFinerThanMillis(text)
                    ? Value.ofFineTime(time, text)
                    : Value.ofTimestamp(time);
          }
        };
      } catch (IllegalArgumentException | ArithmeticException e) {
        throw VarveException.badInput("The parameter '" + text + "' is not a " + type);
      }
    }

    /** With a time of day it would equal no date, and cutting that off could give another day. */
    private static Value date(long time, ZoneId zone) {
      Instant given = Instant.ofEpochMilli(time);
      if (!LocalDate.ofInstant(given, zone).atStartOfDay(zone).toInstant().equals(given)) {
        throw VarveException.badInput(
            "The DATE parameter %s has a time of day in the zone %s: give it as in \"2027-01-05\", or as a TIMESTAMP"
                .formatted(given, zone));
      }
      return Value.ofDate(time);
    }

    private static Value number(String text, boolean decimal) {
      Value exact = decimal ? ExactNumbers.declaredDecimal(text) : null;
      return exact != null ? exact : ExactNumbers.declaredDouble(text);
    }

    private static long wholeNumber(Object value) {
      return value instanceof BigDecimal number
          ? number.longValueExact()
          : Long.parseLong(value.toString());
    }

    private static boolean truth(String text) {
      return switch (text.toLowerCase(Locale.ROOT)) {
        case "true", "1" -> true;
        case "false", "0" -> false;
        default -> throw new IllegalArgumentException(text);
      };
    }
  }

  /** The request of a query, or of a {@link Ddl} statement. */
  static SqlRequest ofQuery(HttpRequest http) {
    SqlRequest request = of(http);
    ContextKeys.checkQuery(request.queryContext().values().keySet());
    ContextKeys.checkQueryFields(request.others.keySet());
    return request;
  }

  static SqlRequest ofWrite(HttpRequest http) {
    SqlRequest request = of(http);
    ContextKeys.check(request.queryContext().values().keySet(), ContextKeys.OF_WRITE);
    request.checkAsWrite();
    return request;
  }

  void checkAsWrite() {
    Set<String> strays = new TreeSet<>(others.keySet());

    if (!strays.isEmpty()) {
      throw VarveException.badInput(
          "A write does not honour " + strays + ": its settings go in the body's \"context\"");
    }
    if (parameters != null) {
      for (Parameter given : parameters) {
        if (given != null && given.value instanceof Number) {
          Value value = given.toValue(queryContext().zone());
          if (value.type() == ColumnType.TIMESTAMP) {
            Slips.checkParameter(value.bits());
          }
        }
      }
    }
  }

  /** From the body or its context. */
  @Nullable String givenRequestId() {
    String inContext = queryContext().text("requestId");
    if (inContext != null && requestId != null && !inContext.equals(requestId)) {
      throw VarveException.badInput("The body and its context give different values of requestId");
    }
    return inContext != null ? inContext : requestId;
  }

  /** JSON, or the SQL by itself as plain text or as a form. */
  private static SqlRequest of(HttpRequest request) {
    String type = String.valueOf(request.header("content-type"));
    boolean form = type.startsWith("application/x-www-form-urlencoded");
    String text =
        form || type.startsWith("text/plain")
            ? Texts.ofUtf8(request.body(), "The body").strip()
            : "";
    return text.isEmpty() || text.startsWith("{")
        ? request.json(SqlRequest.class)
        : new SqlRequest(
            form ? formValue(text) : text, null, null, null, null, null, null, null, Map.of());
  }

  /**
   * {@code curl -d} calls its body a form without encoding it, and decoding that would turn {@code
   * a+b} into {@code a b}. An encoded body holds no white space.
   */
  private static String formValue(String body) {
    String value = body.startsWith("query=") ? body.substring("query=".length()) : body;
    if (value.chars().anyMatch(Character::isWhitespace)) {
      return value;
    }
    try {
      // Latin-1 gives each byte as it is, where UTF-8 would replace a wrong one unseen.
      String bytes = URLDecoder.decode(new String(value.getBytes(UTF_8), ISO_8859_1), ISO_8859_1);
      return Texts.ofUtf8(bytes.getBytes(ISO_8859_1), "The form");
    } catch (IllegalArgumentException e) {
      throw VarveException.badInput("The form is not URL-encoded: send the SQL as text/plain");
    }
  }

  QueryContext queryContext() {
    return new QueryContext(context == null ? Map.of() : context);
  }

  SqlQuery toQuery(long now) {
    if (query == null) {
      throw VarveException.badInput("The body needs a \"query\"");
    }
    QueryContext settings = queryContext();
    String zone = settings.zone();
    List<Value> values = new ArrayList<>();
    if (parameters != null) {
      for (Parameter parameter : parameters) {
        values.add(parameter == null ? Value.nullOf(ColumnType.STRING) : parameter.toValue(zone));
      }
    }
    return settings.query(query, values, now);
  }

  ResultWriter.Layout layout() {
    boolean names = Boolean.TRUE.equals(header);
    boolean types = Boolean.TRUE.equals(typesHeader);
    boolean sqlTypes = Boolean.TRUE.equals(sqlTypesHeader);
    if (!names && (types || sqlTypes)) {
      throw VarveException.badInput("typesHeader and sqlTypesHeader need \"header\": true");
    }
    ResultFormat format =
        resultFormat == null ? ResultFormat.OBJECT : ResultFormat.named(resultFormat);
    return new ResultWriter.Layout(format, names, types, sqlTypes);
  }
}
