package io.varve.sim;

import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.base.Version;
import io.varve.cluster.metadata.MetaApi;
import io.varve.cluster.metadata.Session;
import io.varve.timeline.ObjectKeys;
import io.varve.timeline.command.Command;
import io.varve.timeline.command.Outcome;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** One host's session: kept by heartbeats, and opened again once it is found to be lost. */
final class Lease implements Session {
  private static final int HEARTBEAT_MILLIS = 400;

  private final Host host;
  private final MetadataLink link;
  private final String role;
  private final @Nullable String zone;
  private final List<LongConsumer> listeners = new ArrayList<>();
  private long id = NONE;
  private long uploads;

  Lease(Host host, MetadataLink link, String role, @Nullable String zone) {
    this.host = host;
    this.link = link;
    this.role = role;
    this.zone = zone;
    host.execute(this::open);
  }

  private void open() {
    link.settle(
        new Command.OpenSession(
            host.world.random.nextLong(),
            host.name,
            role,
            host.name,
            host.name,
            zone,
            Version.CURRENT,
            Math.min(Version.PROTOCOL, host.world.rules.number() + 1)),
        outcome -> {
          become(outcome.expect(Outcome.Done.class).commit());
          heartbeat();
        });
  }

  private void heartbeat() {
    long session = id;
    host.await(
        link.call(MetaApi.HEARTBEAT.name(), meta -> meta.heartbeat(session)),
        stillOpen -> {
          if (stillOpen) {
            host.afterMillis(HEARTBEAT_MILLIS, this::heartbeat);
          } else {
            host.world.count("sessions lost by a running node");
            become(NONE);
            open();
          }
        },
        _ -> host.afterMillis(HEARTBEAT_MILLIS, this::heartbeat));
  }

  private void become(long session) {
    id = session;
    listeners.forEach(listener -> listener.accept(session));
  }

  @Override
  public long id() {
    return id;
  }

  @Override
  public void subscribe(LongConsumer listener) {
    listeners.add(listener);
  }

  @Override
  public String nextObjectKey() {
    if (id == NONE) {
      throw new VarveException(ErrorCode.NO_QUORUM, host.name + " has no session");
    }
    return ObjectKeys.of(id, ++uploads);
  }

  @Override
  public CompletableFuture<?> drain() {
    return link.submit(new Command.DrainSession(id));
  }
}
