package io.varve.worker.merge;

import java.time.Duration;
import java.util.Iterator;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Roughly how long ago this worker heard of each commit. The older one is, the rougher. */
final class CommitAges {
  /** An age is too low by at most this share of it. */
  private static final int ERROR_SHARE = 8;

  private static final int THINNED_FROM = 512;

  /** Each commit was heard of by the time of the first of these that is no lower. */
  private final NavigableMap<Long, Long> heardAtNanos = new TreeMap<>();

  void note(long commit, long nowNanos) {
    heardAtNanos.putIfAbsent(commit, nowNanos);
    if (heardAtNanos.size() >= THINNED_FROM) {
      thin(nowNanos);
    }
  }

  Duration of(long commit, long nowNanos) {
    Map.Entry<Long, Long> heard = heardAtNanos.ceilingEntry(commit);
    return Duration.ofNanos(heard == null ? 0 : nowNanos - heard.getValue());
  }

  private void thin(long nowNanos) {
    long keptAge = -1;
    for (Iterator<Long> times = heardAtNanos.reversed().values().iterator(); times.hasNext(); ) {
      long age = nowNanos - times.next();
      if (age > keptAge + keptAge / ERROR_SHARE) {
        keptAge = age;
      } else {
        times.remove();
      }
    }
  }
}
