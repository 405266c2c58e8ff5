package io.varve.query.exec;

import io.netty.buffer.Unpooled;
import io.varve.base.Mangler;
import io.varve.query.plan.Aggregate;
import io.varve.query.plan.Params;
import io.varve.query.plan.Select;
import io.varve.query.plan.Value;
import io.varve.schema.ColumnType;
import io.varve.segment.SampleRows;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(600)
class PartialFuzzTest {
  @Test
  void damagedParametersAreReadOrRefused() {
    Params good =
        Params.of(
            Value.ofString("Zoë"),
            Value.nullOf(ColumnType.DOUBLE),
            new Value(ColumnType.LONG, false, 7, null));
    Mangler.assertSurvives(
        Mangler.bytesOf(good::write), bytes -> Params.read(Unpooled.wrappedBuffer(bytes)));
  }

  @Test
  void damagedPartialResultsAreRefused() {
    RandomQueries queries = new RandomQueries(new Random(1), 0, SampleRows.HOUR);
    for (int i = 0; i < 30; i++) {
      fuzz(queries.next());
    }
  }

  @Test
  void damagedSketchesAreRefused() {
    for (Aggregate.Kind kind : Aggregate.Kind.values()) {
      if (kind.name().startsWith("APPROX")) {
        fuzz(Plans.grouped(null, List.of(), new Aggregate(kind, Plans.AMOUNT, false, null, 0.5)));
      }
    }
  }

  private static void fuzz(Select select) {
    CompiledSelect stage = Plans.compile(select);
    Scan store = stage.open(Params.NONE, Limits.NONE);
    store.add(SampleRows.random(new Random(2), 12, 0));
    Mangler.assertSurvives(
        Mangler.bytesOf(store::writePartial),
        bytes -> {
          Scan router = stage.open(Params.NONE, Limits.NONE);
          router.mergePartial(Unpooled.wrappedBuffer(bytes));
          router.finish();
        });
  }
}
