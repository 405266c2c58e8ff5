package io.varve.bench.check;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.groupingBy;

import io.varve.bench.workload.Dimension;
import io.varve.bench.workload.Events;
import io.varve.bench.workload.QueryShape;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ForkJoinTask;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Checks every cell of every dashboard answer: it holds at least the events that were acknowledged
 * 5 s before it was asked, and at most those sent before it arrived. Where none is in flight, that
 * is one exact value.
 *
 * <p>Answers come in rounds. A round makes the events that it needs again, split by the values of
 * one dimension, and leaves the next one the sums of the {@link Bulk}.
 */
final class AnswerCheck {
  /** The filters of one shape in one shard. */
  private record Part(QueryShape shape, int shard) {}

  /** Some answers of one shape, and the cuts of their filters. */
  private record Asked(Map<Long, List<Pending>> byFilter, Map<Long, Cuts> cuts, List<Pending> all) {
    static Asked of(QueryShape shape, List<Pending> answers, Round round) {
      Map<Long, List<Pending>> byFilter = answers.stream().collect(groupingBy(Pending::filter));
      Map<Long, Cuts> cuts = new HashMap<>();
      byFilter.forEach((filter, its) -> cuts.put(filter, new Cuts(shape, its, round)));
      // Each sweep sorts them by a mark, which is quick from here.
      List<Pending> all = new ArrayList<>(answers);
      all.sort(Comparator.comparingInt(Pending::upper));
      return new Asked(byFilter, cuts, all);
    }
  }

  private final Ledger ledger;
  private final Events events;
  private final long mostCarriedBytes;
  private Bulk bulk;
  private Map<Part, Map<Long, Carried>> carried = new ConcurrentHashMap<>();

  AnswerCheck(Ledger ledger, long mostCarriedBytes) {
    this.ledger = ledger;
    this.events = ledger.events();
    this.mostCarriedBytes = mostCarriedBytes;
    this.bulk = new Bulk(events, List.of());
  }

  /** The bulk as these backfills leave it. */
  Bulk bulk(List<Backfill> backfills) {
    if (!bulk.isUntouchedBy(backfills)) {
      bulk = new Bulk(events, backfills);
      carried.clear();
    }
    return bulk;
  }

  long carriedBytes() {
    return carried.values().stream()
        .flatMap(byFilter -> byFilter.values().stream())
        .mapToLong(Carried::bytes)
        .sum();
  }

  /**
   * Checks one round.
   *
   * @param nextLimit an index that few later answers will have a mark below, or {@link Round#LAST}
   */
  void run(List<Pending> answers, int nextLimit) {
    if (answers.isEmpty()) {
      return;
    }
    List<Backfill> backfills = ledger.backfills();
    int limit = bulk(backfills).limit();
    Round round =
        new Round(
            bulk, nextLimit == Round.LAST ? nextLimit : Math.max(limit, nextLimit), backfills);
    Run run = new Run(round, answers);
    answers.stream().collect(groupingBy(answer -> answer.query().shape())).entrySet().stream()
        .collect(groupingBy(ofShape -> splitBy(ofShape.getKey())))
        .forEach(run::checkSplitBy);
    carried = run.next;
    if (!round.isLast()) {
      bulk.extendTo(round.nextLimit());
    }
  }

  /** A dimension in which all rows of any one cell agree, if there is one. */
  private static Optional<Dimension> splitBy(QueryShape shape) {
    return Stream.concat(shape.drawn().stream(), shape.groups().stream()).findFirst();
  }

  /**
   * The indexes of one pass's shards take a sixth of the heap at most, as far as those are even.
   */
  private static long eventsPerPass() {
    return Runtime.getRuntime().maxMemory() / 6 / Integer.BYTES;
  }

  /** The work of one round. */
  private final class Run {
    final Map<Part, Map<Long, Carried>> next = new ConcurrentHashMap<>();

    private final Round round;
    private final ShapeCheck.Edges edges;
    private final int limit;
    private final AtomicLong room = new AtomicLong(mostCarriedBytes);

    Run(Round round, List<Pending> answers) {
      this.round = round;
      List<Backfill> backfills = round.backfills();
      edges =
          new ShapeCheck.Edges(
              Edge.lower(events, backfills, answers, Pending::fresh),
              Edge.lower(events, backfills, answers, Pending::firm),
              Edge.upper(events, backfills, answers));
      limit =
          answers.stream()
              .mapToInt(answer -> Math.max(answer.fresh(), answer.upper()))
              .reduce(round.nextLimit(), Math::max);
    }

    void checkSplitBy(
        Optional<Dimension> dimension, List<Map.Entry<QueryShape, List<Pending>>> shapes) {
      int shards = dimension.isPresent() ? Shard.COUNT : 1;
      Map<Part, Asked> asked = new ConcurrentHashMap<>();
      shapes.parallelStream().forEach(its -> plan(its.getKey(), its.getValue(), shards, asked));
      Needed needed = new Needed(events, dimension.orElse(null), bulk, limit);
      asked.forEach((part, its) -> askForUncarried(part, its, needed));
      int passes = Math.clamp(Math.ceilDiv(needed.estimate(), eventsPerPass()), 1, shards);
      List<QueryShape> all = shapes.stream().map(Map.Entry::getKey).toList();
      for (int i = 0; i < passes; i++) {
        int pass = i;
        List<Shard> split = needed.split(shard -> shard % passes == pass);
        // The busiest values come first, and must not be left for last.
        var waiting = new AtomicInteger(pass);
        Runnable worker =
            () -> {
              for (int number; (number = waiting.getAndAdd(passes)) < shards; ) {
                checkShard(number, split.get(number), all, asked);
              }
            };
        ForkJoinTask.invokeAll(
            Stream.generate(() -> ForkJoinTask.adapt(worker))
                .limit(Runtime.getRuntime().availableProcessors())
                .toList());
      }
    }

    /** A query that draws no value concerns every shard. */
    private void plan(QueryShape shape, List<Pending> answers, int shards, Map<Part, Asked> asked) {
      if (shape.drawn().isEmpty()) {
        Asked same = Asked.of(shape, answers, round);
        IntStream.range(0, shards).forEach(shard -> asked.put(new Part(shape, shard), same));
        return;
      }
      Map<Integer, List<Pending>> byShard =
          answers.stream().collect(groupingBy(answer -> Shard.of(answer.query().values()[0])));
      IntStream.range(0, shards)
          .parallel()
          .forEach(shard ->
              asked.put(
                  new Part(shape, shard),
                  Asked.of(shape, byShard.getOrDefault(shard, List.of()), round)));
    }

    /** Also forgets the sums that this round's answers cannot use. */
    private void askForUncarried(Part part, Asked asked, Needed needed) {
      Map<Long, Carried> have = carried.computeIfAbsent(part, _ -> new HashMap<>());
      asked
          .cuts()
          .forEach((filter, cuts) -> {
            if (!cuts.allowsCarried || !have.containsKey(filter)) {
              have.remove(filter);
              needed.addBulkOf(
                  requireNonNull(asked.byFilter().get(filter)).getFirst().query(), part.shard());
            }
          });
    }

    private void checkShard(
        int number, Shard shard, List<QueryShape> shapes, Map<Part, Asked> asked) {
      List<Folds> folds =
          shapes.stream()
              .map(shape -> new Part(shape, number))
              .map(part -> start(part, requireNonNull(asked.get(part))))
              .filter(its -> !its.filters().isEmpty())
              .toList();
      if (folds.isEmpty()) {
        return;
      }
      shard.fold(folds);
      folds.parallelStream()
          .forEach(its -> {
            Part part = new Part(its.shape, number);
            SeriesTable table = new SeriesTable(its);
            new ShapeCheck(ledger, number, table)
                .run(requireNonNull(asked.remove(part)).all(), edges);
            if (!round.isLast()) {
              next.put(part, Carried.of(table, round, room));
            }
          });
    }

    /** Filters that nobody asked about in this round are carried on as well. */
    private Folds start(Part part, Asked asked) {
      Map<Long, Carried> have = requireNonNull(carried.remove(part));
      Map<Long, Cuts> cuts = new HashMap<>(asked.cuts());
      if (round.isLast()) {
        have.keySet().retainAll(cuts.keySet());
      } else {
        Cuts unasked = new Cuts(part.shape(), List.of(), round);
        have.keySet().forEach(filter -> cuts.putIfAbsent(filter, unasked));
      }
      Folds folds = new Folds(part.shape(), cuts, round);
      have.forEach(folds::resume);
      return folds;
    }
  }
}
