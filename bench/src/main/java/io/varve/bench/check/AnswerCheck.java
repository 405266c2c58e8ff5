package io.varve.bench.check;

import static java.util.stream.Collectors.groupingBy;

import io.varve.bench.workload.Dimension;
import io.varve.bench.workload.Events;
import io.varve.bench.workload.QueryShape;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ForkJoinTask;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Checks every cell of every dashboard answer: it holds at least the events that were acknowledged
 * 5 s before it was asked, and at most those sent before it arrived. Where none is in flight, that
 * is one exact value. The work is split by the values of one dimension, and runs on all cores.
 */
final class AnswerCheck {
  /** So the busiest key of a long run may have room for only one shape at a time. */
  private static final long BYTES_FOR_A_ROW_AND_SHAPE = 32;

  private final Ledger ledger;
  private final Events events;
  private final ShapeCheck.Edges edges;
  private final List<Answer> answers;

  AnswerCheck(Ledger ledger, Floors floors) {
    this.ledger = ledger;
    this.events = ledger.events();
    this.answers = ledger.answers().stream().filter(answer -> answer.cells() != null).toList();
    this.edges =
        new ShapeCheck.Edges(
            Edge.lower(ledger, answers, floors::fresh),
            Edge.lower(ledger, answers, floors::firm),
            Edge.upper(ledger, answers));
  }

  void run() {
    answers.stream()
        .collect(groupingBy(answer -> splitBy(answer.query().shape())))
        .forEach(this::checkSplitBy);
  }

  /** A dimension in which all rows of any one cell agree, if there is one. */
  private static Optional<Dimension> splitBy(QueryShape shape) {
    return Stream.concat(shape.drawn().stream(), shape.groups().stream()).findFirst();
  }

  private void checkSplitBy(Optional<Dimension> dimension, List<Answer> some) {

    // A query that draws no value concerns every shard, and is listed under -1.
    Map<Integer, List<Answer>> byShard =
        some.stream()
            .collect(
                groupingBy(answer -> {
                  int[] values = answer.query().values();
                  return values.length == 0 ? -1 : Shard.of(values[0]);
                }));
    int shards = dimension.isPresent() ? Shard.COUNT : 1;
    int rounds = Math.ceilDiv(ledger.sent(), eventsPerRound());
    for (int i = 0; i < Math.min(rounds, shards); i++) {
      int round = i;
      var parts =
          Shard.split(
              events, dimension.orElse(null), ledger.sent(), shard -> shard % rounds == round);
      List<ForkJoinTask<?>> tasks = new ArrayList<>();
      for (int shard = round; shard < shards; shard += rounds) {
        int number = shard;
        tasks.add(ForkJoinTask.adapt(() -> checkShard(number, parts.get(number), byShard)).fork());
      }
      tasks.forEach(ForkJoinTask::join);
    }
  }

  /**
   * The indexes of one round's shards take a sixth of the heap at most, as far as those are even.
   */
  private static int eventsPerRound() {
    return (int) Math.min(Integer.MAX_VALUE, Runtime.getRuntime().maxMemory() / 6 / Integer.BYTES);
  }

  private void checkShard(
      int number, List<IntArrayList> parts, Map<Integer, List<Answer>> byShard) {

    Map<String, List<Answer>> byShape =
        Stream.of(number, -1)
            .flatMap(key -> byShard.getOrDefault(key, List.of()).stream())
            .collect(groupingBy(answer -> answer.query().shape().name()));
    if (!byShape.isEmpty()) {
      Shard shard = new Shard(events, parts);
      List<List<Answer>> shapes = List.copyOf(byShape.values());
      List<Folds> folds = shapes.stream().map(same -> Folds.of(same, ledger.backfills())).toList();
      shard.foldHistory(folds);
      IntStream each = IntStream.range(0, shapes.size());
      long bytes = BYTES_FOR_A_ROW_AND_SHAPE * shard.indexes.length * shapes.size();
      (bytes > Runtime.getRuntime().maxMemory() / 4 ? each : each.parallel())
          .forEach(
              i -> new ShapeCheck(ledger, shard, number, folds.get(i), shapes.get(i)).run(edges));
    }
  }
}
