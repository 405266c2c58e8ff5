package io.varve.query.exec.read;

import io.varve.query.exec.kernel.Batch;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** Where a reader's batches go. */
public interface RowSink {
  /** Returns what takes so many rows of a batch that is filled according to {@code reading}. */
  IntConsumer feed(Reading reading, Batch batch);

  /** Whether more rows are of no use. */
  boolean full();

  /** If the first sort key is a long: the least value that a further row could use. */
  long lowestUseful();

  long highestUseful();

  /**
   * If the first sort key is a string: one that no further row may sort after, once that is known.
   */
  @Nullable String lastUsefulText();

  /** Whether it has so many groups that it should {@link #setGroupsAside}. */
  boolean crowded();

  /** No rows may be waiting in a batch. */
  void setGroupsAside();

  /**
   * Called before wide rows or long strings of so many bytes are read. It throws if there is no
   * room.
   */
  void expect(long bytes);

  /** Called after every few thousand rows of work, so that a limit can end it by throwing. */
  void checkLimits();
}
