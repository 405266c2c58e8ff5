/** Walks Calcite's syntax tree, with one binder for each kind of clause. */
package io.varve.query.sql.bind;
