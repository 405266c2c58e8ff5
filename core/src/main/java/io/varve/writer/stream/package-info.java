/** Reads a stream's partitions, commits their rows, and looks after the records that it rejects. */
package io.varve.writer.stream;
