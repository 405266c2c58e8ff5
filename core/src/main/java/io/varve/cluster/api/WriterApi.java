package io.varve.cluster.api;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.netty.buffer.ByteBuf;
import io.varve.base.Since;
import io.varve.base.VarveException;
import io.varve.cluster.metadata.MetaApi;
import io.varve.http.HttpRequest;
import io.varve.input.InputFormat;
import io.varve.input.RowKind;
import io.varve.rpc.Codec;
import io.varve.rpc.Empty;
import io.varve.rpc.Method;
import io.varve.rpc.Wire;
import io.varve.timeline.CutDoubts;
import io.varve.timeline.KeptOffsets;
import io.varve.timeline.Receipt;
import io.varve.timeline.StreamSpec;
import io.varve.timeline.command.Command;
import io.varve.timeline.command.LogPosition;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/** What routers ask of writers. */
public final class WriterApi {
  public static final String APPEND_PATH = "/v1/tables/{table}/append?producer&seq&rows";

  /** Longer than a worker's lease and a full inbox's seals take together. */
  public static final Duration SEAL_WAIT = Duration.ofSeconds(30);

  /** Answers once the batch is committed. */
  public static final Method<Append, Appended> APPEND =
      Method.bulk(
          "writer.append",
          Codec.of(Append::write, Append::read)
              .changedIn(5, Codec.of(Append::writeWithId, Append::readWithId)),
          Codec.of(Appended.class));

  /** Reads the next few of a stream's rejected records again. {@code CONFLICT} if a merge won. */
  public static final Method<Replay, Replayed> REPLAY =
      new Method<>("writer.replay", Codec.of(Replay.class), Codec.of(Replayed.class));

  /** Shows that the writer is there. */
  public static final Method<Empty, Empty> PING =
      new Method<>("writer.ping", Empty.CODEC, Empty.CODEC);

  /** Fails unless the writer can read a stream's topic. */
  public static final Method<MetaApi.StreamName, Empty> PROBE =
      new Method<>("writer.probe", Codec.of(MetaApi.StreamName.class), Empty.CODEC);

  /** Asks Kafka where a stream's topic ends, whatever state the stream is in. */
  public static final Method<MetaApi.StreamName, TopicEnds> ENDS =
      new Method<>("writer.ends", Codec.of(MetaApi.StreamName.class), Codec.of(TopicEnds.class));

  /** Asks Kafka, and quickly, where to cut a stream's topic for a backfill. */
  @Since(7)
  public static final Method<MetaApi.StreamName, TopicCut> CUT =
      new Method<>("writer.cut", Codec.of(MetaApi.StreamName.class), Codec.of(TopicCut.class));

  /** Reads a few of a topic's latest records, as lines. The settings' secrets are sealed. */
  @Since(6)
  public static final Method<StreamSpec, TopicSample> SAMPLE =
      new Method<>("writer.sample", Codec.of(StreamSpec.class), Codec.of(TopicSample.class));

  @Since(6)
  public record TopicSample(String lines) {}

  /** Tells how far a task has read. {@code NOT_FOUND} for a task that does not run there. */
  public static final Method<Long, TaskProgress> PROGRESS =
      new Method<>(
          "writer.progress",
          Codec.of((task, out) -> out.writeLong(task), ByteBuf::readLong),
          Codec.of(TaskProgress::write, TaskProgress::read));

  /** A router of 0.5.0 may ask as it starts. The timeline tells it all, so no table is named. */
  @Since(5)
  public static final Method<Empty, Lags> LAGS =
      new Method<>("writer.lags", Empty.CODEC, Codec.of(Lags.class));

  @Since(5)
  public record Lags(List<String> tables) {}

  /** Gives the latest sighting of each of the writer's tasks that has one, without waiting. */
  @Since(6)
  public static final Method<Empty, Sightings> SIGHTINGS =
      new Method<>("writer.sightings", Empty.CODEC, Codec.of(Sightings.class));

  @Since(6)
  public record Sightings(List<TaskSighting> tasks) {}

  /**
   * Where a task saw its partitions end. All that Kafka had acknowledged in them {@code ageNanos}
   * before this was made, by the writer's clock, lies below these offsets.
   *
   * @param partitions how many the topic had by then, at most
   * @param ends high watermarks. They lack the partitions that the task cannot read.
   */
  @Since(6)
  public record TaskSighting(
      long tableId,
      String stream,
      long task,
      String topicId,
      int partitions,
      Map<Integer, Long> ends,
      long ageNanos) {}

  /**
   * One pushed batch.
   *
   * @param producer null for a batch that is always new
   * @param sending as in {@code Command.Batch}
   * @param body as the client sent it, perhaps gzipped
   * @param tableId which table of that name it is for, or 0 for the one that its writer finds
   * @param rows what the request says of them
   */
  public record Append(
      String table,
      @Nullable String producer,
      long seq,
      long sending,
      InputFormat format,
      byte[] body,
      long tableId,
      @Nullable RowKind rows) {

    private static final Set<String> ENCODINGS = Set.of("gzip", "x-gzip", "identity");

    public Append(
        String table,
        @Nullable String producer,
        long seq,
        long sending,
        InputFormat format,
        byte[] body) {
      this(table, producer, seq, sending, format, body, 0, null);
    }

    public Append meantFor(long id) {
      return new Append(table, producer, seq, sending, format, body, id, rows);
    }

    private Append saying(@Nullable RowKind kind) {
      return new Append(table, producer, seq, sending, format, body, tableId, kind);
    }

    public static Append of(HttpRequest request, int finalizedProtocol) {

      String producer = request.query("producer");
      Long seq = request.queryNumber("seq");
      if ((producer == null) != (seq == null)) {
        throw VarveException.badInput("Give both 'producer' and 'seq', or neither");
      }
      if (producer != null && producer.isEmpty()) {
        throw VarveException.badInput("'producer' must not be empty");
      }
      if (Command.Once.isProducer(producer)) {
        throw VarveException.badInput("That kind of 'producer' is kept for INSERT: use another");
      }
      String encoding = request.header("Content-Encoding");
      if (encoding != null && ENCODINGS.stream().noneMatch(encoding::equalsIgnoreCase)) {
        throw VarveException.badInput("Content-Encoding may only be gzip, not " + encoding);
      }
      InputFormat format = InputFormat.ofContentType(request.header("Content-Type"));
      return new Append(
          request.path("table"),
          producer,
          seq == null ? 0 : seq,
          ThreadLocalRandom.current().nextLong(),
          format,
          request.body(),
          0,
          RowKind.toPassOn(request.query("rows"), finalizedProtocol));
    }

    void write(ByteBuf out) {
      Wire.writeString(out, table);
      Wire.writeString(out, producer == null ? "" : producer);
      out.writeLong(seq).writeLong(sending);
      Wire.writeString(out, format.name());
      Wire.writeBytes(out, body);
    }

    void writeWithId(ByteBuf out) {
      write(out);
      out.writeLong(tableId);
      RowKind.write(rows, out);
    }

    static Append readWithId(ByteBuf in) {
      return read(in).meantFor(in.readLong()).saying(RowKind.read(in));
    }

    static Append read(ByteBuf in) {
      String table = Wire.readString(in);
      String producer = Wire.readString(in);
      return new Append(
          table,
          producer.isEmpty() ? null : producer,
          in.readLong(),
          in.readLong(),
          InputFormat.valueOf(Wire.readString(in)),
          Wire.readBytes(in));
    }
  }

  /**
   * Asks for the records that were rejected after a commit.
   *
   * @param ignoresReplaces also for those that a replace may have added since
   * @param ignoresMoves whether all are read with the stream's present format and registry
   */
  public record Replay(
      String table, String stream, long after, boolean ignoresReplaces, boolean ignoresMoves) {}

  /**
   * One step of a replay.
   *
   * @param rejected the records that were rejected once more
   * @param through where to go on
   * @param damage why the step passed over a file, or null
   */
  public record Replayed(
      long rows, long rejected, long through, long commit, @Nullable String damage) {}

  /**
   * The high watermark of each partition that holds records.
   *
   * @param openFrom where their first open transactions begin. It is null from release 0.4.0, whose
   *     offsets end there.
   * @param leaders each leader's epoch, and where the earlier epochs end in its log. It is null
   *     from release 0.6.0.
   */
  public record TopicEnds(
      String topicId,
      Map<Integer, Long> offsets,
      @Nullable Map<Integer, Long> openFrom,
      @Nullable Map<Integer, LogPosition> leaders) {
    /** Whether a partition has a later leader than that of some epoch. */
    public boolean hasLeaderAfter(int partition, int epoch) {
      LogPosition leader = leaders == null ? null : leaders.get(partition);
      return leader != null && epoch != LogPosition.NO_EPOCH && epoch < leader.epoch();
    }

    /** Whether a position lies past records that the leader does not have. */
    public boolean partsFrom(int partition, LogPosition position) {
      LogPosition leader = leaders == null ? null : leaders.get(partition);
      return leader != null
          && hasLeaderAfter(partition, position.epoch())
          && position.offset() > leader.offset();
    }

    public boolean hadOpenTransactionBy(int partition, long offset) {
      return openFrom != null && openFrom.getOrDefault(partition, Long.MAX_VALUE) <= offset;
    }
  }

  /**
   * For each partition that holds records, an offset from which none is committed in Kafka.
   *
   * @param ageMillis how long ago that was so, at least
   */
  @Since(7)
  public record TopicCut(
      String topicId,
      Map<Integer, Long> offsets,
      KeptOffsets kept,
      CutDoubts doubts,
      long ageMillis) {}

  /** The acknowledgement, exactly as the client gets it. */
  public record Appended(
      long rows,
      long commit,
      boolean duplicate,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long filtered,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long repeated) {
    public Appended(long rows, long commit, boolean duplicate, @Nullable Long filtered) {
      this(rows, commit, duplicate, filtered, null);
    }

    public Appended(long rows, long commit, boolean duplicate) {
      this(rows, commit, duplicate, null);
    }

    public Appended sealed(Receipt receipt) {
      return new Appended(rows, receipt.commit(), duplicate, filtered, receipt.repeated());
    }
  }

  /** By partition: the offset below which rows are visible, and the end of the log. */
  public record TaskProgress(Map<Integer, Long> read, Map<Integer, Long> ends) {
    public long lag() {
      return ends.entrySet().stream()
          .mapToLong(end -> Math.max(0, end.getValue() - read.getOrDefault(end.getKey(), 0L)))
          .sum();
    }

    void write(ByteBuf out) {
      writeOffsets(read, out);
      writeOffsets(ends, out);
    }

    static TaskProgress read(ByteBuf in) {
      return new TaskProgress(readOffsets(in), readOffsets(in));
    }

    private static void writeOffsets(Map<Integer, Long> offsets, ByteBuf out) {
      Wire.writeVarInt(out, offsets.size());
      offsets.forEach((partition, offset) -> out.writeInt(partition).writeLong(offset));
    }

    private static Map<Integer, Long> readOffsets(ByteBuf in) {
      Map<Integer, Long> offsets = new TreeMap<>();
      for (int left = Wire.readCount(in); left > 0; left--) {
        offsets.put(in.readInt(), in.readLong());
      }
      return offsets;
    }
  }

  private WriterApi() {}
}
