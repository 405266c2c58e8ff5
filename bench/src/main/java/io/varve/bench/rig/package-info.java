/** Real processes for benchmarks and tests: a Kafka broker, a local cluster, and a client of it. */
package io.varve.bench.rig;
