/** Benchmarks, the demo and the fault tests: everything that drives a cluster from outside. */
package io.varve.bench;
