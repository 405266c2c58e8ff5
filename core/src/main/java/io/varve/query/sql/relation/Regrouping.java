package io.varve.query.sql.relation;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.varve.query.plan.Select;
import io.varve.query.rows.Window;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Joins a grouping of groups into one stage, so that the inner groups never become a result. */
public final class Regrouping {
  /** By the outer stage's identity, since routers know a compiled stage by that. */
  private static final Cache<Select, Select> JOINED =
      Caffeine.newBuilder().weakKeys().weakValues().executor(Runnable::run).build();

  private Regrouping() {}

  /** The same plan, perhaps with its first two stages as one. */
  public static PlannedQuery of(PlannedQuery plan) {
    List<Select> stages = plan.stages();
    if (stages.size() < 2 || !stages.get(1).grouped() || plan.windows().containsKey(1)) {
      return plan;
    }
    Select inner = stages.getFirst();
    if (inner.groupBy().isEmpty() || inner.offset() > 0 || inner.limit() != Select.NO_LIMIT) {
      return plan;
    }
    List<Select> joined = new ArrayList<>(stages.subList(1, stages.size()));
    joined.set(
        0,
        JOINED.get(
            stages.get(1),
            outer ->
                new Select(
                    inner.filter(),
                    inner.groupBy(),
                    inner.aggregates(),
                    inner.having(),
                    inner.outputs(),
                    List.of(),
                    0,
                    Select.NO_LIMIT,
                    outer)));
    Map<Integer, List<Window>> windows = new HashMap<>();
    plan.windows().forEach((stage, before) -> windows.put(stage - 1, before));
    return new PlannedQuery(
        plan.source(),
        plan.input(),
        joined,
        windows,
        plan.params(),
        plan.columns(),
        plan.explain());
  }
}
