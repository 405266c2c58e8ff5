package io.varve.router.sql;

import io.varve.query.plan.Select;
import io.varve.query.sql.expr.Exprs;
import java.util.BitSet;
import java.util.List;

/** Finds the columns of a result that tell its groups apart. */
final class GroupingKeys {
  private GroupingKeys() {}

  /** Those that are computed from the keys of the last stage that groups, and from nothing else. */
  static BitSet of(List<Select> stages) {
    BitSet keys = new BitSet();
    for (Select stage : stages) {
      BitSet input = keys;
      if (stage.grouped()) {
        input.clear();
        input.set(0, stage.groupBy().size());
      }
      keys = new BitSet();
      for (int output = 0; output < stage.outputs().size(); output++) {
        BitSet read = Exprs.columnsOf(stage.outputs().get(output));
        keys.set(output, !read.isEmpty() && read.stream().allMatch(input::get));
      }
    }
    return keys;
  }
}
