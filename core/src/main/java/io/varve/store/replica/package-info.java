/** Follows the timeline and the writers, and publishes images of this store's share. */
package io.varve.store.replica;
