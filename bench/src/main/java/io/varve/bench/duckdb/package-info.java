/** The bar to beat: a workload's queries on DuckDB, in process, over frozen and sorted data. */
package io.varve.bench.duckdb;
