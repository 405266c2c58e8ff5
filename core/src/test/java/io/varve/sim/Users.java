package io.varve.sim;

import io.varve.base.Interval;
import io.varve.schema.TableSchema;
import io.varve.timeline.StoredRollup;
import io.varve.timeline.command.Command;
import io.varve.timeline.command.Outcome;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Everything that users do at once: stream, push, query, compact, correct and alter the table. */
final class Users {
  final LakeUser lake;
  final Setbacks setbacks;
  private final Cluster cluster;
  private final World world;
  private final List<Producer> producers;
  private final List<Backfill> backfills = new ArrayList<>();
  private final int burst;
  private final SplittableRandom sources;
  private List<StoredRollup> rollups = List.of();
  private int corrections;
  private boolean widened;
  private boolean stopped;

  Users(Cluster cluster) {
    this.cluster = cluster;
    world = cluster.world;
    sources = new SplittableRandom(~world.seed);
    burst = world.oneOf(List.of(1, 4, 12));
    producers =
        IntStream.range(0, world.between(0, 2))
            .mapToObj(number -> new Producer(cluster, number))
            .toList();
    repeat(world.oneOf(List.of(60, 150, 600)), this::stream);
    producers.forEach(producer -> repeat(700, () -> push(producer)));
    if (Backlogs.areIn(world)) {
      repeat(1_500, () -> Backlogs.surge(cluster));
    }
    repeat(120, this::query);
    repeat(100, this::queryNewRollups);
    if (Delays.areIn(world)) {
      repeat(700, this::queryWithMaxAge);
    }
    repeat(world.oneOf(List.of(700, 2_000)), this::replace);
    if (ColumnUser.isIn(world)) {
      repeat(300, new ColumnUser(cluster)::act);
    } else if (world.chance(0.25)) {
      repeat(2_000, this::alterTable);
    }
    if (world.chance(Repeats.areIn(world) ? 0.8 : 0.4)) {
      repeat(400, new Auditor(cluster)::act);
    }
    lake = new LakeUser(cluster);
    if (LakeUser.isIn(world)) {
      repeat(1_000, lake::act);
    }
    if ((Math.abs(world.seed) & Simulation.OVERWRITING) != 0) {
      repeat(2_000, () -> cluster.ledger.overwrites.submitTo(cluster));
    }
    setbacks = new Setbacks(cluster);
    if (Setbacks.areIn(world)) {
      repeat(world.oneOf(List.of(100, 300)), setbacks::act);
    }
    if ((Math.abs(world.seed) & Simulation.KEEPING_ROWS) != 0) {
      repeat(1_000, this::chooseRows);
      repeat(100, this::queryKeptRows);
    }
    if (MislaidFiles.areIn(world)) {
      repeat(world.oneOf(List.of(300, 1_000)), cluster.mislaid::act);
    }
  }

  void stop() {
    stopped = true;
    cluster.mislaid.putAllBack();
    setbacks.putAsidesBack();
  }

  boolean idle() {
    return producers.stream().noneMatch(Producer::busy)
        && backfills.stream().allMatch(Backfill::ended)
        && cluster.ledger.overwrites.idle();
  }

  private void repeat(int meanMillis, Runnable action) {
    world.after(
        world.random.nextLong(2L * meanMillis * World.MILLI),
        () -> {
          if (!stopped) {
            action.run();
            repeat(meanMillis, action);
          }
        });
  }

  /** Most events fall in one hot hour, and the rest are late or early. */
  private int hour() {
    return world.chance(0.7) ? 1 : world.between(0, Table.HOURS - 1);
  }

  private void stream() {
    if (world.now() < cluster.quietUntilNanos) {
      return;
    }
    int partition = world.between(0, cluster.broker.partitions() - 1);
    cluster.broker.produce(partition, hour(), world.between(1, burst));
    if (world.chance(0.05)) {
      cluster.broker.leaveGap(partition);
    } else if (world.chance(0.02)) {
      cluster.broker.produceBadRecord(partition);
    }
  }

  private void push(Producer producer) {
    if (!producer.busy()) {
      producer.push(
          Stream.generate(this::hour).limit(world.between(1, 2 * burst)).toList(), this::query);
    }
  }

  private void query() {
    query(0);
  }

  private void query(long minCommit) {
    Question drawn = Question.random(world);
    Question question =
        drawn.kind() != Question.Kind.ROWS && sources.nextInt(4) == 0
            ? drawn.ofSource(anySource())
            : drawn;
    var _ =
        cluster
            .any(RouterMember.class)
            .ask(question, RouterMember.options(question, minCommit, null));
    if (question.kind() != Question.Kind.ROWS
        && question.key() == Question.ANY_KEY
        && sources.nextInt(4) == 0) {
      cluster.all(RouterMember.class).stream()
          .findFirst()
          .ifPresent(router -> refresh(router, question, 3));
    }
  }

  private void queryWithMaxAge() {
    Question question = Question.random(world);
    Duration maxAge = Duration.ofMillis(world.oneOf(List.of(0, 0, 500, 3_000)));
    var _ =
        cluster
            .any(RouterMember.class)
            .ask(question, RouterMember.options(question, 0, null).withMaxAge(maxAge));
  }

  /** As dashboards do: much the same question again and again, with other ends. */
  private void refresh(RouterMember router, Question question, int times) {
    long start = question.range().start();
    long end =
        sources.nextBoolean()
            ? sources.nextLong(Table.HOUR, 2 * Table.HOUR)
            : sources.nextLong(2, 4) * Table.HOUR - sources.nextInt(2);
    Question asked =
        new Question(
            question.kind(),
            new Interval(start, Math.max(start + 1, end)),
            question.key(),
            question.source(),
            question.live());
    var _ = router.ask(asked);
    world.after(
        sources.nextLong(20 * World.MILLI),
        () -> {
          if (times > 1 && !stopped) {
            refresh(router, question, times - 1);
          }
        });
  }

  /** Replaces soon end them, and few other questions can use them. */
  private void queryNewRollups() {
    List<StoredRollup> built = cluster.table().rollups().built();
    if (!rollups.containsAll(built)) {
      Question question =
          new Question(Question.Kind.TOTALS, Question.EVERYTHING.range(), Question.ANY_KEY, true);
      var _ = cluster.any(RouterMember.class).ask(question);
      if (built.stream()
          .flatMap(each -> each.layers().stream())
          .anyMatch(each -> each.shape().ownKey())) {
        for (Question.Kind kind : List.of(Question.Kind.TOTALS, Question.Kind.TOP_KEYS)) {
          Interval span = built.get(sources.nextInt(built.size())).span();
          var _ =
              cluster
                  .any(RouterMember.class)
                  .ask(
                      new Question(
                          kind, span, Question.ANY_KEY, anySource(), kind == Question.Kind.TOTALS));
        }
      }
    }
    rollups = built;
  }

  /** As a store would whose cache is too small. */
  private void chooseRows() {
    var _ = cluster.clientMetadata.submit(new Command.ChooseRollup(Table.NAME, null, Interval.ALL));
  }

  private void queryKeptRows() {
    if (cluster.table().rollups().built().stream().anyMatch(StoredRollup::keepsRows)) {
      Question any = Question.random(world);
      if (any.kind() != Question.Kind.TOP_KEYS) {
        var _ =
            cluster
                .any(RouterMember.class)
                .ask(
                    new Question(
                        any.kind(), any.range(), world.between(1, Table.KEYS), any.live()));
      }
    }
  }

  private int anySource() {
    int drawn = sources.nextInt(cluster.broker.partitions() + producers.size());
    return drawn < producers.size() ? Row.FIRST_PRODUCER + drawn : drawn - producers.size();
  }

  private void replace() {
    int from = world.between(0, 1);
    Interval interval = Table.hours(from, world.between(from + 1, Table.HOURS));
    Correction correction =
        new Correction(
            interval, 1L << (corrections++ % 40), world.oneOf(List.of(0, 0, 0, 0, 7, 11, 13, 1)));
    switch (world.between(0, 3)) {
      case 0 -> cluster.submitJob(Correction.compaction(interval));
      case 1 -> cluster.submitJob(ColumnUser.isIn(world) ? correction.asUpdate() : correction);
      default -> {
        backfills.add(new Backfill(cluster, correction, world.between(1, 3)));
        backfills.getLast().start(world.oneOf(List.of(Backfill.Input.values())));
      }
    }
  }

  private void alterTable() {
    widened |= world.chance(0.3);
    TableSchema first = cluster.shape.schema();
    List<String> clusterBy =
        first.hasIdentity() ? first.clusterBy() : world.oneOf(Table.SORT_ORDERS);
    TableSchema schema =
        Table.schemaFor(world, clusterBy, world.chance(0.5), widened).uniqueBy(first.unique());
    if (!schema.keepsRowsOf(cluster.table().schema())) {
      // A router would wait for it. Here the change may come too early, and a later one succeeds.
      cluster.clientMetadata.settle(
          new Command.HandOver(world.random.nextLong(), Table.NAME, Table.STREAM),
          outcome -> {
            long delay = world.between(0, 1_000) * World.MILLI;
            if (cluster.weather == Weather.CALM && outcome instanceof Outcome.Done(long flush)) {
              putAfterFlush(flush, world.now() + delay, schema);
            } else {
              world.after(delay, () -> putTable(schema));
            }
          });
    } else {
      putTable(schema);
    }
  }

  /** The stream pauses until the change, so a user who dawdled would itself make rows late. */
  private void putAfterFlush(long flush, long atLatest, TableSchema schema) {
    if (cluster.table().flushing(flush) && world.now() < atLatest) {
      world.after(World.MILLI, () -> putAfterFlush(flush, atLatest, schema));
    } else {
      putTable(schema);
    }
  }

  private void putTable(TableSchema schema) {
    cluster.clientMetadata.settle(
        new Command.PutTable(world.random.nextLong(), Table.NAME, schema),
        _ -> world.count("tables altered"));
  }
}
