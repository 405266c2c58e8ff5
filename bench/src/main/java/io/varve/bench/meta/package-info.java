/** Metadata replicas by themselves, as real processes: a rig to break them, and their benchmark. */
package io.varve.bench.meta;
