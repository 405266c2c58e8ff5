package io.varve.audit;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.Uuid;

/** A Kafka broker in its own process, which ends with the audit. */
final class Broker {
  private Broker() {}

  /** Returns the address of a new broker that has the topics. It also takes the next port. */
  static String start(Path dir, int port, List<String> topics, int partitions)
      throws IOException, InterruptedException, ExecutionException {
    String address = "127.0.0.1:" + port;
    String config = dir.resolve("kafka.properties").toString();
    Files.writeString(
        Path.of(config),
        """
        process.roles=broker,controller
        node.id=1
        listeners=PLAINTEXT://%1$s,CONTROLLER://127.0.0.1:%2$d
        controller.listener.names=CONTROLLER
        controller.quorum.voters=1@127.0.0.1:%2$d
        log.dirs=%3$s
        """
            .formatted(address, port + 1, dir.resolve("kafka")));
    String java = System.getProperty("java.home") + "/bin/java";
    String path = System.getProperty("java.class.path");
    Tasks.run(
        java,
        "-cp",
        path,
        "kafka.tools.StorageTool",
        "format",
        "-c",
        config,
        "-t",
        Uuid.randomUuid().toString());
    Process process =
        new ProcessBuilder(java, "-Xmx1g", "-cp", path, "kafka.Kafka", config)
            .redirectErrorStream(true)
            .redirectOutput(dir.resolve("kafka.log").toFile())
            .start();
    Runtime.getRuntime().addShutdownHook(new Thread(process::destroyForcibly));
    try (Admin admin = Admin.create(Map.<String, Object>of("bootstrap.servers", address))) {
      admin
          .createTopics(
              topics.stream().map(topic -> new NewTopic(topic, partitions, (short) 1)).toList())
          .all()
          .get();
    }
    return address;
  }
}
