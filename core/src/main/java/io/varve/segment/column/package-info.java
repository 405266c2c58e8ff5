/** The interface by which columns are read, and batches and dictionaries on the heap. */
package io.varve.segment.column;
