/** Chooses the stored rollups that a store asks for, by what its queries cost without them. */
package io.varve.store.choice;
