/** Compactions, SQL jobs, and the parts of replaces from outside. */
package io.varve.worker.job;
