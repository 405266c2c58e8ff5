package io.varve.timeline;

import java.util.Map;

/**
 * How far a table's sources are committed.
 *
 * @param streams for each stream and partition, the next offset
 * @param producers for each producer, the next batch number
 */
public record Positions(Map<String, Map<Integer, Long>> streams, Map<String, Long> producers) {}
