/** Turns a request and an image into pieces of work, and reuses earlier results. */
package io.varve.store.scan;
