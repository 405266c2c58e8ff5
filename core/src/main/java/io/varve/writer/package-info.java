/** The writer role: turns Kafka partitions and pushed batches into live rows and segments. */
package io.varve.writer;
