package io.varve.bench.report;

import io.varve.bench.load.Span;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** What a benchmark notes for its report while it runs, beside the ledger. */
public final class Observations {
  /** A stretch at one query rate, and what the processes used in it. */
  public record Stretch(int rate, Span span, Map<String, Resources.Usage> usage, CacheUse cache) {}

  /** The sizes at one time. */
  public record Sizes(long time, long memoryMiB, Report.Storage storage) {}

  /** A node killed or paused at the start of {@code span}, which ends before the next fault. */
  public record Injected(String action, String node, Span span, long commitGapNanos) {}

  /** The timed part, then each step of the ladder. */
  public final List<Stretch> stretches = new ArrayList<>();

  public final List<Sizes> sizes = new ArrayList<>();
  public final List<Injected> faults = new ArrayList<>();
}
