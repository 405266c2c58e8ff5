package io.varve.timeline.catalog;

import static io.varve.timeline.catalog.World.H;
import static io.varve.timeline.catalog.World.TABLE;
import static io.varve.timeline.catalog.World.THE_HOUR;
import static io.varve.timeline.catalog.World.ids;
import static org.assertj.core.api.Assertions.assertThat;

import io.varve.base.Interval;
import io.varve.timeline.FileRef;
import io.varve.timeline.Node;
import io.varve.timeline.RejectFile;
import io.varve.timeline.TableView;
import io.varve.timeline.command.Command;
import io.varve.timeline.command.Outcome;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.lang.reflect.RecordComponent;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What becomes of each fact about a table. Whoever adds a fact must choose its fate here. */
final class TableFatesTest {
  private static final String OTHER = "other";

  private enum Fate {
    /** The table has it afterwards as it had it before. */
    SAME,
    /** It stays with the name. */
    NAME,
    /** It stays with the table, and spells the table's new name or id. */
    RESPELLED,
    /** The table keeps it, and may gain some of the other's. */
    JOINED,
    /** It is made anew, for a table of another id whose work starts again. */
    RENEWED
  }

  /** Each fact, and its fate in a rename, in a swap, and in a drop that is undone. */
  private static final String FATES =
      """
      view.id          SAME       SAME       RENEWED
      view.name        RESPELLED  RESPELLED  SAME
      view.schema      SAME       JOINED     SAME
      view.buckets     SAME       SAME       RENEWED
      view.streams     SAME       SAME       RENEWED
      view.tasks       SAME       SAME       RENEWED
      view.flushes     SAME       SAME       RENEWED
      view.cuts        SAME       SAME       RENEWED
      view.width       SAME       SAME       RENEWED
      view.rollups     SAME       SAME       RENEWED
      view.inbox       SAME       SAME       SAME
      view.announced   SAME       SAME       RENEWED
      view.committed   SAME       SAME       RENEWED
      view.erased      SAME       JOINED     SAME
      view.replaced    SAME       SAME       SAME
      book.name        RESPELLED  RESPELLED  SAME
      book.offsets     SAME       SAME       RENEWED
      book.producers   SAME       NAME       SAME
      book.replaced    SAME       SAME       RENEWED
      book.rejects     SAME       SAME       RENEWED
      book.leftTopics  SAME       SAME       JOINED
      book.expired     SAME       JOINED     SAME
      book.losses      SAME       SAME       SAME
      book.knownDescent SAME      JOINED     SAME
      history          RESPELLED  RESPELLED  RESPELLED
      rejects          RESPELLED  RESPELLED  SAME
      tasks            RESPELLED  RESPELLED  RENEWED
      formerNames      JOINED     JOINED     SAME
      reopenings       RESPELLED  RESPELLED  RESPELLED
      """;

  private static final int RENAME = 1;
  private static final int SWAP = 2;
  private static final int REVIVAL = 3;

  /** The fields of the state that {@link TableFacts} gathers. */
  private static final String GATHERED =
      "tables tableBooks histories rejectBooks taskBooks formerNames reopenings";

  /** Those that speak of tables, and whose own rules move or end them. */
  private static final String MOVED_BY_THEIR_RULES =
      "takenFiles views jobs locks lockPositions pinned stagedRollups definitions droppedInserts";

  /** Those that no rename, swap or drop changes: they are of no table, or of its past. */
  private static final String UNMOVED =
      """
      rules finalized cluster commit nextId restoredAt wallMillis trustedMillis jumpsForgottenAt
      storageMillis leadOverStorage now ticks nodes placement lost probations lockBooks snapshots
      named carryBooks receipts requests endedTasks endedLocks failedFlushes backdatedLocks
      firstArrivals requestIds requestBooks permits files breaks lastRepeats
      """;

  private final World world = new World();
  private FileRef rejected;

  /** The table gets something of every kind that is easy to come by. */
  @BeforeEach
  void fill() {
    var schema = World.SCHEMA.undoableFor(Duration.ofDays(1));
    world.done(new Command.PutTable(world.request(), TABLE, schema));
    world.done(new Command.PutTable(world.request(), OTHER, schema));
    world.done(new Command.RenameTable(world.request(), TABLE, "first", false));
    world.done(new Command.PutSnapshot(world.request(), "then", null, null, null));
    world.done(new Command.RenameTable(world.request(), "first", TABLE, false));
    world.single(world.pushOf("p", 0, H, ids(0, 2))).expect(Outcome.Pushed.class);
    world.compact(THE_HOUR);
    world.done(new Command.ClosePeriod(world.request(), TABLE, 1L));
    world.done(new Command.ClosePeriod(world.request(), TABLE, null).reopeningIf(true, "ada"));
    world.join("writer", Node.WRITER);
    world.startStream(1);
    var task = new FakeWriter(world, 0).task;
    rejected = new FileRef(world.newObject(task.session()), 0, 9);
    world
        .submit(
            new Command.CommitAppend(
                task.id(), 1, List.of(), List.of(), List.of(), 2, rejected, List.of(), 0, 0, 0))
        .expect(Outcome.Allocated.class);

    TableFacts facts = factsOf(TABLE);
    assertThat(facts.view().foreignTimes()).isNotEqualTo(Interval.NONE);
    assertThat(List.of(facts.formerNames(), facts.reopenings(), facts.rejects(), facts.tasks()))
        .noneMatch(List::isEmpty);
  }

  @Test
  void everyFactOfATableHasAFate() {
    assertThat(valuesOf(factsOf(TABLE)).keySet())
        .as("give each a row in FATES, and its fate in TableFacts")
        .containsExactlyInAnyOrderElementsOf(fatesIn(RENAME).keySet());
  }

  @Test
  void everyFieldOfTheStateHasOne() {
    assertThat(Arrays.stream(State.class.getDeclaredFields()))
        .filteredOn(field -> !Modifier.isStatic(field.getModifiers()))
        .extracting(Field::getName)
        .as("list each in TableFatesTest, by what a rename, a swap or a drop does to it")
        .isSubsetOf(String.join(" ", GATHERED, MOVED_BY_THEIR_RULES, UNMOVED).split("\\s+"));
  }

  @Test
  void inARename() {
    TableFacts before = factsOf(TABLE);

    world.done(new Command.RenameTable(world.request(), TABLE, "third", false));

    requireFates(RENAME, before, factsOf("third"), before);
  }

  @Test
  void inASwap() {
    TableFacts before = factsOf(TABLE);
    TableFacts other = factsOf(OTHER);

    world.done(new Command.RenameTable(world.request(), TABLE, OTHER, true));

    requireFates(SWAP, before, factsOf(OTHER), other);
    requireFates(SWAP, other, factsOf(TABLE), before);
    assertThat(factsOf(TABLE).formerNames()).contains("first");
  }

  @Test
  void inADropThatIsUndoneAfterANamesakeHasComeAndGone() {
    TableFacts before = factsOf(TABLE);
    long drop = world.done(new Command.DropTable(world.request(), TABLE));
    world.done(new Command.PutTable(world.request(), TABLE, World.SCHEMA));
    world.done(new Command.RenameTable(world.request(), TABLE, "third", false));
    world.collectAfterGrace();

    world.done(new Command.Undo(world.request(), TABLE, drop, "test", true));

    TableFacts after = factsOf(TABLE);
    requireFates(REVIVAL, before, after, before);
    assertThat(after.rejects().getFirst().files())
        .extracting(RejectFile::file)
        .containsExactly(rejected);
    assertThat(world.objects).contains(rejected.key());
    assertThat(world.catalog.image().history(TABLE).reopenings()).hasSize(1);
  }

  @Test
  void inADropThatCanNoLongerBeUndone() {
    world.done(
        new Command.PutTable(
            world.request(), TABLE, World.SCHEMA.undoableFor(Duration.ofSeconds(9))));
    world.done(new Command.DropTable(world.request(), TABLE));

    world.pass(Duration.ofSeconds(20));
    world.collectAfterGrace();

    assertThat(world.objects).doesNotContain(rejected.key());
  }

  /** {@code namesake} had the name that the table has afterwards. */
  private static void requireFates(
      int step, TableFacts before, TableFacts after, TableFacts namesake) {
    Map<String, Object> then = valuesOf(before);
    Map<String, Object> now = valuesOf(after);
    fatesIn(step)
        .forEach((fact, fate) -> {
          switch (fate) {
            case SAME -> assertThat(now.get(fact)).as(fact).isEqualTo(then.get(fact));
            case NAME -> assertThat(now.get(fact)).as(fact).isEqualTo(valuesOf(namesake).get(fact));
            case RESPELLED ->
                assertThat(spelled(now.get(fact), after.view()))
                    .as(fact)
                    .isEqualTo(spelled(then.get(fact), before.view()));
            case JOINED -> {
              if (then.get(fact) instanceof List<?> own) {
                assertThat(List.<Object>copyOf((List<?>) now.get(fact))).as(fact).containsAll(own);
              }
            }
            case RENEWED -> {}
          }
        });
  }

  private static String spelled(Object value, TableView table) {
    return String.valueOf(value)
        .replace(table.name(), "NAME")
        .replaceAll("\\b(table|tableId)=" + table.id() + "\\b", "ID");
  }

  private TableFacts factsOf(String name) {
    return TableFacts.of(world.catalog.image().thaw(), name);
  }

  private static Map<String, Fate> fatesIn(int step) {
    return FATES
        .lines()
        .map(line -> line.split(" +"))
        .collect(Collectors.toMap(cells -> cells[0], cells -> Fate.valueOf(cells[step])));
  }

  private static Map<String, Object> valuesOf(TableFacts facts) {
    Map<String, Object> values = new TreeMap<>();
    Stream.of(
            Map.entry("", facts),
            Map.entry("view.", facts.view()),
            Map.entry("book.", facts.book()))
        .forEach(each -> {
          for (RecordComponent part : each.getValue().getClass().getRecordComponents()) {
            values.put(each.getKey() + part.getName(), valueOf(part, each.getValue()));
          }
        });
    values.keySet().removeAll(List.of("view", "book"));
    return values;
  }

  private static Object valueOf(RecordComponent part, Object whole) {
    try {
      return part.getAccessor().invoke(whole);
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException(e);
    }
  }
}
