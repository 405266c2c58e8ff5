package io.varve.router.scatter;

import io.varve.cluster.api.ScanRequest;
import io.varve.query.exec.CompiledSelect;
import io.varve.timeline.TableView;

/** The router's choice of slots, for tests of stores. */
public final class SlotsToAsk {
  private SlotsToAsk() {}

  public static long of(TableView table, CompiledSelect select, ScanRequest.Query query) {
    return new AskedSlots().of(table, select, query, select.timeRange(query.params()));
  }
}
