package io.varve.worker.env;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;

/** A worker's counters. They exist from its start, so that a rate includes the first merge. */
public record WorkerMetrics(
    Counter rowsWritten,
    Counter bytesWritten,
    Counter bytesOfAppends,
    Counter bytesOfRuns,
    Counter mergesCommitted,
    Counter mergesRefused,
    Counter mergeCpu,
    Counter rollupsBuilt,
    Counter rollupCpu,
    Counter rowsSealed,
    Counter rowsRepeated,
    Counter sealCpu) {
  public static WorkerMetrics in(MeterRegistry registry) {
    return new WorkerMetrics(
        registry.counter("varve.worker.rows.written"),
        registry.counter("varve.worker.bytes.written"),
        registry.counter("varve.worker.merge.bytes", "of", "appends"),
        registry.counter("varve.worker.merge.bytes", "of", "runs"),
        registry.counter("varve.worker.merges", "result", "committed"),
        registry.counter("varve.worker.merges", "result", "refused"),
        registry.counter("varve.worker.merge.cpu.seconds"),
        registry.counter("varve.worker.rollups.built"),
        registry.counter("varve.worker.rollup.cpu.seconds"),
        registry.counter("varve.worker.rows.sealed"),
        registry.counter("varve.worker.rows.repeated"),
        registry.counter("varve.worker.seal.cpu.seconds"));
  }
}
