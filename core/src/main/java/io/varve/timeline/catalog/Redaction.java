package io.varve.timeline.catalog;

import io.varve.timeline.Job;
import io.varve.timeline.JobSpec;
import io.varve.timeline.command.Outcome;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Takes out of the catalog's records whatever may quote the rows of a table. */
final class Redaction {
  private static final Pattern ENDING = Pattern.compile("Replace [0-9]+ has ended: ");

  private Redaction() {}

  static void apply(State state, String table) {
    for (Job job : state.jobs) {
      if (mayRead(job.spec(), table)) {
        state.jobs = state.jobs.with(job.redacted());
      }
    }
    // An ending outlives its job's record, so nothing says whose it is.
    state.endedLocks = state.endedLocks.map(Redaction::withoutReason);
    state.requests = state.requests.map(Redaction::withoutReason);
  }

  static boolean mayRead(JobSpec spec, String table) {
    if (spec.table().equals(table)) {
      return true;
    }
    String statement = spec.statement();
    return !spec.compaction()
        && spec.kind() != JobSpec.Kind.UNDO
        && (statement == null
            || statement.length() >= JobSpec.MAX_STATEMENT_CHARS - 1
            || names(statement, table));
  }

  private static boolean names(String statement, String table) {
    return Pattern.compile("(?i)(?<!\\w)" + Pattern.quote(table) + "(?!\\w)")
        .matcher(statement)
        .find();
  }

  private static Outcome withoutReason(Outcome outcome) {
    if (outcome instanceof Outcome.Refused refused) {
      Matcher ending = ENDING.matcher(refused.message());
      if (ending.lookingAt()) {
        return new Outcome.Refused(refused.reason(), ending.group() + "its reason was erased");
      }
    }
    return outcome;
  }
}
