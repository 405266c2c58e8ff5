package io.varve.audit;

import static java.util.stream.Collectors.groupingBy;

import io.varve.audit.History.Answer;
import io.varve.audit.History.Call;
import io.varve.audit.History.Mode;
import io.varve.audit.History.Span;
import io.varve.audit.History.Trouble;
import io.varve.audit.History.Write;
import io.varve.audit.Stairs.Step;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Checks everything but the rows: statuses, marks, commits and delays, against the faults. */
record ServiceChecks(History history, Verdict verdict) {
  /** The outcomes after which a client is told to send a write again. */
  static final Set<String> TRY_AGAIN = Set.of("0", "429", "503", "504");

  /** The promised 2 s until answers are stale, and time for a confirmation already under way. */
  private static final long STALE_MILLIS = 2500;

  void run() {
    history.observations.forEach(o -> verdict.check(o.promise(), o.held(), o::what));
    history.writes.forEach(this::checkWrite);
    history.answers.parallelStream().forEach(this::checkService);
    List<Answer> planned =
        history.answers.stream().filter(a -> a.status() == 200 && a.mode() != Mode.LOCKED).toList();
    planned.stream()
        .filter(a -> a.call().process() >= 0)
        .collect(groupingBy(a -> a.call().router() + "/" + a.call().process()))
        .values()
        .forEach(this::checkOrder);
    history.spans.stream()
        .filter(span -> span.trouble() == Trouble.NO_QUORUM)
        .forEach(span -> checkStandstill(span, planned));
    if (history.spans.stream().anyMatch(span -> span.trouble() == Trouble.ROLL)) {
      long before = p99In(Trouble.BEFORE_ROLL);
      long during = p99In(Trouble.ROLL);
      verdict.check(
          Promise.ROLLS_ARE_SMOOTH,
          during <= 2 * before,
          () -> "the p99 rose from %d to %d ms".formatted(before, during));
    }
  }

  private long p99In(Trouble trouble) {
    long[] millis =
        history.answers.stream()
            .map(Answer::call)
            .filter(call -> in(call, trouble))
            .mapToLong(call -> call.received() - call.sent())
            .sorted()
            .toArray();
    return millis.length == 0 ? 0 : millis[(int) (millis.length * 0.99)];
  }

  /** Of the queries on one key during a flood, at most a tenth of the flood's share is refused. */
  static void checkNeighbours(List<History> tables, Verdict verdict) {
    List<Answer> all = tables.stream().flatMap(table -> table.answers.stream()).toList();
    double flood = refused(all.stream().filter(a -> a.mode() == Mode.FLOOD));
    for (Span span : tables.getFirst().spans) {
      if (span.trouble() == Trouble.OVERLOAD) {
        verdict.check(Promise.COVERAGE, flood > 0, () -> "none of the flood was refused");
        double neighbours =
            refused(
                all.stream()
                    .filter(a -> a.question().advertiser() != Question.ANY)
                    .filter(a -> span.overlaps(a.call().sent(), a.call().sent())));
        verdict.check(
            Promise.FLOODS_GO_FIRST,
            neighbours <= flood / 10,
            () ->
                "refused: %.3f of the flood, and %.3f of its neighbours"
                    .formatted(flood, neighbours));
      }
    }
  }

  private static double refused(Stream<Answer> answers) {
    return answers.mapToInt(answer -> answer.status() == 429 ? 1 : 0).average().orElse(0);
  }

  private void checkWrite(Write write) {
    boolean retried = TRY_AGAIN.contains(write.outcome());
    if (write.allowed().contains("503")) {
      boolean refused = write.outcome().equals("503") && write.received() - write.sent() <= 10_000;
      verdict.check(Promise.REFUSED_WITHOUT_QUORUM, refused, write::toString);
    } else {
      verdict.check(
          Promise.RETRIES_AND_CONFLICTS,
          retried || write.allowed().contains(write.outcome()),
          write::toString);
    }
    history
        .during(write.sent(), write.sent(), Trouble.NO_QUORUM)
        .filter(span -> write.received() < span.to())
        .ifPresent(_ ->
            verdict.check(
                Promise.REFUSED_WITHOUT_QUORUM, !write.outcome().equals("200"), write::toString));
  }

  private void checkService(Answer answer) {
    Call call = answer.call();
    Supplier<String> evidence =
        () ->
            answer
                + history.episode(call.sent(), call.received()).map(Span::name).orElse("healthy");
    boolean answered = answer.status() == 200;
    if (answered && call.ownWrite() > 0) {
      verdict.check(Promise.READ_YOUR_WRITES, answer.commit() >= call.ownWrite(), evidence);
    }
    boolean routerOut =
        history.spans.stream()
            .anyMatch(s ->
                s.trouble() == Trouble.ROUTER_OUT
                    && s.name().equals(call.router())
                    && s.overlaps(call.sent(), call.received()));
    if (routerOut || in(call, Trouble.CUT)) {
      return;
    }
    if (in(call, Trouble.COLD_START)) {
      verdict.check(
          Promise.CLEAN_COLD_START, answered && !answer.stale() && !answer.partial(), evidence);
    } else if (in(call, Trouble.MAJORITY)) {
      // Waiting for a given commit, or reading under a lock, may need the leader.
      if (call.ownWrite() == 0 && answer.mode() != Mode.LOCKED) {
        verdict.check(Promise.SERVED_WITHOUT_QUORUM, answered, evidence);
      }
    } else if (in(call, Trouble.STORAGE) || in(call, Trouble.SLOW_STORAGE)) {
      if (call.ownWrite() == 0 && answer.mode() != Mode.LOCKED) {
        verdict.check(Promise.SERVED_WITHOUT_STORAGE, answered, evidence);
      }
      if (!in(call, Trouble.ONE_WRITER)) {
        verdict.check(Promise.PARTIAL_ONLY_FOR_WRITERS, !answer.partial(), evidence);
      }
    } else {
      if (in(call, Trouble.OVERLOAD)) {
        verdict.check(Promise.REFUSED_NOT_TIMED_OUT, answered || answer.status() == 429, evidence);
      } else {
        verdict.check(Promise.NO_FAILED_QUERY, answered, evidence);
      }
      verdict.check(Promise.STALE_ONLY_WHEN_CUT_OFF, !answer.stale(), evidence);
      if (!in(call, Trouble.ONE_WRITER)) {
        verdict.check(Promise.PARTIAL_ONLY_FOR_WRITERS, !answer.partial(), evidence);
      }
    }
    if (in(call, Trouble.STORE_PAUSED) && answer.mode() != Mode.LOCKED) {
      verdict.check(Promise.HEDGED_READS, call.received() - call.sent() <= 1000, evidence);
    }
  }

  private void checkOrder(List<Answer> ofOneProcess) {
    Stairs given =
        new Stairs(
            ofOneProcess.stream().map(a -> new Step(a.call().received(), a.commit())).toList());
    for (Answer answer : ofOneProcess) {
      long earlier = given.floor(answer.call().sent() - 1);
      verdict.check(
          Promise.COMMIT_NEVER_FALLS,
          answer.commit() >= earlier,
          () -> answer + "after " + earlier);
    }
  }

  /** Without quorum every answer is marked, and the commit, which allocations raise too, stands. */
  private void checkStandstill(Span span, List<Answer> answers) {
    List<Answer> inside =
        answers.stream()
            .filter(a ->
                a.call().sent() > span.from() + STALE_MILLIS && a.call().received() < span.to())
            .toList();
    inside.forEach(
        a -> verdict.check(Promise.SERVED_WITHOUT_QUORUM, a.stale(), () -> a + "is not marked"));
    // Routers that missed the last commits get them from peers "within seconds".
    long settled =
        answers.stream()
            .filter(a -> a.call().sent() < span.from() + 5000 && a.call().received() < span.to())
            .mapToLong(Answer::commit)
            .max()
            .orElse(0);
    inside.forEach(a ->
        verdict.check(
            Promise.REFUSED_WITHOUT_QUORUM, a.commit() <= settled, () -> a + "is past " + settled));
  }

  private boolean in(Call call, Trouble trouble) {
    return history.during(call, trouble).isPresent();
  }
}
