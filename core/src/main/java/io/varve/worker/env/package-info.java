/** A worker's threads, memory, disk and peers, for which a simulation can stand in. */
package io.varve.worker.env;
