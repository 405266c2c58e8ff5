package io.varve.audit;

import io.varve.audit.History.Span;
import io.varve.audit.History.Trouble;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * What clients saw in each episode, and the verdict.
 *
 * @param totals lines about the whole run
 */
record Report(Collection<Span> spans, List<Query> queries, List<String> totals, Verdict verdict) {
  /** How a query went, apart from its rows. */
  record Query(long sent, long received, boolean failed, boolean stale, boolean partial) {}

  /** Prints it, saves it beside the record, and tells whether every promise held. */
  boolean write(Path dir, Stream<?> record) {
    List<String> lines = new ArrayList<>();
    lines.add(
        "%n%-42s %7s %8s %7s %7s %7s %8s %8s"
            .formatted("", "seconds", "queries", "failed", "stale", "partial", "p99 ms", "max ms"));
    spans.stream()
        .filter(span -> !List.of(Trouble.ROUTER_OUT, Trouble.STORE_PAUSED).contains(span.trouble()))
        .sorted(Comparator.comparingLong(Span::from))
        .forEach(span -> addRow(span, lines));
    lines.add("");
    lines.addAll(totals);
    lines.add("\n" + verdict.summary());
    lines.forEach(System.out::println);
    save(dir.resolve("report.log"), lines.stream());
    save(dir.resolve("record.log"), Stream.concat(spans.stream(), record));
    save(
        dir.resolve("breaches.log"),
        verdict.broken().stream()
            .flatMap(p -> verdict.evidence(p).stream().map(line -> p + " " + line)));
    Tasks.say(verdict.broken().isEmpty() ? "PASSED" : "FAILED " + verdict.broken());
    return verdict.broken().isEmpty();
  }

  private static void save(Path file, Stream<?> lines) {
    try {
      Files.write(file, lines.map(Object::toString).toList());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void addRow(Span span, List<String> lines) {
    List<Query> inside = queries.stream().filter(it -> span.overlaps(it.sent, it.sent)).toList();
    long[] millis = inside.stream().mapToLong(it -> it.received - it.sent).sorted().toArray();
    if (millis.length > 0) {
      lines.add(
          "%-42s %7.1f %8d %7d %7d %7d %8d %8d"
              .formatted(
                  span.name(),
                  (span.to() - span.from()) / 1000.0,
                  millis.length,
                  count(inside, Query::failed),
                  count(inside, Query::stale),
                  count(inside, Query::partial),
                  millis[(int) (millis.length * 0.99)],
                  millis[millis.length - 1]));
    }
  }

  private static long count(List<Query> queries, Predicate<Query> test) {
    return queries.stream().filter(test).count();
  }
}
