package io.varve.router.scatter;

import io.varve.query.plan.Params;
import io.varve.query.plan.Select;

/** A stage over a table. What is derived from a select is cached by its identity, so reuse it. */
public record TableScan(String table, Select select, Params params) {}
