/** Drives a running system with events, queries and replaces, and records it all in a ledger. */
package io.varve.bench.load;
