package io.varve.meta;

import io.varve.base.VirtualLoop;
import io.varve.cluster.node.Identity;
import io.varve.meta.log.Log;
import io.varve.objects.MemoryObjectStore;
import io.varve.timeline.command.Command;
import io.varve.timeline.command.Outcome;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The service's real parts in virtual time, on a log that commits at once unless it is stuck. */
final class FakeLeader implements Log {
  final VirtualLoop loop = new VirtualLoop();
  final Feed feed = new Feed(this, loop);
  final Proposer proposer =
      new Proposer(this, feed::imageOfLeader, loop, Proposer.ENTRY_EVERY, new SplittableRandom(1));
  final List<String> stops = new ArrayList<>();
  final Identity identity = new Identity();
  final CatalogMachine machine =
      new CatalogMachine(
          new Beginnings(new MemoryObjectStore()),
          feed,
          proposer,
          new Agreement(
              List.of(), AgreementTest.peers(Map.of()), Duration.ofMinutes(1), loop, stops::add),
          identity);
  private final Queue<Runnable> unrevealed = new ArrayDeque<>();

  @Nullable Reign reign = new Reign(0, 1);
  long contactAgeMillis;
  long commitMillis;
  boolean stuck;
  int entries;
  private long requests;

  FakeLeader() {
    machine.begin(0).reveal().run();
  }

  @Override
  public @Nullable Reign reign() {
    return reign;
  }

  @Override
  public OptionalLong confirmedAtNanos() {
    return reign == null
        ? OptionalLong.empty()
        : OptionalLong.of(loop.nanos() - contactAgeMillis * 1_000_000);
  }

  @Override
  public CompletableFuture<?> append(byte[] entry) {
    entries++;
    if (commitMillis > 0) {
      var committed = new CompletableFuture<>();
      loop.schedule(Duration.ofMillis(commitMillis), () -> committed.complete(commit(entry)));
      return committed;
    }
    return commit(entry);
  }

  private CompletableFuture<?> commit(byte[] entry) {
    unrevealed.add(machine.apply(entry).reveal());
    while (!stuck && !unrevealed.isEmpty()) {
      unrevealed.remove().run();
    }
    return CompletableFuture.completedFuture(null);
  }

  long run(Command command) {
    CompletableFuture<Outcome> outcome = proposer.submit(command);
    loop.run(Proposer.ENTRY_EVERY.toMillis());
    return outcome.resultNow().expect(Outcome.Done.class).commit();
  }

  long openSession(String name, String role) {
    return run(new Command.OpenSession(++requests, name, role, "http:1", "rpc:2"));
  }
}
