package io.varve.bench.tools;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.bench.rig.LocalCluster;
import io.varve.bench.rig.Processes;
import io.varve.bench.rig.VarveClient;
import io.varve.cli.launch.Profile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** A cluster with small heaps, and {@code bin/varve} run against it as a user runs it. */
@Timeout(600)
abstract class OnToolsCluster {
  static final long HOUR = 1_799_143_200_000L;
  static final String INTERVAL = "2027-01-05T10:00Z/PT1H";
  static final String TOTALS = "SELECT COUNT(*), COUNT(DISTINCT id), SUM(id) FROM ";

  @TempDir static Path dir;
  static LocalCluster cluster;
  static VarveClient client;

  record Ran(int exit, String out, String err) {
    String succeeded() {
      assertThat(exit).as(err).isZero();
      return out;
    }

    String failed() {
      return exited(1);
    }

    String exited(int status) {
      assertThat(exit).as(out + err).isEqualTo(status);
      assertThat(err).doesNotContain("\tat ");
      return err;
    }
  }

  @BeforeAll
  static void up() throws Exception {
    // Limits on memory are tested with the collectors that users get.
    varve(
            Map.of(Profile.VARIABLE, ""),
            "up",
            "--detach",
            "--dir=cluster",
            "--meta=1",
            "--writers=1",
            "--set=warmUpMillis=0",
            "--set=lake.locations=" + dir.resolve("lake").toUri(),
            "--port=" + Processes.freePorts(24))
        .succeeded();
    cluster = LocalCluster.at(dir.resolve("cluster"));
    cluster.watch();
    client = cluster.client();
  }

  @AfterAll
  static void down() {
    cluster.close();
  }

  static void createTable(String name, String timeFormat) {
    client.putTable(
        name,
        """
        {"time": {"field": "ts", "format": "%s"}, "clusterBy": ["id"], "columns": [
          {"name": "id", "type": "long"}, {"name": "price", "type": "double"},
          {"name": "name", "type": "string"}, {"name": "ok", "type": "boolean"},
          {"name": "seen", "type": "timestamp"}]}\
        """
            .formatted(timeFormat));
  }

  static Process start(String... arguments) throws IOException {
    return command(arguments).start();
  }

  static ProcessBuilder command(String... arguments) {
    List<String> command =
        new ArrayList<>(List.of(Path.of("../bin/varve").toAbsolutePath().toString()));
    command.addAll(List.of(arguments));
    ProcessBuilder builder = new ProcessBuilder(command).directory(dir.toFile());
    builder.environment().put("JAVA_HOME", System.getProperty("java.home"));
    builder.environment().put("VARVE_URL", client == null ? "" : client.base().toString());
    builder.environment().put("VARVE_JAVA_OPTS", "-Xmx448m -XX:ActiveProcessorCount=2");
    builder.environment().put("XDG_STATE_HOME", dir.resolve("state").toString());
    builder.environment().put("VARVE_JAVA_OPTS_CLIENT", "-Xmx400m");
    return builder
        .redirectOutput(dir.resolve("out").toFile())
        .redirectError(dir.resolve("err").toFile());
  }

  static Ran varve(String... arguments) throws Exception {
    return run(command(arguments));
  }

  static Ran varve(Map<String, String> environment, String... arguments) throws Exception {
    ProcessBuilder command = command(arguments);
    command.environment().putAll(environment);
    return run(command);
  }

  static Ran run(ProcessBuilder command) throws Exception {
    int exit = command.start().waitFor();
    return new Ran(
        exit, Files.readString(dir.resolve("out")), Files.readString(dir.resolve("err")));
  }

  /** The first row of a result, joined by commas. */
  static String row(String sql) {
    return client
        .rows(sql)
        .get(0)
        .valueStream()
        .map(JsonNode::asString)
        .collect(Collectors.joining(","));
  }

  static String totalsOf(long ids) {
    return ids + "," + ids + "," + ids * (ids - 1) / 2;
  }

  /**
   * Runs statements in DuckDB, where {@code @} is the test's folder, and gives the last one's cell.
   */
  static String duck(String... statements) throws SQLException {
    try (Connection duck = DriverManager.getConnection("jdbc:duckdb:");
        var statement = duck.createStatement()) {
      String cell = "";
      for (String sql : statements) {
        if (statement.execute(sql.replace("@", dir + "/"))) {
          var result = statement.getResultSet();
          cell = result.next() ? result.getString(1) : cell;
        }
      }
      return cell;
    }
  }

  /** A CSV file with the ids below a count, in one hour. */
  static Path ids(String name, int count) throws IOException {
    return Files.write(
        dir.resolve(name),
        Stream.concat(
                Stream.of("ts,id,price"),
                IntStream.range(0, count).mapToObj(id -> (HOUR + id) + "," + id + ",1"))
            .toList());
  }
}
