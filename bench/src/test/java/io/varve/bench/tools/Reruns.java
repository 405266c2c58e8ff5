package io.varve.bench.tools;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.bench.rig.Processes;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import tools.jackson.databind.JsonNode;

/**
 * For tests that loads and backfills which are interrupted, repeated or raced lose no row and
 * double none.
 */
abstract class Reruns extends OnToolsCluster {
  static final int MANY = 1_500_000;
  static final int THREE_BATCHES = 400_000;

  static void killWhen(BooleanSupplier begun, String... arguments) throws Exception {
    Process command = start(arguments);
    Processes.await(
        "the command to be under way", Duration.ofMinutes(5), Duration.ofMillis(10), begun);
    assertThat(command.isAlive()).as("it is still running").isTrue();
    command.destroyForcibly().waitFor();
  }

  static void edit(Path file, String from, String to) throws IOException {
    Files.writeString(file, Files.readString(file).replace(from, to));
  }

  /** Loads the first batch of a file with two bad rows, each in a later batch. */
  static Path loadUpToABadRow(String table) throws Exception {
    createTable(table, "millis");
    Path file = ids(table + ".csv", THREE_BATCHES);
    edit(file, ",200000,1\n", ",200000,one\n");
    edit(file, ",390000,1\n", ",390000,uno\n");
    varve("load", table, table + ".csv").failed();
    assertThat(row("SELECT COUNT(*) FROM " + table)).isNotEqualTo("0");
    return file;
  }

  static void addColumn(String table, String name) {
    JsonNode definition = client.get("/v1/tables/" + table);
    definition.withArray("/columns").addObject().put("name", name).put("type", "string");
    client.putTable(table, definition.toString());
  }
}
