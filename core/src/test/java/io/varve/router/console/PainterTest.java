package io.varve.router.console;

import static io.varve.segment.SampleRows.HOUR;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.varve.base.Interval;
import io.varve.base.Mappers;
import io.varve.schema.TableSchema;
import io.varve.segment.SampleRows;
import io.varve.segment.SegmentWriter;
import io.varve.timeline.Bucket;
import io.varve.timeline.Entry;
import io.varve.timeline.FileRef;
import io.varve.timeline.ReplaceLock;
import io.varve.timeline.StoredSegment;
import io.varve.timeline.TableView;
import io.varve.timeline.Timeline;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class PainterTest {
  private static final TableSchema SCHEMA = SampleRows.schema(List.of());
  private static final StoredSegment TEN_ROWS =
      new StoredSegment(
          new FileRef("data/1-1", 0, 100),
          SegmentWriter.write(SCHEMA, SampleRows.random(new Random(1), 10, 0)).summary());

  private final RecentReplaces replaces = new RecentReplaces();
  private final Painter painter = new Painter(replaces);

  private static Entry committed(long origin, long born, long commit) {
    return new Entry(origin, born, Entry.Source.STREAM, 1, TEN_ROWS, commit, commit);
  }

  private static Entry pending(long origin, long born) {
    return new Entry(origin, born, Entry.Source.STREAM, 1, null, 0, 0);
  }

  private static Timeline timeline(List<Bucket> buckets, ReplaceLock... locks) {
    var table = new TableView(1, "t", SCHEMA, buckets);
    return new Timeline(99, 1, List.of(table), List.of(), List.of(), List.of(locks), List.of());
  }

  private static Timeline hours(LongStream hours, int segments) {
    List<Entry> entries =
        LongStream.rangeClosed(1, segments).mapToObj(n -> committed(n, 0, n)).toList();
    return timeline(
        hours.mapToObj(hour -> new Bucket(hour * HOUR, 0, 0, entries, List.of())).toList());
  }

  @Test
  void aMillionSegmentsMakeASmallPictureWithRightTotals() {
    TimelineFrame picture =
        painter.paint(hours(LongStream.range(0, 2000), 500), "t", 2000 * HOUR, null, null);
    assertThat(picture.buckets())
        .hasSize(Painter.MAX_BUCKETS)
        .allMatch(bucket -> bucket.rows() == 5000 && bucket.segments() == 500);
    assertThat(picture.columns())
        .hasSize(Painter.COLUMNS)
        .allMatch(column -> column.committed().getLast().partition() == 500);
    assertThat(picture.earlier()).isEqualTo(picture.window().start() - HOUR);
    assertThat(Mappers.JSON.writeValueAsBytes(picture).length).isLessThan(100_000);
  }

  @Test
  void aStrayHourInTheFutureIsOneStepAway() {
    Timeline timeline = hours(LongStream.of(100, 101, 90_000), 1);
    TimelineFrame today = painter.paint(timeline, "t", 102 * HOUR, null, 0L);
    assertThat(today.buckets()).hasSize(2);
    assertThat(today.focus().start()).isEqualTo(today.window().start());
    assertThat(painter.paint(timeline, "t", 102 * HOUR, today.later(), null).columns())
        .extracting(TimelineFrame.Column::start)
        .containsExactly(90_000 * HOUR);
  }

  @Test
  void aReplaceIsRememberedAfterItsUpgradedSegmentsAreGoneUnlessItWasGivenUp() {
    var lock = new ReplaceLock(5, "t", SCHEMA, new Interval(0, HOUR), 5, 0, List.of(), false);
    var old =
        new Bucket(
            0,
            0,
            0,
            List.of(committed(1, 0, 1), committed(2, 0, 2), committed(3, 0, 6)),
            List.of(pending(4, 0)));
    var next =
        new Bucket(
            0,
            5,
            0,
            List.of(committed(7, 5, 5), committed(3, 0, 6)),
            List.of(pending(4, 0), pending(8, 5)));
    replaces.follow(timeline(List.of(old), lock));
    replaces.follow(timeline(List.of(old)));
    assertThat(painter.paint(timeline(List.of(old)), "t", 0, null, null).replaces()).isEmpty();

    replaces.follow(timeline(List.of(old), lock));
    replaces.follow(timeline(List.of(next)));
    Timeline later = hours(LongStream.of(0), 1);
    replaces.follow(later);
    Lineage.Step step =
        painter.paint(later, "t", 0, null, null).replaces().getFirst().steps().getFirst();
    assertThat(step.input().rows()).isEqualTo(20);
    assertThat(step.output().rows()).isEqualTo(10);
    assertThat(step.carried()).extracting(Layer::partition).containsExactly(3L);
    assertThat(step.pending()).extracting(Layer::partition).containsExactly(4L);
  }

  @Test
  void aBusyTablePushesOutNoOtherTablesOnlyReplace() {
    for (long lock = 1; lock < 200; lock++) {
      long table = lock == 1 ? 1 : 2;
      var held = new ReplaceLock(lock, "t", SCHEMA, new Interval(0, HOUR), 5, 0, List.of(), false);
      replaces.follow(ofVersion(table, 0, List.of(held)));
      replaces.follow(ofVersion(table, lock, List.of()));
    }

    assertThat(painter.paint(ofVersion(1, 1, List.of()), "t", 0, null, null).replaces()).hasSize(1);
  }

  private static Timeline ofVersion(long table, long version, List<ReplaceLock> locks) {
    var bucket = new Bucket(0, version, 0, List.of(committed(1, version, 1)), List.of());
    var view = new TableView(table, "t", SCHEMA, List.of(bucket));
    return new Timeline(99, 1, List.of(view), List.of(), List.of(), locks, List.of());
  }

  @Test
  void onlyTheConsolesOwnFilesAreServed() {
    assertThat(Assets.get("main.js").contentType()).startsWith("text/javascript");
    for (String name :
        List.of("Assets.class", "../console/main.js", "/simplelogger.properties", "absent.js")) {
      assertThatThrownBy(() -> Assets.get(name)).hasMessageContaining("no file");
    }
  }
}
