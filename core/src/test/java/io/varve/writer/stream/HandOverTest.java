package io.varve.writer.stream;

import static io.varve.writer.stream.WriterRig.STREAM;
import static io.varve.writer.stream.WriterRig.TABLE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.varve.schema.Column;
import io.varve.schema.ColumnType;
import io.varve.schema.InputField;
import io.varve.timeline.command.Command;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What becomes of live rows when their task ends. */
final class HandOverTest {
  private static final Column REQUIRED =
      new Column("more", ColumnType.LONG).readFrom(new InputField(null, true));

  private final WriterRig rig = new WriterRig(1).withStream();

  @ParameterizedTest
  @ValueSource(ints = {1, 7, 25})
  void aBusyTaskCommitsAllThatItShowedAndReadsOnIfItIsNotEnded(int chunks) {
    produce(chunks);
    long flush = rig.meta.done(new Command.HandOver(rig.request(), TABLE, STREAM));
    produce(20);

    assertThat(rig.table().flushing(flush)).isFalse();
    assertThat(rig.table().mayHaveLiveRows()).isFalse();
    assertThat(rig.committed()).hasSizeGreaterThanOrEqualTo(20 * (chunks - 1));

    rig.loop.run(10_000);
    rig.assertAllCommittedOnce();
  }

  @Test
  void rowsThatWereShownOutliveAStricterDefinitionAndACrashBeforeTheirCommit() {
    produce(2);
    List<Long> shown = rig.visible();
    assertThatThrownBy(() -> rig.putTable(REQUIRED))
        .hasMessageContaining("once they are committed");
    rig.restartWriter();
    rig.loop.run(10_000);

    assertThat(rig.committed()).as("the rows that were shown").isNotEmpty().containsAll(shown);
  }

  @Test
  void afterAHandOverTheStricterDefinitionIsTakenAndNoShownRowIsReadByIt() {
    produce(2);
    rig.meta.done(new Command.HandOver(rig.request(), TABLE, STREAM));
    produce(2);
    List<Long> shown = rig.visible();
    rig.putTable(REQUIRED);
    rig.restartWriter();
    rig.loop.run(10_000);

    assertThat(rig.committed()).isNotEmpty().isEqualTo(shown);
  }

  @Test
  void aWriterThatHasNotHeardOfAStricterDefinitionShowsNoMoreRows() {
    rig.loop.run(100);
    rig.feedLags = true;
    rig.putTable(REQUIRED);
    produce(5);

    assertThat(rig.visible()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"bid", "BID"})
  void aShownRowOutlivesANewColumnThatItsRecordDoesNotFit(String key) {
    rig.topic.add(0, "{\"ts\":0,\"id\":7,\"" + key + "\":\"n/a\"}");
    rig.loop.run(200);
    assertThat(rig.visible()).containsExactly(7L);

    Throwable refusal = catchThrowable(() -> rig.putTable(new Column("bid", ColumnType.LONG)));
    rig.restartWriter();
    rig.loop.run(10_000);
    assertThat(rig.committed()).containsExactly(7L);
    assertThat(refusal).hasMessageContaining("once they are committed");
    rig.putTable(new Column("bid", ColumnType.LONG));
  }

  private void produce(int chunks) {
    for (int chunk = 0; chunk < chunks; chunk++) {
      rig.produce(0, chunk % 3, 20);
      rig.loop.run(100);
    }
  }
}
