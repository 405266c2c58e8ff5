package io.varve.timeline.catalog;

import static java.util.Objects.requireNonNull;

import io.varve.base.ErrorCode;
import io.varve.timeline.Arrival;
import io.varve.timeline.BackfillCut;
import io.varve.timeline.BackfillCuts;
import io.varve.timeline.TableView;
import io.varve.timeline.catalog.RequestBook.Request;
import io.varve.timeline.catalog.RequestBook.Start;
import io.varve.timeline.command.Command;
import io.varve.timeline.command.Outcome;
import io.varve.timeline.command.RequestKey;
import io.varve.timeline.command.RequestKey.Kind;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The one rule for every {@code requestId} and {@code backfillId}. From its first try on, it is
 * bound to its contents, its cut and its outcome.
 */
record RequestRules(State state) {
  Outcome recall(Command.RecallRequest command) {
    RequestKey key = command.key();
    Request request = bound(key);
    Start start = request.start();
    if (start == null) {
      return requireNonNull(request.outcome());
    }
    Long firstTriedAt = command.firstTriedAt();
    Outcome.Recalled ending = command.ending();
    if (ending != null && start.lock() == 0) {
      new InsertRules(state).requireNoneUnsealed(key);
      put(key.kind(), request.ended(0, ending));
    } else if (firstTriedAt != null && start.arrival() == 0) {
      put(key.kind(), request.at(request.table(), start.backdatedTo(firstTriedAt)));
    }
    // It is returned and not thrown, because the id must stay bound.
    return Refusal.notFound("That request has no outcome yet").outcome();
  }

  Outcome attempt(Command.Try command, LockRules locks, Function<Command, Outcome> decide) {
    RequestKey key = command.key();
    Request request = bound(key);
    Start start = request.start();
    if (start == null) {
      Outcome.Recalled first = requireNonNull(request.outcome());
      if (first.refusal() != null || command.bare() instanceof Command.AnnounceBackfill) {
        throw Refusal.conflict("Another try of this request has ended it");
      }
      return new Outcome.Done(first.commit());
    }
    Command step = command.step();
    return switch (step.bare()) {
      case Command.AnnounceBackfill announce -> {
        TableView table = state.table(announce.table());
        if (request.table() != 0 && request.table() != table.id()) {
          throw Refusal.conflict(
              "The first try with this %s was for an earlier table of that name: use a new one"
                  .formatted(key.kind().idName()));
        }
        long arrival = cut(start, announce, table, locks);
        put(key.kind(), request.at(table.id(), start.holding(arrival, start.lock())));
        yield new Outcome.Done(arrival);
      }
      case Command.DoubtCut doubt -> {
        put(key.kind(), request.at(request.table(), start.backdatedTo(doubt.firstTriedAt())));
        yield decide.apply(step);
      }
      case Command.LockReplace lock -> {
        Outcome outcome = state.attempt(() -> decide.apply(step));
        if (outcome instanceof Outcome.Done(long id)) {
          Arrival arrival = new BackfillCuts(state.table(lock.table())).ofLock(id, 0);
          long cut = arrival == null ? start.arrival() : arrival.id();
          put(key.kind(), request.at(request.table(), start.holding(cut, id)));
        } else {
          locks.awaitRival(lock);
        }
        yield outcome;
      }
      default -> finish(key, request, step, decide);
    };
  }

  /** The records of version 6 are still read, but no longer written. */
  private Outcome finish(
      RequestKey key, Request request, Command step, Function<Command, Outcome> decide) {
    Memory older = state.requestIds;
    Outcome outcome = decide.apply(step);
    state.requestIds = older;
    if (outcome instanceof Outcome.Done(long commit)) {
      long table =
          switch (step.bare()) {
            case Command.SubmitJob job -> state.table(job.spec().table()).id();
            case Command.AlterColumns alter -> state.table(alter.table()).id();
            default -> 0;
          };
      put(key.kind(), request.ended(table, new Outcome.Recalled(commit, null, null)));
    }
    return outcome;
  }

  /** The first try's cut. If that is gone, another serves as long as it hides no later row. */
  private long cut(
      Start start, Command.AnnounceBackfill command, TableView table, LockRules locks) {
    BackfillRules arrivals = new BackfillRules(state);
    long first = start.arrival() != 0 ? start.arrival() : arrivals.cutOfVersion6(command, table);
    if (arrivals.renew(table, first)) {
      return first;
    }
    arrivals.begin(command, table, locks);
    if (first != 0 || start.millis() < state.wallMillis - BackfillCut.STEP_MILLIS) {
      long since = first == 0 ? start.commit() : Math.min(first, start.commit());
      new LateCutRules(state).requireNoneSince(table.name(), state.commit, since);
    }
    return state.commit;
  }

  /** The request's record, which is made at its first try. It refuses what can be no repeat. */
  private Request bound(RequestKey key) {
    String name = key.kind().idName();
    Request request = find(key.kind(), key.id());
    if (request == null) {
      state.requestBooks = state.requestBooks.with(book(key.kind()).admitting(state.now));
      var start = new Start(state.commit, state.wallMillis, 0, 0);
      request = new Request(key.id(), key.contents(), 0, start, null);
      put(key.kind(), request);
    } else if (request.contents() != key.contents()) {
      boolean cuts = request.start() != null && request.start().arrival() != 0;
      throw Refusal.conflict(
          "An earlier request had this %s, and asked for something else: use a new one%s"
              .formatted(name, cuts ? ". That also replaces the rows that have come since" : ""));
    }
    if (request.start() != null) {
      requireUncommitted(request.start().lock());
      request = withOutcomeOfVersion6(key, request);
    }
    long table = request.table();
    if (request.outcome() != null
        && table != 0
        && state.tables.stream().noneMatch(each -> each.id() == table)) {
      throw Refusal.conflict(
          "Commit %d had this %s, and its table has been dropped since: use a new one"
              .formatted(request.outcome().commit(), name));
    }
    return request;
  }

  private void requireUncommitted(long lock) {
    Memory.Memo ending = state.endedLocks.find(lock);
    if (ending != null && ending.outcome() instanceof Outcome.Done(long commit)) {
      throw Refusal.conflict(
          "Replace %d had this backfillId, and is already committed, at commit %d. A new backfillId also replaces the rows that have come since"
              .formatted(lock, commit));
    }
  }

  private Request withOutcomeOfVersion6(RequestKey key, Request request) {
    Memory.Memo memo = state.requestIds.find(key.contents());
    Request known;
    if (memo != null && memo.outcome() instanceof Outcome.Done(long commit)) {
      known = request.ended(memo.seq(), new Outcome.Recalled(commit, null, null));
    } else if (key.kind() == Kind.STATEMENT && new InsertRules(state).wasDoneBy(key)) {
      known = request.ended(0, new Outcome.Recalled(state.commit, null, null));
    } else {
      return request;
    }
    put(key.kind(), known);
    return known;
  }

  /** An id outlasts its job's record, so it must know by itself that no table was filled. */
  void fillingFailed(long job) {
    var queued = new Outcome.Recalled(job, null, null);
    var failed = new Outcome.Recalled(job, null, ErrorCode.BAD_INPUT);
    RequestBook book = book(Kind.STATEMENT);
    Stream.concat(book.newer().stream(), book.older().stream())
        .filter(request -> queued.equals(request.outcome()))
        .findFirst()
        .ifPresent(request -> put(Kind.STATEMENT, request.ended(0, failed)));
  }

  @Nullable Request find(Kind kind, long id) {
    return book(kind).find(id);
  }

  void put(Kind kind, Request request) {
    state.requestBooks = state.requestBooks.with(book(kind).with(request));
  }

  private RequestBook book(Kind kind) {
    RequestBook book = state.requestBooks.find(kind);
    return book != null ? book : new RequestBook(kind, List.of(), List.of(), state.now);
  }
}
