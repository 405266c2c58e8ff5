/** A router's endpoints for getting rows in: appends, and the management of streams. */
package io.varve.router.ingest;
