package io.varve.bench.frozen;

import static io.varve.bench.frozen.Freeze.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.varve.base.Interval;
import io.varve.bench.rig.VarveClient;
import org.junit.jupiter.api.Test;

/** Each release's cluster goes on from where it was stopped. */
class FrozenClusterTest extends OnFrozenClusters {
  @Test
  void opensFromItsSnapshotAndLogAndTakesNewWork() {
    VarveClient varve = startWithoutWorker();
    assertAnswers(varve, ALL);
    assertThat(varve.get("/v1/tables").toString()).contains(TABLE).doesNotContain("dropped");
    assertThat(varve.get("/v1/jobs?table=" + TABLE).findValuesAsString("type"))
        .containsExactly("replace", "compact");
    cluster.varve("verify");
    if (!isFirst()) {
      assertHistory(varve);
    }

    cluster.start("worker-1");
    varve.append(TABLE, Visit.of(3_000).json());
    String job = varve.compact(TABLE, new Interval(Visit.START, Freeze.hour(5).end()));
    assertThat(varve.awaitJob(job, PATIENCE).path("state").asString()).isEqualTo("succeeded");
    assertAnswers(varve, with(ALL, Visit.of(3_000)));
    if (!isFirst() && !release.equals("0.2.0")) {
      InFlight.finish(varve);
    }
    if (hasNewerTables()) {
      lake.assertExported(varve);
      NewerTables.finish(varve);
    }
    if (hasRenamedTables()) {
      RenamedTables.finish(varve);
    }
  }
}
