package io.varve.audit;

import picocli.CommandLine;
import picocli.CommandLine.Command;

/** The commands of {@code bin/varve} that break a cluster, and check what its clients see. */
@Command(
    name = "varve",
    mixinStandardHelpOptions = true,
    scope = CommandLine.ScopeType.INHERIT,
    showDefaultValues = true,
    subcommands = {Audit.class, Chaos.class})
public final class Main {
  private Main() {}

  public static void main(String[] args) {
    // The JDK walks its idle connections on each request. After a stall has opened thousands, that
    // takes so long that they stay in use. This bounds the idle ones, and not those in flight.
    System.setProperty("jdk.httpclient.connectionPoolSize", "256");
    io.varve.bench.Main.run(new Main(), args);
  }
}
