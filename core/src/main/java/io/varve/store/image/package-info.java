/** The immutable picture of a table at one commit, which scans read. */
package io.varve.store.image;
