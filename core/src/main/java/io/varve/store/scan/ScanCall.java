package io.varve.store.scan;

import io.varve.base.Suspects;
import io.varve.cluster.api.ScanRequest;
import io.varve.store.admission.Ticket;

/** A request while a store holds it. */
record ScanCall(ScanRequest request, long arrivedAtNanos, Ticket ticket, Suspects.Work work) {
  ScanRequest.Query query() {
    return request.query();
  }
}
