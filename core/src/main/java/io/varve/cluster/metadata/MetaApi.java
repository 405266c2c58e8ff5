package io.varve.cluster.metadata;

import io.netty.buffer.ByteBuf;
import io.varve.base.Since;
import io.varve.rpc.Codec;
import io.varve.rpc.Empty;
import io.varve.rpc.Method;
import io.varve.rpc.Wire;
import io.varve.timeline.Change;
import io.varve.timeline.FileRef;
import io.varve.timeline.HiddenRows;
import io.varve.timeline.NamedSnapshot;
import io.varve.timeline.Positions;
import io.varve.timeline.Receipt;
import io.varve.timeline.StreamProgress;
import io.varve.timeline.TakenFiles;
import io.varve.timeline.command.Command.CutReport;
import io.varve.timeline.command.Outcome;
import it.unimi.dsi.fastutil.longs.LongList;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;

/**
 * The calls that metadata replicas answer. Unless noted, only the leader does, and the others fail
 * with {@code NO_QUORUM}. Roles use them through {@link MetaClient}.
 */
public final class MetaApi {
  public static final int MAX_COMMAND_BYTES = 12 << 20;

  /** How long a client keeps trying one call. */
  public static final Duration RETRY_FOR = Duration.ofSeconds(8);

  /** How long a poll of the feed is held while nothing changes. */
  public static final Duration POLL_HOLD = Duration.ofMillis(500);

  /** Writers answer no queries, so they need not hear as often that nothing has changed. */
  private static final Duration OUTLINE_POLL_HOLD = Duration.ofSeconds(4);

  static final Codec<byte[]> BYTES =
      Codec.of((bytes, out) -> Wire.writeBytes(out, bytes), Wire::readBytes);
  private static final Codec<Long> LONG =
      Codec.of((value, out) -> out.writeLong(value), ByteBuf::readLong);
  private static final Codec<Boolean> BOOLEAN =
      Codec.of((value, out) -> out.writeBoolean(value), ByteBuf::readBoolean);

  /** Takes a command in {@code Mappers.BINARY}, which enters the log as it is. */
  public static final Method<byte[], Outcome> SUBMIT =
      new Method<>("meta.submit", BYTES, Codec.of(Outcome.class));

  public static final Method<byte[], Outcome> SUBMIT_LARGE =
      Method.bulk("meta.submitLarge", BYTES, Codec.of(Outcome.class));

  /** Writes the probe of that name to object storage, and gives the cluster's id. */
  public static final Method<UUID, UUID> ADMIT = Method.of("meta.admit", UUID.class, UUID.class);

  /** The cluster's id as the replica's folder has it. Any replica that has one answers. */
  public static final Method<Empty, UUID> CLUSTER =
      new Method<>("meta.cluster", Empty.CODEC, Codec.of(UUID.class));

  /** Renews a session's lease, and gives its length in milliseconds, or 0 if it has ended. */
  public static final Method<Heartbeat, Long> HEARTBEAT =
      new Method<>("meta.heartbeat", Codec.of(Heartbeat::write, Heartbeat::read), LONG);

  /**
   * Says that a session is alive. Any replica answers, with its lease in milliseconds, or with 0 if
   * it does not watch that session. Nodes send it before the upgrade is finalized too, since they
   * may hear of that late, and an older replica merely refuses it.
   */
  @Since(6)
  public static final Method<Long, Long> PULSE = new Method<>("meta.pulse", LONG, LONG);

  /** Is answered before the report is logged. */
  public static final Method<CutReport, Empty> REPORT =
      new Method<>("meta.report", Codec.of(MetaApi::writeReport, MetaApi::readReport), Empty.CODEC);

  public static final Method<Empty, Long> LATEST_COMMIT =
      new Method<>("meta.latestCommit", Empty.CODEC, LONG);

  /** It waits for no quorum, since a deposed leader's time is only earlier. */
  public static final Method<Empty, Long> RETENTION_TIME =
      new Method<>("meta.retentionTime", Empty.CODEC, LONG);

  public static final Method<String, Positions> POSITIONS =
      Method.of("meta.positions", String.class, Positions.class);

  public static final Method<Long, Positions> POSITIONS_AT =
      new Method<>("meta.positionsAt", LONG, Codec.of(Positions.class));

  public static final Method<StreamName, StreamProgress> PROGRESS =
      Method.of("meta.progress", StreamName.class, StreamProgress.class);

  /** It is held for up to {@link #POLL_HOLD} while the batch waits for its seal. */
  public static final Method<Receipt.Request, Receipt> RECEIPT =
      Method.of("meta.receipt", Receipt.Request.class, Receipt.class);

  public static final Method<Empty, NamedSnapshot.All> NAMED_SNAPSHOTS =
      new Method<>("meta.namedSnapshots", Empty.CODEC, Codec.of(NamedSnapshot.All.class));

  public static final Method<String, Change.History> HISTORY =
      Method.of("meta.history", String.class, Change.History.class);

  public static final Method<String, Long> RETAINED_FROM =
      Method.of("meta.retainedFrom", String.class, Long.class);

  @Since(6)
  public static final Method<TakenFiles.Search, TakenFiles.Found> TAKEN_FILES =
      Method.bulk(
          "meta.takenFiles", Codec.of(TakenFiles.Search.class), Codec.of(TakenFiles.Found.class));

  @Since(7)
  public static final Method<HiddenRows.After, HiddenRows> HIDDEN_ROWS =
      Method.bulk("meta.hiddenRows", Codec.of(HiddenRows.After.class), Codec.of(HiddenRows.class));

  /** The files that an undo would bring back. */
  public static final Method<TableCommit, Files> UNDO_FILES =
      Method.bulk("meta.undoFiles", Codec.of(TableCommit.class), Codec.of(Files.class));

  /** Offers a replace lock's input, or a named snapshot. */
  public static final Method<Long, Transfers.Ticket> INPUT =
      new Method<>("meta.input", LONG, Codec.of(Transfers.Ticket.class));

  /** Backs metadata up now, and returns the backup's commit. */
  public static final Method<Empty, Long> BACKUP = new Method<>("meta.backup", Empty.CODEC, LONG);

  /**
   * Finalizes the upgrade to the caller's protocol, or to a later one that some node knows. It
   * gives that protocol, or {@code CONFLICT}.
   */
  public static final Method<Integer, Integer> FINALIZE =
      Method.of("meta.finalize", Integer.class, Integer.class);

  /** Any replica answers. */
  public static final Method<Empty, MetaStatus.Replica> STATUS =
      new Method<>("meta.status", Empty.CODEC, Codec.of(MetaStatus.Replica.class));

  /** Any replica answers, and so does any node that follows the whole timeline. */
  public static final Method<Empty, Holding> HOLDING =
      new Method<>("meta.holding", Empty.CODEC, Codec.of(Holding.class));

  /** Offers the timeline as it is now. Answered as {@link #HOLDING} is. */
  public static final Method<Empty, Transfers.Ticket> CURRENT =
      new Method<>("meta.current", Empty.CODEC, Codec.of(Transfers.Ticket.class));

  /** Offers a timeline, or with true its outline, that may be old but that the feed continues. */
  public static final Method<Boolean, Transfers.Ticket> SNAPSHOT =
      new Method<>("meta.snapshot", BOOLEAN, Codec.of(Transfers.Ticket.class));

  public static final Method<Poll, Changes> POLL =
      new Method<>(
          "meta.poll",
          Codec.of(Poll::write, Poll::read),
          Codec.of(Changes::write, Changes::read)
              .changedIn(5, Codec.of(Changes::writeWithProtocol, Changes::readWithProtocol)));

  private MetaApi() {}

  private static void writeReport(CutReport report, ByteBuf out) {
    out.writeLong(report.task()).writeLong(report.chunk());
    Wire.writeLongs(out, report.offsets().stream().mapToLong(Long::longValue).toArray());
  }

  private static CutReport readReport(ByteBuf in) {
    return new CutReport(in.readLong(), in.readLong(), LongList.of(Wire.readLongs(in)));
  }

  /** {@code problem} is what the node wants an operator to know, or empty. */
  public record Heartbeat(long session, String problem) {
    private void write(ByteBuf out) {
      Wire.writeString(out.writeLong(session), problem);
    }

    private static Heartbeat read(ByteBuf in) {
      return new Heartbeat(in.readLong(), Wire.readString(in));
    }
  }

  public record StreamName(String table, String stream) {}

  public record TableCommit(String table, long commit) {}

  /** Of the files that share an object, only the one that ends last. */
  public record Files(List<FileRef> files) {}

  /**
   * The latest timeline that a node can give.
   *
   * @param commit -1 if it has none
   */
  public record Holding(long commit, State state) {
    /** How that compares with what was acknowledged. */
    public enum State {
      COMPLETE,
      /** It is still reading its disk, so ask again. */
      LOADING,
      UNKNOWN
    }
  }

  /** How a poll is to be answered. */
  public enum PollMode {
    /** By the leader, as soon as something changes. */
    HELD,
    /** By the leader, at once. */
    NOW,
    /** By any replica, at once, with no word on freshness. */
    UNCONFIRMED
  }

  /**
   * Asks for the changes after a commit, to the whole timeline or to its outline.
   *
   * @param told the latest commit that a leader has told the asker of, or 0
   */
  public record Poll(long after, boolean outline, PollMode mode, long told) {
    public Poll(long after, boolean outline, PollMode mode) {
      this(after, outline, mode, 0);
    }

    /** How long it may be held. */
    public Duration hold() {
      return outline ? OUTLINE_POLL_HOLD : POLL_HOLD;
    }

    private void write(ByteBuf out) {
      out.writeLong(after).writeBoolean(outline).writeByte(mode.ordinal()).writeLong(told);
    }

    private static Poll read(ByteBuf in) {
      return new Poll(
          in.readLong(), in.readBoolean(), PollMode.values()[in.readByte()], in.readLong());
    }
  }

  /**
   * The changes up to a commit. Between two deltas only the commit number and next origin moved.
   *
   * @param gap whether they are no longer held, so that the asker needs a snapshot
   * @param confirmedNanos when these were last known to be all, counted from the poll's arrival; or
   *     {@link #UNCONFIRMED}
   * @param deltas each from {@code Delta.encode}
   * @param epochs the commits up to {@code commit} that listeners should hear of, ascending
   * @param protocol one that the cluster has finalized, and no older than that of these; or 0
   */
  public record Changes(
      boolean gap,
      long commit,
      long nextOrigin,
      long confirmedNanos,
      List<byte[]> deltas,
      long[] epochs,
      int protocol) {
    public static final long UNCONFIRMED = Long.MIN_VALUE;
    public static final Changes GAP = new Changes(true, 0, 0, UNCONFIRMED, List.of(), new long[0]);

    public Changes(
        boolean gap,
        long commit,
        long nextOrigin,
        long confirmedNanos,
        List<byte[]> deltas,
        long[] epochs) {
      this(gap, commit, nextOrigin, confirmedNanos, deltas, epochs, 0);
    }

    public Changes under(int finalized) {
      return new Changes(gap, commit, nextOrigin, confirmedNanos, deltas, epochs, finalized);
    }

    private void writeWithProtocol(ByteBuf out) {
      write(out);
      out.writeByte(protocol);
    }

    private static Changes readWithProtocol(ByteBuf in) {
      return read(in).under(in.readUnsignedByte());
    }

    private void write(ByteBuf out) {
      out.writeBoolean(gap).writeLong(commit).writeLong(nextOrigin).writeLong(confirmedNanos);
      Wire.writeLongs(out, epochs);
      Wire.writeVarInt(out, deltas.size());
      deltas.forEach(delta -> Wire.writeBytes(out, delta));
    }

    private static Changes read(ByteBuf in) {
      Changes changes =
          new Changes(
              in.readBoolean(),
              in.readLong(),
              in.readLong(),
              in.readLong(),
              new ArrayList<>(),
              Wire.readLongs(in));
      for (int left = Wire.readCount(in); left > 0; left--) {
        changes.deltas.add(Wire.readBytes(in));
      }
      return changes;
    }
  }
}
