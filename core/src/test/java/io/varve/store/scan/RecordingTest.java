package io.varve.store.scan;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.query.exec.CompiledSelect;
import io.varve.query.exec.Limits;
import io.varve.query.exec.Scan;
import io.varve.query.function.Functions;
import io.varve.query.plan.Expr;
import io.varve.query.plan.Params;
import io.varve.query.plan.Select;
import io.varve.schema.ColumnType;
import io.varve.segment.SampleRows;
import io.varve.segment.column.RowBatch;
import io.varve.store.scan.ResultCache.Address;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

final class RecordingTest {
  private static final long[] CONTENTS = {};

  @Test
  void aResultThatOutgrowsTheCacheSpoilsTheEnclosingOneButNotTheAnswer() {
    List<Expr> amount = List.of(new Expr.ColumnRef(5, ColumnType.LONG));
    List<Expr> outputs = List.of(new Expr.ColumnRef(0, ColumnType.LONG));
    var select = new Select(null, amount, List.of(), null, outputs, List.of(), 0, Select.NO_LIMIT);
    CompiledSelect stage =
        CompiledSelect.compile(select, SampleRows.schema(List.of()).types(), Functions.LIBRARY);
    Supplier<Scan> scans = () -> stage.open(Params.NONE, Limits.NONE);
    Random random = new Random(1);
    RowBatch few = SampleRows.random(random, 100, 0);
    RowBatch many = SampleRows.random(random, 20_000, 0);
    ResultCache cache = new ResultCache(1 << 20);
    var question = new ResultCache.Question(new byte[0]);
    Address whole = new Address(question, Address.WHOLE_WINDOW, 0, 0);
    Recording outer = new Recording(cache, whole, CONTENTS, scans, null);
    Recording inner = new Recording(cache, new Address(question, 1, 0, 0), CONTENTS, scans, outer);

    Scan query = scans.get();
    List.of(outer.include(scan -> scan.add(few)), inner.include(scan -> scan.add(many)))
        .forEach(piece -> piece.addTo(query));

    RowBatch plain = stage.run(Params.NONE, Limits.NONE, RowBatch.concat(List.of(few, many)));
    assertThat(SampleRows.bag(query.finish())).isEqualTo(SampleRows.bag(plain));
    assertThat(cache.find(whole, CONTENTS)).isNotNull().matches(entry -> entry.partial() == null);
  }
}
