package io.varve.query.sql.parse;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonInclude;
import io.varve.base.Mappers;
import io.varve.base.Since;
import io.varve.query.plan.Value;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Everything that decides what a statement means, so that a job can plan it again on another node.
 *
 * @param parameters the values of the statement's question marks, in order
 * @param zone the time zone of literals, results and time functions
 * @param now the value of {@code CURRENT_TIMESTAMP}
 * @param outerLimit the most rows to give, whatever the statement says
 * @param setsClock whether the caller chose {@code now}. Only its router needs to know
 * @param strictCasts whether a query's CAST fails for text that does not parse, as a write's does.
 *     Only its router needs to know
 * @param postgres whether what both know means what it does in Postgres, and not in Druid
 */
public record SqlQuery(
    String sql,
    List<Value> parameters,
    String zone,
    long now,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long outerLimit,
    @Since(6) @JsonIgnore boolean setsClock,
    @Since(7) @JsonIgnore boolean strictCasts,
    @Since(7) @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean postgres) {
  public static final String DEFAULT_ZONE = "UTC";

  public SqlQuery(String sql, List<Value> parameters, String zone, long now) {
    this(sql, parameters, zone, now, null);
  }

  public SqlQuery(
      String sql, List<Value> parameters, String zone, long now, @Nullable Long outerLimit) {
    this(sql, parameters, zone, now, outerLimit, false, false, false);
  }

  /** Another statement with the same parameters and settings. */
  public SqlQuery withSql(String other) {
    return new SqlQuery(other, parameters, zone, now, outerLimit, setsClock, strictCasts, postgres);
  }

  public SqlQuery withStrictCasts() {
    return new SqlQuery(sql, parameters, zone, now, outerLimit, setsClock, true, postgres);
  }

  public SqlQuery withPostgres(boolean meant) {
    return new SqlQuery(sql, parameters, zone, now, outerLimit, setsClock, strictCasts, meant);
  }

  public static SqlQuery fromJson(String json) {
    return Mappers.JSON.readValue(json, SqlQuery.class);
  }

  public String toJson() {
    return Mappers.JSON.writeValueAsString(this);
  }
}
