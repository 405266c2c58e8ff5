/**
 * Rows in columns: batches on the heap, and the immutable segment files that hold them for good.
 */
package io.varve.segment;
