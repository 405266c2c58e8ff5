package io.varve.router.ingest;

import io.varve.cluster.api.WriterApi;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;

/** Commits batches, and answers once this router's queries see them. */
public interface Appends {
  /** {@code abandoned} completes if the client stops waiting. */
  CompletableFuture<WriterApi.Appended> send(WriterApi.Append append, Future<?> abandoned);
}
