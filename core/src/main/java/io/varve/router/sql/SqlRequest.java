package io.varve.router.sql;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import io.varve.base.VarveException;
import io.varve.http.HttpRequest;
import io.varve.query.function.Times;
import io.varve.query.plan.Value;
import io.varve.query.sql.SqlQuery;
import io.varve.query.sql.SqlTypes;
import io.varve.schema.ColumnType;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The body of Druid's SQL API. Clients add fields of their own, which are ignored. */
@JsonIgnoreProperties(ignoreUnknown = true)
record SqlRequest(
    @Nullable String query,
    @Nullable List<@Nullable Parameter> parameters,
    @Nullable String resultFormat,
    @Nullable Boolean header,
    @Nullable Boolean typesHeader,
    @Nullable Boolean sqlTypesHeader,
    @Nullable Map<String, @Nullable Object> context,
    @Nullable String requestId) {

  /** {@code type} is an SQL type. */
  @JsonIgnoreProperties(ignoreUnknown = true)
  record Parameter(@Nullable String type, @Nullable Object value) {
    Value toValue(String zone) {
      if (value == null) {
        return Value.nullOf(ColumnType.STRING);
      }
      if (type == null || value instanceof List || value instanceof Map) {
        throw VarveException.badInput("A parameter needs a type, such as VARCHAR, and one value");
      }
      String text = value.toString();
      try {
        return switch (SqlTypes.named(type.toUpperCase(Locale.ROOT))) {
          case STRING -> Value.ofString(text);
          case LONG -> Value.ofLong(wholeNumber(value));
          case DOUBLE -> Value.ofDouble(Double.parseDouble(text));
          case BOOLEAN -> Value.ofBoolean(truth(text));
          case TIMESTAMP ->
              Value.ofTimestamp(
                  value instanceof Number
                      ? wholeNumber(value)
                      : Times.parseOrFail(text, Times.zone(zone)));
        };
      } catch (IllegalArgumentException | ArithmeticException e) {
        throw VarveException.badInput("The parameter '" + text + "' is not a " + type);
      }
    }

    private static long wholeNumber(Object value) {
      return value instanceof Double real
          ? BigDecimal.valueOf(real).longValueExact()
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

  /** JSON, or with the type {@code text/plain} the SQL by itself. */
  static SqlRequest of(HttpRequest request) {
    byte[] body = request.body();
    boolean bare =
        body.length > 0
            && body[0] != '{'
            && String.valueOf(request.header("content-type")).startsWith("text/plain");
    return bare
        ? new SqlRequest(new String(body, UTF_8), null, null, null, null, null, null, null)
        : request.json(SqlRequest.class);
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
    return new SqlQuery(query, values, zone, settings.now(now));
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
