package io.varve.bench.report;

import java.util.Map;

/**
 * The timed queries that waited for object storage, apart from the others.
 *
 * @param cached by kind, the queries that did not. Those that failed count here.
 * @param fetched by kind, those that did
 * @param requests that all stores made for queries, a second
 * @param megabytes that those brought, a second
 */
public record Fetching(
    Map<String, Latency> cached, Map<String, Latency> fetched, long requests, long megabytes) {}
