package io.varve.timeline;

/**
 * A stream whose rejected records wait to be replayed or discarded.
 *
 * @param fullness the share of their room that they take. The stream stalls at 1.
 */
public record KeptRejects(String table, String stream, boolean deleted, double fullness) {}
