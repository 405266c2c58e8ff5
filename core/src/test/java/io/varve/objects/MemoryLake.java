package io.varve.objects;

import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.base.Version;
import io.varve.input.ByteSource;
import io.varve.input.Partitions;
import io.varve.input.Provenance;
import io.varve.input.RowFile;
import io.varve.input.TimeWindow;
import io.varve.schema.TableSchema;
import io.varve.segment.column.RowBatch;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;

/** A lake on the heap, for one thread. Each URI is a folder of its own. */
public final class MemoryLake implements Lake {
  private final Map<String, Folder> folders = new HashMap<>();

  /** Hears of each read, draft and publication before it happens, and may throw. */
  public Consumer<String> before = _ -> {};

  public Consumer<String> afterDelete = _ -> {};

  private long writes;

  @Override
  public Folder open(String uri) {
    return folders.computeIfAbsent(uri, Folder::new);
  }

  /** It also lets a test write and look. */
  public final class Folder implements LakeFolder {
    private final String uri;
    private final Map<String, Version> versions = new TreeMap<>();
    private final Map<String, byte[]> contents = new HashMap<>();
    private final Map<Draft, byte[]> drafts = new LinkedHashMap<>();

    private Folder(String uri) {
      this.uri = uri;
    }

    public void put(String name, byte[] bytes) {
      versions.put(name, new Version(name, bytes.length, Long.toString(++writes)));
      contents.put(name, bytes);
    }

    public byte[] get(String name) {
      return Objects.requireNonNull(contents.get(name));
    }

    /** The rows of all its Parquet files, as a reader that knows of no manifest finds them. */
    public List<RowBatch> parquet(TableSchema schema) {
      List<RowBatch> rows = new ArrayList<>();
      for (String name : versions.keySet()) {
        if (name.endsWith(".parquet")) {
          Bytes file = new Bytes(name, get(name));
          RowFile.slice(
              new RowFile.Part(file, Partitions.NONE),
              schema,
              Provenance.UNSAID,
              TimeWindow.ANY,
              file,
              (slice, _) -> rows.add(slice.get().batch()));
        }
      }
      return rows;
    }

    @Override
    public String uri() {
      return uri;
    }

    @Override
    public List<Version> list(int most) {
      return versions.values().stream().limit(most).toList();
    }

    @Override
    public byte[] read(Version file, long offset, int length) {
      before.accept("read " + file.name());
      if (!file.equals(versions.get(file.name()))) {
        throw changed(file);
      }
      return Arrays.copyOfRange(get(file.name()), (int) offset, (int) offset + length);
    }

    @Override
    public Draft draft(String name, byte[] bytes) {
      before.accept("draft " + name);
      Draft draft = new Draft(name, Long.toString(++writes), "");
      drafts.put(draft, bytes);
      return draft;
    }

    @Override
    public List<Draft> drafts() {
      return List.copyOf(drafts.keySet());
    }

    @Override
    public void publish(Draft draft) {
      before.accept("publish " + draft.name());
      byte[] bytes = drafts.remove(draft);
      if (bytes == null) {
        throw new VarveException(ErrorCode.UNAVAILABLE, "The draft is gone");
      }
      put(draft.name(), bytes);
    }

    @Override
    public void discard(Draft draft) {
      drafts.remove(draft);
    }

    @Override
    public void delete(String name) {
      versions.remove(name);
      afterDelete.accept(name);
    }
  }

  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  private record Bytes(String name, byte[] all) implements ByteSource, RowFile.Memory {
    @Override
    public long size() {
      return all.length;
    }

    @Override
    public byte[] read(long offset, int length) {
      return Arrays.copyOfRange(all, (int) offset, (int) offset + length);
    }

    @Override
    public int blockBytes() {
      return 1_000;
    }

    @Override
    public long limit() {
      return Long.MAX_VALUE;
    }

    @Override
    public VarveException refusal() {
      return VarveException.badInput("too large");
    }
  }
}
