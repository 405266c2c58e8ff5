package io.varve.writer.env;

import io.micrometer.core.instrument.MeterRegistry;
import io.varve.base.Suspects;
import io.varve.base.Version;
import io.varve.cluster.FileCheck;
import io.varve.cluster.api.RejectedRecord;
import io.varve.cluster.metadata.CommandSink;
import io.varve.objects.ObjectStore;
import io.varve.timeline.FileRef;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.IntSupplier;
import java.util.function.Supplier;

/**
 * The world outside a task or the appender.
 *
 * @param background runs what takes long: decoding a batch, encoding segments and uploading
 * @param backlogs runs that work for a backlog, which would take every core from heartbeats, live
 *     rows and other nodes. The caller waits for it.
 * @param objectKeys gives a fresh name for each upload, on any thread
 */
public record WriterEnv(
    Executor background,
    Executor backlogs,
    ObjectStore objects,
    CommandSink metadata,
    Supplier<String> objectKeys,
    MeterRegistry metrics,
    Suspects suspects,
    IntSupplier finalizedProtocol) {
  /** For work that no other node would take over. */
  public WriterEnv(
      Executor background,
      ObjectStore objects,
      CommandSink metadata,
      Supplier<String> objectKeys,
      MeterRegistry metrics) {
    this(
        background,
        Runnable::run,
        objects,
        metadata,
        objectKeys,
        metrics,
        Suspects.none(),
        () -> Version.PROTOCOL);
  }

  /** Stores an object under a fresh name, and returns the name. It blocks. */
  String upload(byte[] contents) {
    String key = objectKeys.get();
    objects.put(key, contents);
    return key;
  }

  /** It blocks. */
  public FileRef uploadRejects(List<RejectedRecord> records) {
    return FileCheck.upload(objects, objectKeys.get(), RejectedRecord.toFile(records));
  }
}
