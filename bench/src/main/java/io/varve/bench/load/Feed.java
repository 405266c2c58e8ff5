package io.varve.bench.load;

import tools.jackson.databind.JsonNode;

/** A way for live events to reach the target. It tells the ledger what has been acknowledged. */
interface Feed extends AutoCloseable {
  /** Takes the next event of a lane. Each lane is fed by one thread, in order of index. */
  void send(int lane, int index);

  /** Returns once every event has been acknowledged. */
  void flush();

  /** Throws if an event could not be delivered. */
  void check();

  /** The index below which a lane's events were committed, by a replace's {@code positions}. */
  int cut(int lane, JsonNode positions);

  @Override
  void close();
}
