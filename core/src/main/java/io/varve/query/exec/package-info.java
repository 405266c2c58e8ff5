/** Runs a query stage over segments and row batches, on one node or divided among many. */
package io.varve.query.exec;
