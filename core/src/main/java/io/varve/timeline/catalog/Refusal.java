package io.varve.timeline.catalog;

import io.varve.timeline.command.Outcome;

/** Ends a command, and undoes what it had changed. See {@link State#attempt}. */
final class Refusal extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final Outcome.Reason reason;

  Refusal(Outcome.Reason reason, String message) {
    super(message, null, false, false);
    this.reason = reason;
  }

  static Refusal invalid(String message) {
    return new Refusal(Outcome.Reason.INVALID, message);
  }

  static Refusal conflict(String message) {
    return new Refusal(Outcome.Reason.CONFLICT, message);
  }

  static Refusal notFound(String message) {
    return new Refusal(Outcome.Reason.NOT_FOUND, message);
  }

  /** Refuses a count that is past its bound. */
  static void limit(long count, long bound, String what) {
    if (count > bound) {
      throw new Refusal(Outcome.Reason.LIMIT, "Too many " + what + ": the limit is " + bound);
    }
  }

  Outcome.Refused outcome() {
    return new Outcome.Refused(reason, String.valueOf(getMessage()));
  }
}
