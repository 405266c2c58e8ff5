package io.varve.bench.load;

import io.varve.bench.check.Receipt;

/** A request on its way. One I/O thread owns it. */
final class Call<T> {
  final T subject;
  final long due;
  long sent;
  int attempts;

  /** The position of the router that has it. */
  int router;

  /** The router's latest commit when this was sent, which its answer must not fall behind. */
  Router.Seen seen = Router.Seen.NOTHING;

  Call(T subject, long due) {
    this.subject = subject;
    this.due = due;
    this.sent = due;
  }

  Receipt failed(String why, long now) {
    return new Receipt(due, sent, now, why, -1, false, false, 0);
  }
}
