/** Reads Kafka through its official client, for the writer's tasks. */
package io.varve.writer.kafka;
