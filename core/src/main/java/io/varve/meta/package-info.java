/**
 * The metadata role: the catalog on a replicated log, with leases, the change feed, backups and the
 * deletion of dead files.
 */
package io.varve.meta;
