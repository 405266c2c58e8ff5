package io.varve.writer.push;

import static io.varve.writer.stream.WriterRig.TABLE;
import static io.varve.writer.stream.WriterRig.row;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.varve.base.ErrorCode;
import io.varve.base.SuspectBodies;
import io.varve.base.Suspects;
import io.varve.base.VarveException;
import io.varve.cluster.api.WriterApi.Append;
import io.varve.cluster.api.WriterApi.Appended;
import io.varve.input.InputFormat;
import io.varve.rpc.Method;
import io.varve.rpc.Rpc;
import io.varve.schema.Column;
import io.varve.schema.ColumnType;
import io.varve.timeline.command.Command;
import io.varve.writer.stream.FakeMetadata.Fate;
import io.varve.writer.stream.WriterRig;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class AppenderTest {
  private static final int MEMORY_BYTES = 8 << 20;

  private final WriterRig rig = new WriterRig(1);
  private long leaderMillis;
  private long sendings;
  private final Appender appender =
      new Appender(
          rig.loop,
          new Rpc() {
            @Override
            public <Q, R> CompletableFuture<R> call(
                String to, Method<Q, R> method, Q ask, Duration wait) {
              throw new UnsupportedOperationException("There are no stores");
            }
          },
          (_, _, _) -> CompletableFuture.completedFuture(Optional.empty()),
          rig.env(),
          () -> CompletableFuture.completedFuture(rig.meta.timeline()),
          () -> CompletableFuture.completedFuture(leaderMillis),
          rig.loop,
          new SplittableRandom(1),
          new Appender.Bounds(MEMORY_BYTES, MEMORY_BYTES / 4));

  private CompletableFuture<Appended> send(String producer, long seq, String rows) {
    return appender.append(
        new Append(TABLE, producer, seq, ++sendings, InputFormat.NDJSON, rows.getBytes(UTF_8)));
  }

  private Appended acknowledged(CompletableFuture<Appended> sent) {
    rig.loop.run(1_000);
    return sent.resultNow();
  }

  private ErrorCode refused(CompletableFuture<Appended> sent) {
    rig.loop.run(1_000);
    return VarveException.of(sent.exceptionNow()).code();
  }

  @Test
  void aBatchForADroppedTableStaysOutOfItsNamesake() {
    var batch = new Append(TABLE, "p", 0, 1, InputFormat.NDJSON, row(0, 1).getBytes(UTF_8));
    long old = rig.meta.timeline().requireTable(TABLE).id();
    acknowledged(appender.append(batch.meantFor(old)));
    rig.meta.done(new Command.DropTable(rig.request(), TABLE));
    rig.putTable();

    assertThat(refused(appender.append(batch.meantFor(old)))).isEqualTo(ErrorCode.NOT_FOUND);
    assertThat(refused(appender.gather(batch.meantFor(old)))).isEqualTo(ErrorCode.NOT_FOUND);
    acknowledged(send("p", 0, row(0, 2)));
    assertThat(rig.committed()).containsExactly(2L);
  }

  @Test
  void aBatchThatIsBlamedForAWritersDeathIsRefusedUnlessItWasStored() {
    acknowledged(send("p", 0, row(0, 1)));
    rig.env().suspects().blame(namesOf("0 p", row(0, 1)), "writer-9", Suspects.BLAMED_FOR);
    rig.env().suspects().blame(namesOf("1 p", row(0, 2)), "writer-9", Suspects.BLAMED_FOR);

    assertThat(acknowledged(send("p", 0, row(0, 1))).duplicate()).isTrue();
    assertThat(refused(send("p", 1, row(0, 2)))).isEqualTo(ErrorCode.TOO_LARGE);
    acknowledged(send("p", 1, row(0, 3)));
    assertThat(rig.committed()).containsExactly(1L, 3L);
    assertThat(appender.isIdle()).isTrue();
  }

  @Test
  void aBatchThatIsFillingTwoHeapsGoesToNoThird() {
    Suspects suspects = rig.env().suspects();
    suspects.hear("writer-8", namesOf("0 p", row(0, 1)));
    suspects.hear("writer-9", namesOf("0 p", row(0, 1)));
    assertThat(refused(send("p", 0, row(0, 1)))).isEqualTo(ErrorCode.UNAVAILABLE);

    suspects.hear("writer-9", List.of());
    acknowledged(send("p", 0, row(0, 1)));
    assertThat(rig.committed()).containsExactly(1L);
  }

  private List<String> namesOf(String place, String rows) {
    long table = rig.meta.timeline().requireTable(TABLE).id();
    return SuspectBodies.namesOf("batch", table, place, rows);
  }

  @Test
  void aUsedNumberWithOtherRowsIsRefused() {
    for (int seq = 0; seq < 3; seq++) {
      acknowledged(send("p", seq, row(0, seq)));
    }
    assertThat(refused(send("p", 0, row(0, 9)))).isEqualTo(ErrorCode.CONFLICT);
    assertThat(refused(send("p", 1, row(0, 9)))).isEqualTo(ErrorCode.CONFLICT);
    assertThat(refused(send("p", 2, row(0, 9)))).isEqualTo(ErrorCode.CONFLICT);
    assertThat(rig.committed()).containsExactly(0L, 1L, 2L);
  }

  @Test
  void scatteredBatchesShareTheirSegmentsAndARepeatAmongThemCountsOnce() {
    IntFunction<String> month =
        id ->
            IntStream.range(0, 720)
                .mapToObj(hour -> row(hour, 1_000 * id + hour))
                .collect(Collectors.joining("\n"));
    acknowledged(send("p0", 0, month.apply(0)));

    var sent = IntStream.range(0, 40).mapToObj(id -> send("p" + id, 0, month.apply(id))).toList();
    var gap = send("late", 3, month.apply(99));
    rig.loop.run(2_000);

    assertThat(sent)
        .map(ack -> ack.resultNow().duplicate())
        .containsOnlyOnce(true)
        .startsWith(true);
    assertThat(sent).allMatch(ack -> ack.resultNow().rows() == 720);
    assertThat(refused(gap)).isEqualTo(ErrorCode.CONFLICT);
    assertThat(rig.committed()).hasSize(40 * 720).doesNotHaveDuplicates();
    assertThat(rig.meta.timeline().tables().getFirst().buckets())
        .allMatch(bucket -> bucket.committed().size() <= 4);
  }

  @Test
  void aBatchCommitsWholeAcrossHoursAndCountsOnce() {
    String rows = row(0, 1) + "\n" + row(9, 2);
    Appended first = acknowledged(send("p", 0, rows));
    assertThat(first).isEqualTo(new Appended(2, rig.meta.timeline().commit(), false));
    assertThat(acknowledged(send("p", 0, rows))).isEqualTo(new Appended(2, first.commit(), true));
    assertThat(refused(send("p", 0, row(0, 3)))).isEqualTo(ErrorCode.CONFLICT);
    assertThat(refused(send("p", 1, row(0, 4) + "\nbad"))).isEqualTo(ErrorCode.BAD_INPUT);
    assertThat(acknowledged(send("p", 1, "")).rows()).isZero();
    assertThat(rig.committed()).containsExactly(1L, 2L);
    assertThat(appender.isIdle()).isTrue();
  }

  @Test
  void concurrentBatchesShareAnObjectAndACommandButNotAnOutcome() {
    List<CompletableFuture<Appended>> sent =
        IntStream.range(0, 20)
            .mapToObj(i -> send("p" + i, i == 10 ? 5 : 0, row(i % 3, i)))
            .toList();
    assertThat(refused(sent.get(10))).isEqualTo(ErrorCode.CONFLICT);
    assertThat(rig.committed()).hasSize(19).doesNotContain(10L).doesNotHaveDuplicates();
    assertThat(rig.meta.applied(Command.Push.class)).hasSize(3);
    assertThat(rig.objects.list("")).hasSize(3);
  }

  @Test
  void aBatchWhoseReplyWasLostIsADuplicateWhenSentAgain() {
    rig.meta.network = _ -> Fate.REPLY_LOST;
    assertThat(refused(send("p", 0, row(0, 1)))).isEqualTo(ErrorCode.NO_QUORUM);
    rig.meta.network = _ -> Fate.PROMPT;
    assertThat(acknowledged(send("p", 0, row(0, 1))).duplicate()).isTrue();
    assertThat(rig.committed()).containsExactly(1L);
  }

  @Test
  void aBatchThatTheRouterSendsAgainIsNoDuplicate() {
    String month =
        IntStream.range(0, 720)
            .mapToObj(hour -> row(hour, hour + 1))
            .collect(Collectors.joining("\n"));
    long seq = 0;
    for (String rows : List.of(row(0, 0), month)) {
      var once = new Append(TABLE, "p", seq, ++sendings, InputFormat.NDJSON, rows.getBytes(UTF_8));
      rig.meta.network = _ -> Fate.REPLY_LOST;
      assertThat(refused(appender.append(once))).isEqualTo(ErrorCode.NO_QUORUM);
      rig.meta.network = _ -> Fate.PROMPT;
      assertThat(acknowledged(appender.append(once)).duplicate()).isFalse();
      assertThat(acknowledged(send("p", seq++, rows)).duplicate()).isTrue();
    }
    assertThat(rig.committed()).hasSize(721).doesNotHaveDuplicates();
  }

  @Test
  void aRowIsTooOldByTheLeadersClockAndNotTheWriters() {
    rig.retention = Duration.ofHours(2);
    rig.putTable();
    long hour = rig.loop.wallMillis() / WriterRig.HOUR - 10;
    leaderMillis = hour * WriterRig.HOUR;
    assertThat(acknowledged(send("p", 0, row(hour, 1))).rows()).isOne();
    assertThat(refused(send("p", 1, row(hour - 4, 2)))).isEqualTo(ErrorCode.BAD_INPUT);
  }

  @Test
  void withoutQuorumBatchesInLineFailWithTheFirst() {
    rig.meta.network = _ -> Fate.LOST;
    List<CompletableFuture<Appended>> sent =
        IntStream.range(0, 5).mapToObj(i -> send(null, 0, row(0, i))).toList();
    rig.loop.run(600);
    assertThat(sent).allMatch(CompletableFuture::isCompletedExceptionally);
  }

  @Test
  void failingObjectStorageRefusesCleanly() {
    rig.objects.setFailing(true);
    assertThat(refused(send("p", 0, row(0, 1)))).isEqualTo(ErrorCode.UNAVAILABLE);
    rig.objects.setFailing(false);
    assertThat(acknowledged(send("p", 0, row(0, 1))).duplicate()).isFalse();
  }

  @Test
  void pastTheMemoryBoundABatchIsToldToWaitOrToShrink() {
    String padding = "\n".repeat(MEMORY_BYTES * 2 / 3);
    CompletableFuture<Appended> first = send(null, 0, row(0, 1) + padding);
    assertThat(refused(send(null, 0, row(0, 2) + padding))).isEqualTo(ErrorCode.OVERLOADED);
    assertThat(first).isCompleted();
    assertThat(refused(send(null, 0, padding + padding))).isEqualTo(ErrorCode.TOO_LARGE);
    assertThat(appender.isIdle()).isTrue();
  }

  @Test
  void aBatchWhoseRowsDoNotFitAtOnceCommitsWholeOrNotAtAll() {
    rig.putTable(
        IntStream.range(0, 20)
            .mapToObj(i -> new Column("c" + i, ColumnType.LONG))
            .toArray(Column[]::new));
    String rows =
        IntStream.range(0, 60_000)
            .mapToObj(id -> row(id % 3, id))
            .collect(Collectors.joining("\n"));

    assertThat(refused(send("p", 0, rows + "\nbad"))).isEqualTo(ErrorCode.BAD_INPUT);
    assertThat(rig.committed()).isEmpty();
    assertThat(acknowledged(send("p", 0, rows)).rows()).isEqualTo(60_000);
    assertThat(acknowledged(send("p", 0, rows)).duplicate()).isTrue();
    assertThat(rig.committed()).hasSize(60_000).doesNotHaveDuplicates();
    assertThat(appender.isIdle()).isTrue();
  }

  @Test
  void aWideTablesBucketsAreChargedForTheirSegments() {
    rig.putTable(
        IntStream.range(0, 100)
            .mapToObj(i -> new Column("c" + i, ColumnType.LONG))
            .toArray(Column[]::new));
    IntFunction<String> hours =
        count ->
            IntStream.range(0, count).mapToObj(id -> row(id, id)).collect(Collectors.joining("\n"));

    assertThat(refused(send(null, 0, hours.apply(2_000)))).isEqualTo(ErrorCode.TOO_LARGE);
    assertThat(acknowledged(send(null, 0, hours.apply(500))).rows()).isEqualTo(500);
    assertThat(appender.isIdle()).isTrue();
  }

  @Test
  void aBatchForADroppedTableDoesNotLandInItsNamesake() {
    CompletableFuture<Appended> sent = send("p", 0, row(0, 1));
    rig.meta.done(new Command.DropTable(rig.request(), TABLE));
    rig.putTable();
    assertThat(refused(sent)).isEqualTo(ErrorCode.CONFLICT);
    assertThat(rig.committed()).isEmpty();
  }
}
