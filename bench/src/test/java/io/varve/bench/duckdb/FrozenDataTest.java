package io.varve.bench.duckdb;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.bench.workload.Events;
import io.varve.bench.workload.Layout;
import io.varve.bench.workload.Query;
import io.varve.bench.workload.QueryMix;
import io.varve.bench.workload.Workloads;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class FrozenDataTest {
  @ParameterizedTest
  @EnumSource(Workloads.class)
  void rollupsGiveTheSumsOfTheRawRows(Workloads workload, @TempDir Path dir) throws SQLException {
    Layout layout = new Layout(500_000 * Layout.HOUR, 72, 500, 0, 1_000, 4, 20);
    Events events = new Events(workload.create(), layout, 1);
    QueryMix mix = new QueryMix(events.workload(), layout);
    SplittableRandom random = new SplittableRandom(1);
    int rows = 0;
    try (FrozenData data = new FrozenData(events, dir.resolve("frozen"))) {
      data.load(layout.historyRows() + 10_000);
      for (int i = 0; i < 100; i++) {
        Query query = mix.draw(random, layout.clock(10_000_000_000L));
        List<Long> totals = totals(data, data.sql(query));
        assertThat(totals)
            .containsExactlyInAnyOrderElementsOf(totals(data, data.sql(query, false)));
        rows += totals.size();
      }
    }
    assertThat(rows).isPositive();
  }

  private static List<Long> totals(FrozenData data, String sql) throws SQLException {
    List<Long> totals = new ArrayList<>();
    try (Connection connection = data.connect();
        Statement statement = connection.createStatement();
        ResultSet rows = statement.executeQuery(sql)) {
      while (rows.next()) {
        totals.add(rows.getLong("total"));
      }
    }
    return totals;
  }
}
