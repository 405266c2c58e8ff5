package io.varve.bench.frozen;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.base.Mappers;
import io.varve.bench.rig.S3Server;
import io.varve.bench.rig.StorageLatency;
import io.varve.bench.rig.VarveClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import tools.jackson.databind.JsonNode;

/**
 * The lake of a frozen cluster, and the export that it leaves queued from 0.4.0 on. The lake is on
 * S3, where a job's URI names neither a port nor a folder of the machine that froze it.
 */
final class FrozenLake implements AutoCloseable {
  /** A file with one order, at a price of 7. */
  static final String ORDERS = "s3://varve/orders.ndjson";

  private final S3Server server;

  FrozenLake(Path folder) throws IOException {
    Files.writeString(
        Files.createDirectories(folder).resolve("orders.ndjson"),
        "{\"__time\": 0, \"shop\": 1, \"price\": 7}\n");
    server = new S3Server(folder, StorageLatency.NONE);
  }

  Map<String, String> settings() {
    return Map.of("lake.locations", server.location());
  }

  void admit(Map<String, String> environment) {
    server.admit(environment);
  }

  /** Needs the worker to be dead. */
  void queueExport(VarveClient varve) {
    String export = "{\"uri\": \"s3://varve/out/\", \"query\": \"SELECT * FROM nested\"}";
    varve.send("POST", "/v1/exports", export).orThrow();
  }

  /** Needs a worker. */
  void assertExported(VarveClient varve) {
    String job = varve.get("/v1/jobs?table=nested").at("/jobs/0/id").asString();
    JsonNode ended = varve.awaitJob(job, Duration.ofMinutes(2));
    assertThat(ended.path("state").asString()).as("%s", ended).isEqualTo("succeeded");

    Path out = server.folder().resolve("out");
    JsonNode manifest = Mappers.JSON.readTree(out.resolve("manifest.json"));
    assertThat(manifest.path("rows").asLong()).isEqualTo(2);
    assertThat(out.resolve(manifest.at("/files/0/path").asString())).isNotEmptyFile();
  }

  @Override
  public void close() {
    server.close();
  }
}
