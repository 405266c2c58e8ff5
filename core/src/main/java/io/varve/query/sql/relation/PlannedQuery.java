package io.varve.query.sql.relation;

import io.varve.query.plan.Params;
import io.varve.query.plan.Select;
import io.varve.schema.Column;
import java.util.List;

/**
 * A query ready to run. The first stage reads the source, and each later one its predecessor's
 * outputs. Queries that differ only in their literals share the very same {@link Select} objects.
 *
 * @param input the columns of the source
 * @param params the constants of all the stages
 * @param columns the names and types of the last stage's outputs
 * @param explain whether the user asked how the query runs, and not for its rows
 */
public record PlannedQuery(
    Source source,
    List<Column> input,
    List<Select> stages,
    Params params,
    List<Column> columns,
    boolean explain) {}
