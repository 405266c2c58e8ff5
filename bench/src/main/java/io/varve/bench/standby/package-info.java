/** Fails a loaded cluster over to its standby, again and again, and checks the totals. */
package io.varve.bench.standby;
