package io.varve.audit;

import io.varve.audit.History.Answer;
import io.varve.audit.History.Span;
import io.varve.audit.History.Trouble;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Prints what clients saw in each episode and the verdict, and saves the record. */
final class Report {
  private Report() {}

  static void write(Path dir, List<History> tables, Verdict verdict) throws IOException {
    Collection<Span> spans = tables.getFirst().spans;
    List<Answer> answers = tables.stream().flatMap(table -> table.answers.stream()).toList();
    System.out.printf(
        "%n%-42s %7s %8s %7s %7s %7s %8s %8s%n",
        "", "seconds", "queries", "failed", "stale", "partial", "p99 ms", "max ms");
    spans.stream()
        .filter(span -> !List.of(Trouble.ROUTER_OUT, Trouble.STORE_PAUSED).contains(span.trouble()))
        .sorted(Comparator.comparingLong(Span::from))
        .forEach(span -> print(span, answers));
    System.out.println("\n" + verdict.summary());
    Stream<?> record =
        Stream.concat(
            spans.stream(),
            tables.stream()
                .flatMap(table -> Stream.of(table.replaces, table.writes, table.answers))
                .flatMap(Collection::stream));
    Files.write(dir.resolve("record.log"), record.map(Object::toString).toList());
    Files.write(
        dir.resolve("breaches.log"),
        verdict.broken().stream()
            .flatMap(p -> verdict.evidence(p).stream().map(line -> p + " " + line))
            .toList());
  }

  private static void print(Span span, Collection<Answer> all) {
    List<Answer> answers =
        all.stream().filter(a -> span.overlaps(a.call().sent(), a.call().sent())).toList();
    long[] millis =
        answers.stream().mapToLong(a -> a.call().received() - a.call().sent()).sorted().toArray();
    if (millis.length > 0) {
      System.out.printf(
          "%-42s %7.1f %8d %7d %7d %7d %8d %8d%n",
          span.name(),
          (span.to() - span.from()) / 1000.0,
          millis.length,
          count(answers, a -> a.status() != 200),
          count(answers, Answer::stale),
          count(answers, Answer::partial),
          millis[(int) (millis.length * 0.99)],
          millis[millis.length - 1]);
    }
  }

  private static long count(List<Answer> answers, Predicate<Answer> test) {
    return answers.stream().filter(test).count();
  }
}
