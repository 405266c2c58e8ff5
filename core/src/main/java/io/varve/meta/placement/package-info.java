/** Decides which stores follow which shards, and moves shards between them. */
package io.varve.meta.placement;
