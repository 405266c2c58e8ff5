package io.varve.writer.source;

import io.varve.input.RecordValues;
import io.varve.writer.source.RecordSource.SourceRecord;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.RandomAccess;
import org.jspecify.annotations.Nullable;

/**
 * Records in groups of a few arrays each, so that a short JSON record is no object. {@link #get}
 * makes one, which is too slow to do for each.
 */
public final class PackedRecords extends AbstractList<SourceRecord> implements RandomAccess {
  private static final int GROUP = RecordValues.MAX_COUNT;

  private static final class Group {
    final int[] partitions = new int[GROUP];
    final long[] offsets = new long[GROUP];
    final int[] epochs = new int[GROUP];
    final long[] epochStarts = new long[GROUP];
    final long[] timestamps = new long[GROUP];

    /** Those that are long, or have a schema or a problem. Their packed values are empty. */
    final @Nullable SourceRecord[] whole = new SourceRecord[GROUP];

    RecordValues values;

    Group(RecordValues values) {
      this.values = values;
    }

    SourceRecord get(int at) {
      SourceRecord kept = whole[at];
      return kept != null
          ? kept
          : new SourceRecord(
              partitions[at],
              offsets[at],
              epochs[at],
              epochStarts[at],
              timestamps[at],
              values.get(at),
              values.length(at),
              null,
              null);
    }
  }

  /** Collects records for one {@link #build}. */
  public static final class Builder {
    private final List<Group> groups = new ArrayList<>();
    private final RecordValues open = new RecordValues();
    private int size;

    /** Adds a record whose value has at most {@link RecordValues#MAX_BYTES}, and is copied. */
    public void add(
        int partition,
        long offset,
        int epoch,
        long epochStart,
        long timestamp,
        byte[] source,
        int from,
        int length) {
      int at = size++ % GROUP;
      if (at == 0) {
        closeGroup();
        groups.add(new Group(open));
      }
      Group group = groups.getLast();
      group.partitions[at] = partition;
      group.offsets[at] = offset;
      group.epochs[at] = epoch;
      group.epochStarts[at] = epochStart;
      group.timestamps[at] = timestamp;
      open.add(source, from, length);
    }

    public void add(SourceRecord record) {
      boolean packs =
          record.size() <= RecordValues.MAX_BYTES
              && record.size() == record.value().length
              && record.schema() == null
              && record.problem() == null;
      add(
          record.partition(),
          record.offset(),
          record.epoch(),
          record.epochStart(),
          record.timestamp(),
          record.value(),
          0,
          packs ? record.size() : 0);
      groups.getLast().whole[(size - 1) % GROUP] = packs ? null : record;
    }

    private void closeGroup() {
      if (open.count() > 0) {
        groups.getLast().values = open.drain();
      }
    }

    public int size() {
      return size;
    }

    public SourceRecord get(int index) {
      return groups.get(index / GROUP).get(index % GROUP);
    }

    public PackedRecords build() {
      closeGroup();
      return new PackedRecords(groups.toArray(Group[]::new), 0, size);
    }
  }

  private final Group[] groups;
  private final int first;
  private final int size;

  private PackedRecords(Group[] groups, int first, int size) {
    this.groups = groups;
    this.first = first;
    this.size = size;
  }

  /** The list itself, if it is packed already. */
  public static PackedRecords of(List<SourceRecord> records) {
    if (records instanceof PackedRecords packed) {
      return packed;
    }
    Builder builder = new Builder();
    records.forEach(builder::add);
    return builder.build();
  }

  @Override
  public int size() {
    return size;
  }

  @Override
  public SourceRecord get(int index) {
    return groupOf(Objects.checkIndex(index, size)).get(placeOf(index));
  }

  @Override
  public PackedRecords subList(int from, int to) {
    Objects.checkFromToIndex(from, to, size);
    return new PackedRecords(groups, first + from, to - from);
  }

  public int partition(int index) {
    return groupOf(index).partitions[placeOf(index)];
  }

  public long timestamp(int index) {
    return groupOf(index).timestamps[placeOf(index)];
  }

  /** The values among which a record's lies. It is empty there if the record is kept whole. */
  public RecordValues valuesAround(int index) {
    return groupOf(index).values;
  }

  /** Which of {@link #valuesAround} is the record's. */
  public int placeOf(int index) {
    return (first + index) & (GROUP - 1);
  }

  private Group groupOf(int index) {
    return groups[(first + index) / GROUP];
  }
}
