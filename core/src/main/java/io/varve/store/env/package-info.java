/** The threads, storage and bounds that a store is given. */
package io.varve.store.env;
