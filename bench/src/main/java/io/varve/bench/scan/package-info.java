/** Times the query engine alone against DuckDB, on wide scans and large groupings. */
package io.varve.bench.scan;
