package io.varve.bench;

import io.varve.bench.rig.KafkaBroker;
import io.varve.bench.rig.Processes;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code bin/varve demo kafka}: the demo's broker alone, for the manual's tutorials. */
@Command(
    name = "kafka",
    description = "Runs a Kafka broker on loopback until Ctrl-C, and then deletes its data.")
final class DemoKafkaCommand implements Callable<Integer> {
  private static final int PARTITIONS = 2;

  @Parameters(
      paramLabel = "TOPIC",
      arity = "1..*",
      showDefaultValue = Visibility.NEVER,
      description = "Topics to create, with two partitions each.")
  List<String> topics = List.of();

  @Option(names = "--port", description = "The broker's port. It takes the next one too.")
  int port = 9092;

  @Override
  public Integer call() throws IOException {
    Path dir = Files.createTempDirectory("varve-kafka");
    Runtime.getRuntime().addShutdownHook(new Thread(() -> cleanUp(dir)));
    KafkaBroker broker = KafkaBroker.start(dir, port);
    topics.forEach(topic -> broker.createTopic(topic, PARTITIONS));
    System.out.println("Kafka is ready at " + broker.address() + ". Ctrl-C stops it.");
    ProcessHandle.of(broker.pid()).ifPresent(process -> process.onExit().join());
    return 1;
  }

  /** Goes by this process's children, since Ctrl-C may come while the broker still starts. */
  private static void cleanUp(Path dir) {
    ProcessHandle.current()
        .children()
        .forEach(child -> {
          child.destroyForcibly();
          child.onExit().join();
        });
    Processes.deleteTree(dir);
  }
}
