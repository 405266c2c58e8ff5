package io.varve.client;

import io.varve.base.ErrorCode;
import io.varve.base.Interval;
import io.varve.base.VarveException;
import java.util.Map;

/**
 * Which table a name stands for, as the metadata leader has just confirmed.
 *
 * @param cluster the cluster's id
 * @param id never reused in that cluster
 * @param commit holds everything that was acknowledged before the question
 * @param openFrom no later replace gives a bucket a lower version
 */
record TableNow(String cluster, long id, long commit, long openFrom) {
  static TableNow of(Api api, String table) {
    return api.patiently(() -> of(api.get(pathOf(table))));
  }

  /** The router's own view, even without a quorum. Its commit is 0 if it had to be waited for. */
  static TableNow lastKnown(Api api, String table) {
    return api.patiently(() -> {
      boolean waited = api.hasWaited();
      TableNow seen = of(api.send("GET", pathOf(table), null).json());
      return waited ? new TableNow(seen.cluster, seen.id, 0, seen.openFrom) : seen;
    });
  }

  private static String pathOf(String table) {
    return Api.tablePath(table) + "/timeline?interval=" + new Interval(0, 1);
  }

  private static TableNow of(Json shown) {
    if (shown.get("cluster").value() == null) {
      throw new VarveException(
          ErrorCode.UNAVAILABLE,
          "The router has yet to join its cluster, or is of an older release than this command");
    }
    return new TableNow(
        shown.get("cluster").text(),
        shown.get("tableId").number(),
        shown.get("commit").number(),
        shown.get("openFrom").number());
  }

  /** The query context that reads the acknowledged rows of a commit, or of a later one. */
  static Map<String, Object> atLeast(long commit) {
    return Map.of("live", false, "minCommit", commit);
  }
}
