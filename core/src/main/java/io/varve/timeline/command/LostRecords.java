package io.varve.timeline.command;

import io.varve.base.Since;

/**
 * Committed records that an unclean election took from a partition, and that another may bring
 * back. Kafka never gives another record the same offset and epoch.
 *
 * @param epoch that of the last of them. Whatever replaced them has a later one.
 * @param epochStart from where on they all had that epoch
 */
@Since(7)
public record LostRecords(long from, long to, int epoch, long epochStart) {
  public boolean include(long offset, int itsEpoch) {
    return Math.max(from, epochStart) <= offset && offset < to && itsEpoch == epoch;
  }

  /** The epochs of the earlier ones are not known. */
  public boolean mayInclude(long offset, int itsEpoch) {
    return from <= offset && offset < Math.min(epochStart, to) && itsEpoch <= epoch;
  }
}
