package io.varve.cluster.api;

import io.varve.base.Mappers;
import io.varve.base.Since;
import io.varve.query.sql.parse.SqlQuery;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * What a router stores for a job's worker: the query's JSON, with one more field for each flag that
 * is set.
 *
 * @param acceptsLoss whether it may read where retention has dropped rows
 * @param usesTombstones true from version 6 on: a final job leaves some, and any notes what it
 *     restates
 */
public record JobRequest(
    SqlQuery query,
    boolean acceptsLoss,
    @Since(6) boolean usesTombstones,
    @Since(6) @Nullable JobNames names) {
  private static final String NAMES = "names";
  private static final String ACCEPTS_LOSS = "acceptsLoss";
  private static final String USES_TOMBSTONES = "usesTombstones";

  public JobRequest(SqlQuery query, boolean acceptsLoss) {
    this(query, acceptsLoss, false);
  }

  public JobRequest(SqlQuery query, boolean acceptsLoss, boolean usesTombstones) {
    this(query, acceptsLoss, usesTombstones, null);
  }

  public static JobRequest fromJson(String json) {
    ObjectNode fields = Mappers.JSON.readValue(json, ObjectNode.class);
    boolean loss = fields.remove(ACCEPTS_LOSS) != null;
    boolean tombstones = fields.remove(USES_TOMBSTONES) != null;
    JsonNode names = fields.remove(NAMES);
    SqlQuery query =
        loss || tombstones || names != null
            ? Mappers.JSON.treeToValue(fields, SqlQuery.class)
            : SqlQuery.fromJson(json);
    return new JobRequest(
        query,
        loss,
        tombstones,
        names == null ? null : Mappers.JSON.treeToValue(names, JobNames.class));
  }

  public String toJson() {
    if (!acceptsLoss && !usesTombstones && names == null) {
      return query.toJson();
    }
    ObjectNode fields = Mappers.JSON.valueToTree(query);
    if (acceptsLoss) {
      fields.put(ACCEPTS_LOSS, true);
    }
    if (usesTombstones) {
      fields.put(USES_TOMBSTONES, true);
    }
    if (names != null) {
      fields.set(NAMES, Mappers.JSON.valueToTree(names));
    }
    return fields.toString();
  }
}
