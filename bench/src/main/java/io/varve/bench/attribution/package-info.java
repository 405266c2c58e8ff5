/** Last-click attribution, a join of two large tables, beside DuckDB. */
package io.varve.bench.attribution;
