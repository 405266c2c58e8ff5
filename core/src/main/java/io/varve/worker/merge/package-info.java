/** Chooses background merges and carries them out. */
package io.varve.worker.merge;
