package io.varve.bench.report;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import io.varve.bench.check.Answer;
import io.varve.bench.check.Receipt;
import io.varve.bench.load.Span;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * The answers that waited for object storage, apart from the others and from the queries that were
 * lost.
 *
 * @param cached by kind, the timed answers that did not wait
 * @param fetched by kind, those that did
 * @param requests that all stores made for queries, a second
 * @param megabytes that those brought, a second
 * @param workingSetMegabytes of all stores, or 0 if they do not say
 * @param parts the warm-up, the timed part, and each surge with the calm after it
 */
public record Fetching(
    Map<String, Latency> cached,
    Map<String, Latency> fetched,
    long requests,
    long megabytes,
    long workingSetMegabytes,
    List<Part> parts) {

  /** The queries that were due in a part of the run. Those that were lost are counted by kind. */
  public record Part(
      String name,
      Latency cached,
      Latency fetched,
      Map<String, Long> refused,
      Map<String, Long> timedOut,
      Map<String, Long> failed) {
    static Part of(String name, Span span, List<Answer> all) {
      List<Answer> due =
          all.parallelStream().filter(each -> span.contains(each.receipt().due())).toList();
      return new Part(
          name,
          Latency.of(due.parallelStream().map(Answer::receipt).filter(Fetching::wasCached)),
          Latency.of(due.parallelStream().map(Answer::receipt).filter(Receipt::fetched)),
          byKind(due, Receipt::refused),
          byKind(due, Receipt::timedOut),
          byKind(due, each -> each.failed() && !each.refused() && !each.timedOut()));
    }

    private static Map<String, Long> byKind(List<Answer> answers, Predicate<Receipt> counted) {
      return answers.parallelStream()
          .filter(each -> counted.test(each.receipt()))
          .collect(groupingBy(each -> each.query().shape().name(), TreeMap::new, counting()));
    }
  }

  static boolean wasCached(Receipt receipt) {
    return !receipt.failed() && !receipt.fetched();
  }
}
