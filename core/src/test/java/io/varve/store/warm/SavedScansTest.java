package io.varve.store.warm;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.varve.base.Mappers;
import io.varve.base.VirtualLoop;
import io.varve.cluster.api.ScanRequest;
import io.varve.cluster.warm.RecentTraffic;
import io.varve.query.plan.Expr;
import io.varve.query.plan.Params;
import io.varve.query.plan.Select;
import io.varve.query.plan.Value;
import io.varve.schema.ColumnType;
import io.varve.schema.ShardRange;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class SavedScansTest {
  private final VirtualLoop clock = new VirtualLoop();
  private final RecentTraffic<ScanRequest> recent = new RecentTraffic<>(clock);
  private final Path dir;
  private final Path file;
  private final SavedScans saved;

  SavedScansTest(@TempDir Path dir) {
    this.dir = dir;
    file = dir.resolve("scans");
    saved = new SavedScans(file);
    answer(new Expr.Param(1, ColumnType.STRING));
    saved.save(recent);
  }

  @Test
  void aScanIsSavedWithoutItsTextsAndIsGivenOnlyOnce() throws IOException {
    assertThat(Files.readString(file, ISO_8859_1)).doesNotContain("someone");

    ScanRequest.Query query = saved.take().served().getFirst().request().query();

    assertThat(query.params()).isEqualTo(Params.of(Value.ofLong(7), Value.ofString("")));
    assertThat(query.tenant()).isEqualTo("acme");
    assertThat(dir).isEmptyDirectory();
  }

  @Test
  void oneWhoseStageHasRowsOfAnotherTableIsLeftOut() throws IOException {
    answer(new Expr.Literal(Value.ofString("looked-up@example.org")));
    answer(new Expr.Literal(Value.ofLong(8)));

    saved.save(recent);

    assertThat(Files.readString(file, ISO_8859_1)).doesNotContain("looked-up");
    assertThat(saved.take().served()).hasSize(2);
  }

  @Test
  void anErasureLeavesNoneAndNoneComesBack() {
    assertThat(saved.erase(recent)).isTrue();
    assertThat(dir).isEmptyDirectory();

    saved.save(recent);

    assertThat(dir).isEmptyDirectory();
  }

  @Test
  void theyGoAfterAQuietMinute() {
    clock.run(61_000);

    saved.save(recent);

    assertThat(dir).isEmptyDirectory();
  }

  @Test
  void aDamagedFileIsIgnored() throws IOException {
    byte[] whole = Files.readAllBytes(file);
    for (int at = 0; at < whole.length; at++) {
      byte[] damaged = whole.clone();
      damaged[at] ^= 0x40;
      Files.write(file, damaged);

      assertThat(saved.take().served()).isEmpty();
    }
  }

  private void answer(Expr output) {
    var select = new Select(null, List.of(), List.of(), null, List.of(output), List.of(), 0, 1);
    byte[] stage = Mappers.BINARY.writeValueAsBytes(select);
    Params params = Params.of(Value.ofLong(7), Value.ofString("someone@example.org"));
    var query = new ScanRequest.Query(1, 2, 3, stage, params, true, true, 5, "acme", 6);
    recent.add(
        new ScanRequest(query, ShardRange.whole(1), ScanRequest.Want.ROWS, null), 1, clock.nanos());
  }
}
