package io.varve.router.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.varve.base.Interval;
import io.varve.client.Api;
import io.varve.client.Backfill;
import io.varve.client.Export;
import io.varve.client.Output;
import io.varve.input.BackfillGuards;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Exports go by names, which change while they are written and before they are read. */
final class ColumnsOfFilesTest extends ApiSetting {
  private static final String SWAP =
      "{'rename': 'n', 'to': 'z'}, {'rename': 's', 'to': 'n'}, {'rename': 'z', 'to': 's'}";

  private static final Interval HOUR = new Interval(0, 3_600_000);

  @TempDir Path dir;

  @BeforeEach
  void fill() throws IOException {
    ok(appendPath(), "ts,n,s\n1,1,2\n", CSV);
  }

  @Test
  void anExportFailsIfItsNamesPassToOtherColumnsMeanwhile() throws IOException {
    define("{'name': 's', 'type': 'string'}, {'name': 'm', 'type': 'long'}");
    Export export = export();
    alter(SWAP.replace("'s'", "'m'"));
    Path file = dir.resolve("rows.csv");

    assertThatThrownBy(() -> export.unlocked(null, file)).hasMessageContaining("Run it again");
    assertThatThrownBy(() -> export.locked(HOUR, file, Duration.ofHours(1), false))
        .hasMessageContaining("Run it again");
    assertThat(file).doesNotExist();
  }

  @ParameterizedTest
  @ValueSource(strings = {"csv", "ndjson"})
  void anExportIsReadByAnyNameThatOnlyItsColumnHasHad(String format) throws IOException {
    alter("{'rename': 's', 'to': 'second'}");
    String exported = exported(format);
    alter("{'rename': 'second', 'to': 'third'}");

    ok(appendPath(), exported, typeOf(format));
    assertThat(count("CAST(third AS BIGINT) = 2")).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(strings = {"csv", "ndjson"})
  void aDroppedColumnReachesNoOtherThatReadsItsField(String format) throws IOException {
    String exported = exported(format);
    alter("{'drop': 's'}");
    define("{'name': 'other', 'type': 'string', 'field': 's'}");

    var _ = ask(appendPath(), exported, typeOf(format));
    assertThat(count("other IS NOT NULL")).isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {"csv", "ndjson"})
  void anExportStaysRefusedOnceAPassedNameIsGivenUp(String format) throws IOException {
    String first = exported(format);
    alter(SWAP);
    String swapped = exported(format);
    alter("{'rename': 's', 'to': 'p'}, {'rename': 'n', 'to': 'q'}");

    String append = appendPath();
    assertRefused(400, "passed to another column", append, first, typeOf(format));
    assertRefused(400, "passed to another column", append, swapped, typeOf(format));
    ok(append, exported(format), typeOf(format));
    assertThat(count("p = 1 AND CAST(q AS BIGINT) = 2")).isEqualTo(2);
  }

  @Test
  void rowsThatWereQueriedUnderALockAreRefusedOnceTheirNamesHavePassed() throws IOException {
    String part = "POST " + lockFirstHour() + "/data?part=0";
    alter("{'drop': 's'}");
    define("{'name': 's', 'type': 'string'}");

    assertRefused(409, "since the lock", part + "&rows=stored", "ts,n,s\n1,1,2\n", CSV);
    assertRefused(409, "since the lock", part, "ts,n,s\n1,1,2\n", CSV);
    ok(part + "&rows=events", "ts,n,s\n1,1,2\n", CSV);
  }

  @Test
  void aQueryUnderALockHasTheNamesOfItsTime() throws IOException {
    String lock = ok("POST " + table + "/replaces", FIRST_HOUR).path("id").toString();
    alter("{'rename': 'n', 'to': 'total'}");

    String query =
        "{'query': 'SELECT n FROM %s', 'context': {'replace': %s}}".formatted(name, lock);
    assertThat(ok("POST /v1/sql", query)).hasToString("[{\"n\":1}]");
  }

  @Test
  void aBackfillMissesAColumnThatWasRenamedUnderItsLock() throws IOException {
    export().locked(HOUR, dir.resolve("rows.csv"), Duration.ofHours(1), false);
    alter("{'rename': 's', 'to': 'second'}");
    Path fixed = Files.writeString(dir.resolve("fixed.csv"), "ts,n\n1,5\n");
    var nothing = new BackfillGuards.Allowed(false, Set.of());
    var backfill = new Backfill(api(), name, List.of(fixed), null, nothing, 1, quiet());

    assertThatThrownBy(() -> backfill.underLock(dir.resolve("rows.csv.lock")))
        .hasMessageContaining("has no column second");
  }

  private String appendPath() {
    return "POST " + table + "/append?producer=" + UUID.randomUUID() + "&seq=0";
  }

  private static String typeOf(String format) {
    return format.equals("csv") ? CSV : "Content-Type: application/x-ndjson";
  }

  private Export export() {
    return new Export(api(), name, null, 1, quiet());
  }

  private static Api api() {
    return new Api("localhost:" + cluster.routerPort(), null, null, Duration.ofSeconds(30));
  }

  private static Output quiet() {
    var nowhere = new PrintStream(OutputStream.nullOutputStream());
    return new Output(nowhere, nowhere, false);
  }

  private String exported(String format) throws IOException {
    Path file = dir.resolve(UUID.randomUUID() + "." + format);
    export().unlocked(null, file);
    return Files.readString(file);
  }

  private void define(String others) throws IOException {
    ok(
        "PUT " + table,
        "{" + TIME + ", 'columns': [{'name': 'n', 'type': 'long'}, " + others + "]}");
  }

  private void alter(String changes) throws IOException {
    ok(
        "POST " + table + "/columns",
        "{'requestId': '" + UUID.randomUUID() + "', 'changes': [" + changes + "]}");
  }

  private long count(String condition) throws IOException {
    return ok(
            "POST /v1/sql",
            "{'query': 'SELECT COUNT(*) AS c FROM %s WHERE %s'}".formatted(name, condition))
        .at("/0/c")
        .asLong();
  }
}
