package io.varve.bench.chaos;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;

import io.varve.bench.chaos.Episode.Fault;
import io.varve.bench.chaos.Violations.Violation;
import io.varve.bench.check.Ledger;
import io.varve.bench.check.Receipt;
import io.varve.bench.load.Target.Rewritten;
import io.varve.bench.load.Turn;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;

/** Tells what a run crossed, and which promises held. */
record ChaosReport(List<Episode> episodes, List<Traffic> traffic, Violations violations) {
  private static final int EXAMPLES = 8;

  /** If the run did not reach its final checks, no promise is said to have held. */
  void print(PrintWriter out, boolean checked) {
    List<Fault> faults = episodes.stream().flatMap(it -> it.faults().stream()).toList();
    String kinds =
        faults.stream()
            .collect(groupingBy(Fault::action, TreeMap::new, counting()))
            .entrySet()
            .stream()
            .map(count -> count.getKey() + " " + count.getValue())
            .collect(joining(", "));
    out.printf("%nfaults %d in %d episodes: %s%n", faults.size(), episodes.size(), kinds);
    traffic.forEach(each -> print(each, out));
    out.println();
    for (Promise promise : Promise.values()) {
      List<Violation> broken = violations.of(promise);
      out.printf(
          "%-6s %s%n", !broken.isEmpty() ? "BROKEN" : checked ? "held" : "?", promise.text());
      broken.stream()
          .limit(EXAMPLES)
          .forEach(it -> out.printf("       at %.1f s: %s%n", it.time() / 1e9, it.what()));
      if (broken.size() > EXAMPLES) {
        out.printf("       and %d more%n", broken.size() - EXAMPLES);
      }
    }
    out.flush();
  }

  /** One line for each query and replace, in seconds of the run. */
  void writeRecord(Path file) {
    try (PrintWriter out = new PrintWriter(Files.newBufferedWriter(file))) {
      episodes.forEach(out::println);
      for (Traffic each : traffic) {
        for (Turn turn : each.load().turns()) {
          out.printf("%.3f %s %s%n", each.runTime(turn.span().start()) / 1e9, each.table(), turn);
        }
        for (Receipt receipt : each.receipts()) {
          out.printf("%.3f %s %s%n", each.runTime(receipt.sent()) / 1e9, each.table(), receipt);
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void print(Traffic each, PrintWriter out) {
    Ledger ledger = each.load().ledger();
    List<Receipt> receipts = each.receipts();
    List<Rewritten> replaces =
        each.load().turns().stream()
            .map(Turn::result)
            .filter(Objects::nonNull)
            .filter(result -> result.error() == null)
            .toList();
    out.printf(
        "%s: events %d, %s, replaces %d, upgrades %d, carried %d%n",
        each.table(),
        ledger.sent() - ledger.events().layout().historyRows(),
        each.streamed()
            ? "handoffs " + each.handoffs()
            : "batches " + each.load().pushWaits().size(),
        replaces.size(),
        replaces.stream().mapToLong(Rewritten::upgraded).sum(),
        replaces.stream().mapToLong(Rewritten::carried).sum());
    out.printf(
        "%s: queries %d, wrong %d, failed %d, stale %d, partial %d%n",
        each.table(),
        receipts.size(),
        ledger.findings().wrong().size(),
        receipts.stream().filter(Receipt::failed).count(),
        receipts.stream().filter(Receipt::stale).count(),
        receipts.stream().filter(Receipt::partial).count());
  }
}
