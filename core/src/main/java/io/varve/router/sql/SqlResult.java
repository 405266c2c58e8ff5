package io.varve.router.sql;

import io.varve.schema.Column;
import io.varve.segment.RowBatch;
import java.util.List;

/** A whole answer, and what is known of the snapshot that it came from. */
record SqlResult(
    List<Column> columns, RowBatch rows, long commit, boolean stale, boolean partial) {}
