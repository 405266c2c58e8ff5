/** Decides which requests run, when, and on which thread. */
package io.varve.store.admission;
