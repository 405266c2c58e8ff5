/**
 * Rollups, sort orders and indexes that a store chooses from its queries. They are derived from
 * immutable files, kept in memory, and may be lost at any time.
 */
package io.varve.store.layout;
