package io.varve.cluster.api;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.varve.base.ErrorCode;
import io.varve.base.Since;
import io.varve.base.Tenant;
import io.varve.base.VarveException;
import io.varve.query.sql.parse.SqlQuery;
import org.jspecify.annotations.Nullable;

/**
 * What a router stores for the workers of an export.
 *
 * @param id drawn at random, and part of each file's name
 * @param tenant whose filters apply, if anyone's
 * @param guarded whether it fails if it could miss rows that retention has dropped
 */
public record ExportRequest(
    String id,
    String uri,
    SqlQuery query,
    @Nullable Tenant tenant,
    @Since(6) @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable JobNames names,
    @Since(7) @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean guarded) {

  public ExportRequest(String id, String uri, SqlQuery query, @Nullable Tenant tenant) {
    this(id, uri, query, tenant, null, false);
  }

  public ExportRequest with(@Nullable JobNames meant) {
    return new ExportRequest(id, uri, query, tenant, meant, guarded);
  }

  public ExportRequest guardedIf(boolean wanted) {
    return new ExportRequest(id, uri, query, tenant, names, wanted);
  }

  public VarveException folderInUse(String file) {
    return new VarveException(
        ErrorCode.CONFLICT,
        "An export needs a folder of its own, and %s holds %s"
            .formatted(uri, tenant == null && !file.isEmpty() ? file : "a file"));
  }
}
