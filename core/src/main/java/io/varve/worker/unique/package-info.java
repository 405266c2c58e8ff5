/** Finds a unique table's repeats, and seals its inbox. */
package io.varve.worker.unique;
