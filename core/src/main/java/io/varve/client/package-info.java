/** Querying, loading, exporting and backfilling, through the public HTTP API alone. */
package io.varve.client;
