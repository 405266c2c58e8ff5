package io.varve.sim;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.varve.base.ErrorCode;
import io.varve.cluster.api.WorkerApi;
import io.varve.input.InputFormat;
import io.varve.router.scatter.Answer;
import io.varve.segment.column.RowBatch;
import io.varve.timeline.JobSpec;
import io.varve.timeline.KeptOffsets;
import io.varve.timeline.Positions;
import io.varve.timeline.command.Command;
import io.varve.timeline.command.Outcome;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A replace from outside: it gets its rows in one of the API's three ways, corrects and loads them.
 */
final class Backfill {
  private static final Duration LEASE = Duration.ofSeconds(4);
  private static final int RETRY_MILLIS = 100;

  /** Where the rows come from. */
  enum Input {
    /** A query with {@code replace} set, under the lock. */
    PINNED_QUERY,
    /** The user's own copy of the sources, cut at the lock's positions. */
    POSITIONS,
    /** A query with {@code live: false}, before the lock. */
    EXPORT
  }

  /** Set by a script that wants to act before the commit, which it then sends by itself. */
  boolean waitsToCommit;

  private final Cluster cluster;
  private final World world;
  private final Correction correction;
  private final int parts;
  private final boolean keepsUnmatched;
  private long lock;
  private int staged;
  private boolean ended;
  private @Nullable CutRequest cut;
  private boolean asked;

  Backfill(Cluster cluster, Correction correction, int parts) {
    this.cluster = cluster;
    this.correction = correction;
    this.parts = parts;
    world = cluster.world;
    keepsUnmatched = Repeats.areIn(world) && world.chance(0.4);
  }

  boolean ended() {
    return ended || (cut != null && !cut.waiting() && !asked);
  }

  boolean staged() {
    return staged == parts;
  }

  void start(Input input) {
    Question question = Question.committedIn(correction.interval());
    switch (input) {
      // The user takes a while to ask, so that rows are committed after the lock.
      case PINNED_QUERY ->
          lock(
              null,
              () -> cluster.client.afterMillis(world.between(0, 1_000), () -> readInput(question)));
      case POSITIONS -> {
        if (CutRequest.areIn(world)) {
          lockAtACut();
          return;
        }
        lock(null, () -> await(cluster.clientMetadata.positionsAt(lock), this::load));
      }
      case EXPORT ->
          await(
              cluster.any(RouterMember.class).ask(question),
              export ->
                  cluster.client.afterMillis(
                      world.between(0, 600), () -> lock(export.commit(), () -> load(export))));
    }
  }

  private void readInput(Question question) {
    await(
        cluster.any(RouterMember.class).ask(question, RouterMember.options(question, 0, lock)),
        this::load);
  }

  /** On a failure the user walks away, and leaves any lock to its lease. */
  private <T> void await(CompletableFuture<T> future, Consumer<T> then) {
    cluster.client.await(future, then, _ -> ended = true);
  }

  private void lock(@Nullable Long exportedAt, Runnable then) {
    long request = cluster.ledger.intend(correction);
    ask(
        new Command.LockReplace(
            request, Table.NAME, correction.interval(), exportedAt, LEASE, 0, keepsUnmatched),
        then);
  }

  private void lockAtACut() {
    long request = cluster.ledger.intend(correction);
    CutRequest own = cluster.ledger.overwrites.intend(cluster, request, correction.interval());
    cut = own;
    own.start(flush -> {
      asked = true;
      ask(
          new Command.LockReplace(
              request, Table.NAME, own.hours, null, LEASE, flush, keepsUnmatched, own.arrival),
          () -> await(cluster.clientMetadata.positionsAt(lock), this::load));
    });
  }

  private void ask(Command.LockReplace command, Runnable then) {
    cluster.clientMetadata.settle(
        command,
        outcome -> {
          if (outcome instanceof Outcome.Done granted) {
            lock = granted.commit();
            then.run();
          } else {
            ended = true;
            if (cut != null) {
              cut.giveUp();
            }
          }
        });
  }

  private void load(Answer answer) {
    RowBatch rows = answer.rows();
    load(
        IntStream.range(0, rows.rows())
            .mapToObj(i -> cluster.ledger.rows().get((int) rows.get(0, i)))
            .toList(),
        answer.commit());
  }

  private void load(Positions positions) {
    if (cluster.ledger.repeats != null) {
      if (cut == null) {
        cluster.ledger.repeats.checkPositions(
            lock, correction.interval(), source -> nextPosition(positions, source));
      }
      load(
          cluster.ledger.rows().stream()
              .filter(row -> correction.interval().contains(row.time) && row.storedAt(lock))
              .toList(),
          lock);
      return;
    }
    load(
        cluster.ledger.rows().stream()
            .filter(row ->
                correction.interval().contains(row.time)
                    && (row.source >= Row.FIRST_LOAD
                        ? row.committedAt < (cut == null ? lock : cut.arrival)
                        : hides(positions, row.source, row.position)))
            .toList(),
        lock);
  }

  static boolean hides(Positions positions, int source, long position) {
    return position < nextPosition(positions, source)
        && (positions.except() == null
            || !new KeptOffsets(positions.except().getOrDefault(Table.STREAM, Map.of()))
                .hasAny(source, position, position + 1));
  }

  static long nextPosition(Positions positions, int source) {
    return source >= Row.FIRST_PRODUCER
        ? positions.producers().getOrDefault(Integer.toString(source), 0L)
        : positions.streams().getOrDefault(Table.STREAM, Map.of()).getOrDefault(source, 0L);
  }

  private void load(List<Row> rows, long readAt) {
    List<StringBuilder> bodies = Stream.generate(StringBuilder::new).limit(parts).toList();
    Map<Row, Long> output = new LinkedHashMap<>();
    for (Row row : rows) {
      long old = row.revisionAt(readAt);
      long revision = old == Row.REMOVED ? old : correction.applyTo(row.id, old);
      if (revision != Row.REMOVED) {
        output.put(row, revision);
      }
    }
    if (cluster.ledger.repeats != null) {
      addOthers(output, bodies);
      cluster.ledger.repeats.outputsByLock.put(lock, new Repeats.Output(output, keepsUnmatched));
    }
    output.forEach(
        (row, revision) -> bodies.get(row.id % parts).append(row.json(revision)).append('\n'));
    if (LakeUser.isIn(world) && world.chance(0.7)) {
      List<String> files = bodies.stream().map(StringBuilder::toString).toList();
      JobSpec job =
          LakeUser.reading(cluster, "backfill" + lock, files, correction.interval(), lock);
      LakeUser.submit(cluster, world.random.nextLong(), job, _ -> ended = true);
      return;
    }
    for (int part = 0; part < parts; part++) {
      send(
          new WorkerApi.Part(
              lock, part, lock, InputFormat.NDJSON, bodies.get(part).toString().getBytes(UTF_8)));
    }
  }

  /** A unique table is also sent events that came after the lock or have yet to, and some twice. */
  private void addOthers(Map<Row, Long> output, List<StringBuilder> bodies) {
    for (int unsent = world.between(0, 3); unsent > 0; unsent--) {
      cluster.ledger.newRow(Row.FIRST_LOAD, -1, 1);
    }
    output.keySet().removeIf(_ -> keepsUnmatched && world.chance(0.7));
    for (Row row : cluster.ledger.rows()) {
      if (correction.interval().contains(row.time) && world.chance(keepsUnmatched ? 0.1 : 0.4)) {
        long revision = output.computeIfAbsent(row, _ -> correction.raise());
        if (world.chance(0.3)) {
          world.oneOf(bodies).append(row.json(revision)).append('\n');
        }
      }
    }
  }

  private void send(WorkerApi.Part part) {
    cluster.client.await(
        cluster.client.call(
            cluster.any(WorkerMember.class).host.name, WorkerApi.PART, part, Duration.ofSeconds(3)),
        _ -> {
          if (++staged == parts && !waitsToCommit) {
            cluster.client.afterMillis(world.between(0, 1_500), this::commit);
          }
        },
        failure -> {
          if (failure.code() == ErrorCode.CONFLICT) {
            ended = true;
          } else {
            cluster.client.afterMillis(RETRY_MILLIS, () -> send(part));
          }
        });
  }

  void commit() {
    cluster.clientMetadata.settle(
        new Command.CommitReplace(lock, parts),
        outcome -> {
          if (Repeats.areIn(world)
              && outcome instanceof Outcome.Refused refused
              && refused.reason() == Outcome.Reason.NOT_READY) {
            cluster.client.afterMillis(3 * RETRY_MILLIS, this::commit);
            return;
          }
          ended = true;
          if (outcome instanceof Outcome.Done) {
            world.count("backfills from outside");
          } else if (outcome instanceof Outcome.Refused refused
              && refused.reason() != Outcome.Reason.FENCED) {
            world.broken(
                Promise.APPENDS_AND_REPLACES_COEXIST, "replace " + lock + " got " + refused);
          }
        });
  }
}
