package io.varve.bench.load;

import io.varve.bench.workload.Query;

/** A dashboard query on its way. One I/O thread owns it. */
final class Call {
  final Query query;
  final long due;
  long sent;
  int attempts;

  /** The router's latest commit when this was sent, which its answer must not fall behind. */
  Router.Seen seen = Router.Seen.NOTHING;

  Call(Query query, long due) {
    this.query = query;
    this.due = due;
    this.sent = due;
  }
}
