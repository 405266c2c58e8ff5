package io.varve.sim;

import static java.util.Objects.requireNonNull;

import io.varve.base.ErrorCode;
import io.varve.base.Mappers;
import io.varve.base.VarveException;
import io.varve.cluster.metadata.CommandSink;
import io.varve.cluster.metadata.MetaApi;
import io.varve.meta.CutKeeper;
import io.varve.meta.CutKeeper.Contact;
import io.varve.meta.placement.Balancer;
import io.varve.objects.MemoryObjectStore;
import io.varve.timeline.Assignment;
import io.varve.timeline.Condemned;
import io.varve.timeline.Delta;
import io.varve.timeline.Node;
import io.varve.timeline.ObjectKeys;
import io.varve.timeline.Timeline;
import io.varve.timeline.catalog.Catalog;
import io.varve.timeline.catalog.CatalogImage;
import io.varve.timeline.catalog.FileAudit;
import io.varve.timeline.catalog.Rules;
import io.varve.timeline.command.Command;
import io.varve.timeline.command.Outcome;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The real catalog, behind a stand-in for its replicas: one log that batches commands, loses its
 * quorum, and is reloaded from a snapshot by a new leader. It keeps leases and deletes files too.
 */
final class MetadataService {
  static final String NAME = "meta";

  private static final int TICK_MILLIS = 250;

  /** One seed in so many has a {@link FileAudit}, which doubles the catalog's work. */
  private static final int AUDITED_SHARE = Integer.getInteger("sim.auditedShare", 7);

  /** The table has few rows, but stands for a large one. Only scripts and seeds narrow it. */
  private static final int NEVER_NARROWED = Integer.MAX_VALUE;

  private static final long WRITER_LEASE_NANOS = 2_000 * World.MILLI;
  private static final long OTHER_LEASE_NANOS = 4_000 * World.MILLI;

  /** A follower that is more entries behind gets a snapshot, which shares nothing with its own. */
  private static final int MAX_DELTAS = 24;

  /**
   * A poll's answer: a snapshot, or deltas.
   *
   * @param heldNanos how long after the poll's arrival the leader confirmed it, or -1
   */
  record Changes(@Nullable Timeline snapshot, List<Delta> deltas, long heldNanos) {}

  private record Proposal(Command command, CompletableFuture<Outcome> outcome) {}

  private record Poll(
      long after, boolean outline, long arrivedAt, CompletableFuture<Changes> reply) {}

  final Host host;

  /** The share of commands that arrive a second time, up to seconds later. */
  double duplication;

  /** Added to the calendar at each entry, so that minutes of leases and grace pass in seconds. */
  long racingMillis;

  /** What a new follower gets until quorum returns, or null for the latest timeline. */
  @Nullable Timeline fallback;

  private final World world;
  private final MemoryObjectStore objects;
  private final LogChecks checks;
  private final boolean serializes;
  private final CutKeeper cuts;
  private final FileAudit files;
  private final List<Proposal> waiting = new ArrayList<>();
  private final List<Poll> polls = new ArrayList<>();
  private final List<Delta> history = new ArrayList<>();
  private final NavigableMap<Long, CatalogImage> images = new TreeMap<>();
  private final Map<Long, Long> heardAt = new HashMap<>();
  private Catalog catalog = new Catalog();
  private Timeline outline = Timeline.EMPTY;
  private long outlineChangedAt;
  private int outages;
  private int standstills;
  private long lostAt;

  /** With {@code serializes}, commands and deltas pass through their real encoding. */
  MetadataService(Host host, MemoryObjectStore objects, LogChecks checks, boolean serializes) {
    this.host = host;
    this.world = host.world;
    this.objects = objects;
    this.checks = checks;
    this.serializes = serializes;
    files = new FileAudit(what -> host.world.broken(Promise.NEEDED_FILES_ARE_KEPT, what));
    host.afterMillis(TICK_MILLIS, this::tick);
    CommandSink sink =
        command -> quorum() ? submit(command) : CompletableFuture.failedFuture(noQuorum());
    cuts = new CutKeeper(host, host, sink);
    new Balancer(
            host,
            host,
            () -> quorum() ? timeline() : null,
            sink,
            Assignment.COPIES,
            NEVER_NARROWED,
            world.random)
        .start();
  }

  Timeline timeline() {
    return catalog.timeline();
  }

  CatalogImage image() {
    return catalog.image();
  }

  boolean wasFinalizedAt(long commit) {
    return imageAt(commit).protocol() == Rules.CURRENT.number();
  }

  CatalogImage imageAt(long commit) {
    return requireNonNull(images.floorEntry(commit)).getValue();
  }

  private boolean quorum() {
    return outages == 0;
  }

  /** How long there has been no quorum. */
  Duration outage() {
    return Duration.ofNanos(quorum() ? 0 : world.now() - lostAt);
  }

  /** Commands in flight fail, yet some of them are in the log and take effect later. */
  void loseQuorum() {
    if (outages++ == 0) {
      lostAt = world.now();
    }
    waiting.forEach(proposal -> proposal.outcome.completeExceptionally(noQuorum()));
    waiting.removeIf(_ -> world.chance(0.5));
    List.copyOf(polls).forEach(this::answer);
  }

  void regainQuorum() {
    if (--outages == 0) {
      catalog = new Catalog(reloaded(catalog.image()));
      heardAt.clear();
      fallback = null;
      propose(new Command.RenewLeases());
      flush();
    }
  }

  /** Commands wait, while polls are answered. */
  void stopLog() {
    standstills++;
  }

  void resumeLog() {
    standstills--;
    flush();
  }

  CompletableFuture<Outcome> submit(Command command) {
    if (!quorum()) {
      throw noQuorum();
    }
    if (world.chance(duplication)) {
      host.afterMillis(world.between(0, world.chance(0.5) ? 20 : 4_000), () -> propose(command));
    }
    Proposal proposal = new Proposal(recoded(command, Command.class), new CompletableFuture<>());
    waiting.add(proposal);
    host.schedule(
        Duration.ofMillis(world.between(1, 5)).plusNanos(world.storage.requestNanos(NAME)),
        this::flush);
    return proposal.outcome;
  }

  private void propose(Command command) {
    if (quorum()) {
      var _ = submit(command);
    }
  }

  <T> CompletableFuture<T> read(Function<CatalogImage, T> question) {
    if (!quorum()) {
      throw noQuorum();
    }
    return CompletableFuture.completedFuture(question.apply(catalog.image()));
  }

  CompletableFuture<Boolean> report(Command.CutReport report) {
    return read(_ -> true)
        .thenCompose(_ -> {
          cuts.report(report);
          return cuts.whenTheLogMoves().thenApply(_ -> true);
        });
  }

  CompletableFuture<Boolean> heartbeat(long session) {
    heardAt.put(session, world.now());
    return read(image -> image.timeline().node(session) != null);
  }

  CompletableFuture<Changes> poll(MetaApi.Poll asked) {
    Poll poll = new Poll(asked.after(), asked.outline(), world.now(), new CompletableFuture<>());
    polls.add(poll);
    if (!quorum() || hasNews(poll)) {
      answer(poll);
    } else {
      host.schedule(asked.hold(), () -> answer(poll));
    }
    return poll.reply;
  }

  private boolean hasNews(Poll poll) {
    return poll.after < (poll.outline ? outlineChangedAt : timeline().commit());
  }

  private void answer(Poll poll) {
    if (!polls.remove(poll)) {
      return;
    }
    long held = quorum() ? world.now() - poll.arrivedAt : -1;
    int first = history.size();
    while (first > 0 && history.get(first - 1).to() > poll.after) {
      first--;
    }
    if (fallback != null && !poll.outline) {
      poll.reply.complete(new Changes(fallback, List.of(), held));
    } else if (poll.outline || poll.after < 0) {
      poll.reply.complete(new Changes(poll.outline ? outline : timeline(), List.of(), held));
    } else if (history.size() - first > MAX_DELTAS) {
      poll.reply.complete(new Changes(recoded(timeline(), Timeline.class), List.of(), held));
    } else {
      poll.reply.complete(
          new Changes(null, List.copyOf(history.subList(first, history.size())), held));
    }
  }

  private void flush() {
    if (quorum() && standstills == 0 && !waiting.isEmpty()) {
      List<Proposal> batch = List.copyOf(waiting);
      waiting.clear();
      List<Outcome> outcomes = apply(batch.stream().map(Proposal::command).toList());
      for (int i = 0; i < batch.size(); i++) {
        batch.get(i).outcome.complete(outcomes.get(i));
      }
    }
  }

  /** Appends one entry to the log, at once. */
  List<Outcome> apply(List<Command> commands) {
    host.skewMillis += racingMillis;
    long wallMillis = host.wallMillis();
    Catalog.Applied applied = catalog.apply(world.rules, wallMillis, commands);
    checks.applied(commands.stream().map(Command::bare).toList(), applied, host.wallMillis());
    if (world.seed % AUDITED_SHARE == 0) {
      files.applied(wallMillis, commands, catalog.image());
    }
    images.put(applied.timeline().commit(), catalog.image());
    history.add(recoded(applied.delta(), Delta.class));
    Timeline next = applied.timeline().outline();
    if (!Delta.between(outline, next).changesNothing()) {
      outlineChangedAt = next.commit();
    }
    outline = next;
    polls.stream().filter(this::hasNews).toList().forEach(this::answer);
    return applied.outcomes();
  }

  private void tick() {
    host.afterMillis(TICK_MILLIS, this::tick);
    if (quorum()) {
      propose(new Command.Tick());
      timeline().nodes().stream()
          .filter(this::silent)
          .forEach(node -> propose(new Command.CloseSession(node.session())));
      cuts.watch(catalog.image(), this::contactWith);
      deleteCondemned();
    }
  }

  private Contact contactWith(long session) {
    Long heard = heardAt.get(session);
    if (heard == null) {
      return Contact.UNKNOWN;
    }
    return Contact.after(world.now() - heard, WRITER_LEASE_NANOS);
  }

  private boolean silent(Node node) {
    long silence = world.now() - heardAt.computeIfAbsent(node.session(), _ -> world.now());
    return silence > (node.role().equals(Node.WRITER) ? WRITER_LEASE_NANOS : OTHER_LEASE_NANOS);
  }

  void deleteCondemned() {
    whileStorageWorks(() -> {
      List<Condemned> files = catalog.image().condemned(Integer.MAX_VALUE);
      for (Condemned file : files) {
        objects.delete(file.key());
        checks.deleted(file.key());
      }
      if (!files.isEmpty()) {
        propose(new Command.ConfirmDeleted(files.getLast().number()));
      }
    });
  }

  /** Takes every upload that no commit names for an orphan, as a leader with a fast clock would. */
  void condemnOrphans() {
    whileStorageWorks(() ->
        propose(
            new Command.CondemnOrphans(
                objects.list(ObjectKeys.PREFIX).stream()
                    .map(object -> object.key())
                    .filter(catalog.image()::unaccounted)
                    .toList())));
  }

  private static void whileStorageWorks(Runnable chore) {
    try {
      chore.run();
    } catch (VarveException failure) {
      if (failure.code() != ErrorCode.UNAVAILABLE) {
        throw failure;
      }
    }
  }

  private <T> T recoded(T value, Class<T> type) {
    return serializes
        ? Mappers.BINARY.readValue(Mappers.BINARY.writerFor(type).writeValueAsBytes(value), type)
        : value;
  }

  private static CatalogImage reloaded(CatalogImage image) {
    try {
      ByteArrayOutputStream bytes = new ByteArrayOutputStream();
      image.writeTo(bytes);
      return CatalogImage.readFrom(new ByteArrayInputStream(bytes.toByteArray()));
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  private static VarveException noQuorum() {
    return new VarveException(ErrorCode.NO_QUORUM, "No metadata replica leads");
  }
}
