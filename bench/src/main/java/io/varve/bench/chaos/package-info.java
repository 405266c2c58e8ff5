/** Runs the bench's load through a seeded schedule of faults, and checks each promise by name. */
package io.varve.bench.chaos;
