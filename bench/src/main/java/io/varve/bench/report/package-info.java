/** Turns the record of a run into figures, as JSON and as text. */
package io.varve.bench.report;
