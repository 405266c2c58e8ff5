package io.varve.cluster.api;

import io.netty.buffer.ByteBuf;
import io.varve.base.Since;
import io.varve.input.FileSurvey;
import io.varve.input.InputFormat;
import io.varve.input.RowKind;
import io.varve.objects.LakeFolder;
import io.varve.rpc.Codec;
import io.varve.rpc.Method;
import io.varve.rpc.Wire;
import io.varve.timeline.JobSpec;
import io.varve.timeline.StoredSegment;
import io.varve.timeline.command.Outcome;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What routers and other workers ask of workers. */
public final class WorkerApi {
  /**
   * Stages one part of a replace from outside. Any worker takes any part, and a repeat counts once.
   */
  public static final Method<Part, Outcome.Staged> PART =
      Method.bulk(
          "worker.part",
          Codec.of(Part::write, Part::read)
              .changedIn(RowKind.SINCE, Codec.of(Part::writeWithKind, Part::readWithKind)),
          Codec.of(Outcome.Staged.class));

  /** Rewrites and uploads a piece of a job. It stages nothing, so a repeat is harmless. */
  public static final Method<Split, Uploaded> PIECE =
      Method.bulk("worker.piece", Codec.of(Split.class), Codec.of(Uploaded.class));

  /**
   * Of the input pinned by a lock, the rows that some origins have in some slots, or else those of
   * some files.
   *
   * @param digests whether the files' bytes are only to be digested
   */
  public record Split(
      long lock,
      JobSpec job,
      List<Long> origins,
      long slots,
      List<FileRange> files,
      @Since(6) boolean digests) {
    public Split(long lock, JobSpec job, List<Long> origins, long slots, List<FileRange> files) {
      this(lock, job, origins, slots, files, false);
    }
  }

  /** Some bytes of the file at an index of a {@link BackfillRequest}'s. */
  public record FileRange(int file, long from, long to) {}

  /**
   * A piece's output: segments and what their files held, the files of an export, or a digest of
   * each range.
   */
  public record Uploaded(
      List<StoredSegment> segments,
      List<FileSurvey.Findings> findings,
      List<ExportedFile> exported,
      @Since(6) @Nullable List<Long> digests) {
    public Uploaded(
        List<StoredSegment> segments,
        List<FileSurvey.Findings> findings,
        List<ExportedFile> exported) {
      this(segments, findings, exported, null);
    }
  }

  /** One of an export's files, which only the job's own worker publishes. */
  public record ExportedFile(LakeFolder.Draft draft, long rows, long bytes) {}

  /**
   * A request's body as the client sent it, gzipped or not.
   *
   * @param sending as in {@code Command.Batch}
   */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  public record Part(
      long lock,
      long part,
      long sending,
      InputFormat format,
      byte[] body,
      @Since(RowKind.SINCE) @Nullable RowKind rows) {
    public Part(long lock, long part, long sending, InputFormat format, byte[] body) {
      this(lock, part, sending, format, body, null);
    }

    private void writeWithKind(ByteBuf out) {
      write(out);
      RowKind.write(rows, out);
    }

    private static Part readWithKind(ByteBuf in) {
      Part bare = read(in);
      return new Part(bare.lock, bare.part, bare.sending, bare.format, bare.body, RowKind.read(in));
    }

    private void write(ByteBuf out) {
      out.writeLong(lock).writeLong(part).writeLong(sending);
      Wire.writeString(out, format.name());
      Wire.writeBytes(out, body);
    }

    private static Part read(ByteBuf in) {
      return new Part(
          in.readLong(),
          in.readLong(),
          in.readLong(),
          InputFormat.valueOf(Wire.readString(in)),
          Wire.readBytes(in));
    }
  }

  private WorkerApi() {}
}
