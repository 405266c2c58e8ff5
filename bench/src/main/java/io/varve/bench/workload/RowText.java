package io.varve.bench.workload;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntToLongFunction;
import java.util.function.IntUnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Spells events as lines of JSON or CSV, with no allocation for a row. It is thread-safe. */
public final class RowText {
  private static final int MAX_ROW_BYTES = 1024;
  private static final byte[] PAIRS =
      IntStream.range(100, 200)
          .mapToObj(n -> Integer.toString(n).substring(1))
          .collect(Collectors.joining())
          .getBytes(UTF_8);

  /** A growing run of bytes, for one thread at a time. */
  public static final class Buffer {
    private byte[] bytes = new byte[2 * MAX_ROW_BYTES];
    private int size;

    public int size() {
      return size;
    }

    /** Returns what was written, and empties the buffer. */
    public byte[] take() {
      byte[] taken = Arrays.copyOf(bytes, size);
      size = 0;
      return taken;
    }

    private void makeRoomForRow() {
      if (size + MAX_ROW_BYTES > bytes.length) {
        bytes = Arrays.copyOf(bytes, 2 * bytes.length);
      }
    }

    private void put(byte[] text) {
      System.arraycopy(text, 0, bytes, size, text.length);
      size += text.length;
    }

    private void put(long positive) {
      int digits = 1;
      for (long limit = 10; limit <= positive; limit *= 10) {
        digits++;
      }
      long rest = positive;
      int at = size + digits;
      for (; rest >= 10; rest /= 100) {
        int pair = 2 * (int) (rest % 100);
        bytes[--at] = PAIRS[pair + 1];
        bytes[--at] = PAIRS[pair];
      }
      if (at > size) {
        bytes[size] = (byte) ('0' + rest);
      }
      size += digits;
    }
  }

  private interface Field {
    void write(int index, Buffer out);
  }

  private final boolean json;
  private final List<String> names = new ArrayList<>();
  private final List<Field> fields = new ArrayList<>();
  private final byte[] end;

  private RowText(Events events, boolean json) {
    this(events, json, events::time, events::id, events::measure, "");
  }

  private RowText(
      Events events,
      boolean json,
      IntToLongFunction time,
      IntToLongFunction id,
      IntToLongFunction measure,
      String keyPrefix) {
    this.json = json;
    Workload workload = events.workload();
    addNumber(workload.columns().time(), time);
    addNumber(workload.columns().id(), id);
    for (Dimension dimension : workload.dimensions()) {
      addDimension(
          dimension, dimension.equals(workload.key()) ? keyPrefix : "", events.codes(dimension));
    }
    addNumber(workload.columns().source(), events::source);
    addNumber(workload.measure().name(), measure);
    addNumber(workload.columns().generation(), _ -> 0);
    end = (json ? "}\n" : "\n").getBytes(UTF_8);
  }

  /**
   * CSV of filler: events that change no dashboard, since their keys have a minus sign and their
   * ids and measures are 0. Their times are in the five seconds before {@code now}.
   */
  public static RowText filler(Events events, long now) {
    return new RowText(events, false, index -> now - index % 5_000, _ -> 0, _ -> 0, "-");
  }

  public static RowText json(Events events) {
    return new RowText(events, true);
  }

  public static RowText csv(Events events) {
    return new RowText(events, false);
  }

  public void write(int index, Buffer out) {
    out.makeRoomForRow();
    for (int i = 0; i < fields.size(); i++) {
      fields.get(i).write(index, out);
    }
    out.put(end);
  }

  /** A whole file of the events from {@code first} up to {@code limit}; CSV gets its header. */
  public byte[] batch(int first, int limit) {
    return batch(IntStream.range(first, limit));
  }

  /** The same, of the events with these indexes. */
  public byte[] batch(IntStream indexes) {
    Buffer out = new Buffer();
    if (!json) {
      out.put((String.join(",", names) + "\n").getBytes(UTF_8));
    }
    indexes.forEach(index -> write(index, out));
    return out.take();
  }

  private void addNumber(String name, IntToLongFunction value) {
    byte[] lead = lead(name).getBytes(UTF_8);
    fields.add((index, out) -> {
      out.put(lead);
      out.put(value.applyAsLong(index));
    });
  }

  private void addDimension(Dimension dimension, String prefix, IntUnaryOperator codes) {
    String lead = lead(dimension.name()) + prefix;
    byte[][] texts =
        IntStream.range(0, dimension.size())
            .mapToObj(code -> (lead + spell(dimension, code)).getBytes(UTF_8))
            .toArray(byte[][]::new);
    fields.add((index, out) -> out.put(texts[codes.applyAsInt(index)]));
  }

  private String spell(Dimension dimension, int code) {
    String text = dimension.text(code);
    if (text == null) {
      return json ? "null" : "";
    }
    return json && dimension.isString() ? '"' + text + '"' : text;
  }

  /** Registers the next column, and returns what comes before its value. */
  private String lead(String name) {
    boolean first = names.isEmpty();
    names.add(name);
    return json ? (first ? "{\"" : ",\"") + name + "\":" : first ? "" : ",";
  }
}
