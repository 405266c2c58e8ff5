/** What a benchmark sends and asks: every event is a pure function of a seed and its index. */
package io.varve.bench.workload;
