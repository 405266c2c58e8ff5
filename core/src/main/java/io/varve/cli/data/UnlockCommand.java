package io.varve.cli.data;

import io.varve.client.Lock;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "unlock",
    description = "Gives up the lock of an export or a backfill. No row changes.")
public final class UnlockCommand implements Runnable {
  @Mixin final RouterOptions router = new RouterOptions();

  @Parameters(paramLabel = "ID", description = "The lock's number.")
  long id;

  @Override
  public void run() {
    Lock.release(router.api(), id);
    System.out.println("Gave up lock " + id);
  }
}
