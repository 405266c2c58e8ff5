/** Joins of two large sides in a job, on all of a worker's threads and in bounded memory. */
package io.varve.worker.join;
