/** Expressions evaluated a batch at a time over primitive vectors, with no allocation for a row. */
package io.varve.query.exec.kernel;
