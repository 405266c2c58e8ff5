package io.varve.router.scatter;

import io.varve.base.Loop;
import io.varve.cluster.api.SuspectApi.SuspectScan;
import java.util.Set;
import java.util.concurrent.Executor;

/**
 * What all of a router's queries share.
 *
 * @param mergers merge the replies of a query that needs several stores
 * @param suspects the latest scans that stores have said take much of their memory
 */
record ScatterContext(
    Loop loop, Snapshots snapshots, Brake brake, Executor mergers, Set<SuspectScan> suspects) {

  Stores stores() {
    return snapshots.stores();
  }
}
