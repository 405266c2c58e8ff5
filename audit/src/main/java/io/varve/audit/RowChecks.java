package io.varve.audit;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toList;

import io.varve.audit.History.Answer;
import io.varve.audit.History.Call;
import io.varve.audit.History.Mark;
import io.varve.audit.History.Mode;
import io.varve.audit.History.Progress;
import io.varve.audit.History.Replace;
import io.varve.audit.History.Row;
import io.varve.audit.History.Trouble;
import io.varve.audit.Index.Family;
import io.varve.audit.Index.Group;
import io.varve.audit.Index.Run;
import io.varve.audit.Stairs.Step;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;

/** Checks every row of every answer against what had been sent, acknowledged and replaced. */
final class RowChecks {
  private record Track(Progress progress, int lane, String router) {}

  /** A promise that an answer holds at least, or at most, so many of each lane's first rows. */
  private record Bound(Promise promise, long[] rows) {}

  /** The prefixes of each lane that an unmarked answer with live rows can have held. */
  private record Prefixes(Answer answer, long[] shortest, long[] longest) {}

  private record Sums(long count, long spend) {}

  private static final Stairs UNSEEN = new Stairs(List.of());

  private final Events events;
  private final History history;
  private final Verdict verdict;
  private final Map<Track, Stairs> tracks = new HashMap<>();
  private final List<Replace> newestFirst;
  private final Queue<Prefixes> livePrefixes = new ConcurrentLinkedQueue<>();

  RowChecks(Events events, History history, Verdict verdict) {
    this.events = events;
    this.history = history;
    this.verdict = verdict;
    newestFirst =
        history.replaces.stream()
            .filter(replace -> replace.gen() > 0)
            .sorted(Comparator.comparingLong(Replace::commit).reversed())
            .toList();
  }

  void run() {
    List<Answer> answers = history.answers.stream().filter(a -> a.status() == 200).toList();
    List<Mark> marks = new ArrayList<>(history.marks);
    history.replaces.forEach(replace -> pin(marks, replace));
    answers.stream()
        .filter(a -> a.question().equals(Question.CENSUS) && a.mode() == Mode.COMMITTED)
        .forEach(census -> pin(marks, census.commit(), totals(census)));
    marks.stream()
        .collect(
            groupingBy(
                m -> new Track(m.progress(), m.lane(), m.router()),
                mapping(m -> new Step(m.at(), m.rows()), toList())))
        .forEach((track, steps) -> tracks.put(track, new Stairs(steps)));
    history.replaces.forEach(this::checkLock);

    long[] sent = floor(Progress.SENT, Long.MAX_VALUE - 1);
    List<int[][]> lanes =
        IntStream.range(0, events.lanes())
            .parallel()
            .mapToObj(lane -> byAdvertiser(lane, (int) sent[lane]))
            .toList();
    answers.stream().collect(groupingBy(a -> Family.of(a.question()))).entrySet().parallelStream()
        .forEach(family -> {
          int key = family.getKey().advertiser();
          int[][] numbers = new int[lanes.size()][];
          Arrays.setAll(
              numbers,
              lane ->
                  key == Question.ANY
                      ? IntStream.range(0, (int) sent[lane]).toArray()
                      : lanes.get(lane)[key]);
          Index index = new Index(events, family.getKey(), numbers);
          family.getValue().parallelStream().forEach(answer -> check(answer, index));
        });
    checkLiveRowsByCommit();
  }

  /** No unmarked answer lacks a live row that any router gave at the same commit, or before it. */
  private void checkLiveRowsByCommit() {
    long[] shown = new long[events.lanes()];
    for (List<Prefixes> ofCommit :
        livePrefixes.stream()
            .collect(groupingBy(it -> it.answer.commit(), TreeMap::new, toList()))
            .values()) {
      ofCommit.forEach(
          it -> Arrays.setAll(shown, lane -> Math.max(shown[lane], it.shortest[lane])));
      for (Prefixes it : ofCommit) {
        int[] lacking =
            IntStream.range(0, shown.length)
                .filter(lane -> it.longest[lane] < shown[lane])
                .toArray();
        verdict.check(
            Promise.ONE_COMMIT_ONE_ANSWER,
            lacking.length == 0,
            () -> it.answer + "lacks live rows in lanes " + Arrays.toString(lacking));
      }
    }
  }

  /** Notes that a commit had exactly these rows, which every other answer must then agree with. */
  private static void pin(List<Mark> marks, long commit, long[] rows) {
    for (int lane = 0; lane < rows.length; lane++) {
      marks.add(new Mark(Progress.AT_LEAST, lane, commit, rows[lane]));
      marks.add(new Mark(Progress.AT_MOST, lane, commit, rows[lane]));
    }
  }

  /** A lock's positions are those of its cut. Streams reach them between that and its grant. */
  private void pin(List<Mark> marks, Replace replace) {
    for (int lane = 0; lane < replace.positions().length; lane++) {
      long reached = lane < events.partitions() ? replace.lockCommit() : replace.cut();
      marks.add(new Mark(Progress.AT_LEAST, lane, reached, replace.positions()[lane]));
      marks.add(new Mark(Progress.AT_MOST, lane, replace.cut(), replace.positions()[lane]));
    }
  }

  /** The positions that a query under a lock from outside must hold exactly. */
  private Optional<long[]> lockedRows(Answer answer) {
    return Optional.ofNullable(
        answer.mode() == Mode.LOCKED ? history.lockedRows.get(answer.commit()) : null);
  }

  private long[] totals(Answer census) {
    long[] rows = new long[events.lanes()];
    census.rows().forEach(row -> rows[row.value()] += row.count());
    boolean whole =
        IntStream.range(0, rows.length).allMatch(lane -> rows[lane] % events.batch(lane) == 0);
    verdict.check(Promise.WHOLE_BATCHES, whole, () -> census + Arrays.toString(rows));
    return rows;
  }

  private void checkLock(Replace replace) {
    // Writers get 4 s to commit their live rows, and a fault may leave them unable to.
    boolean calm = history.episode(replace.asked() - 1000, replace.asked() + 4000).isEmpty();
    long[] due = floor(calm ? Progress.READ : Progress.ACKNOWLEDGED, replace.asked() - 1);
    boolean covered =
        IntStream.range(0, due.length).allMatch(lane -> replace.positions()[lane] >= due[lane]);
    verdict.check(
        Promise.LOCK_COVERS_VISIBLE, covered, () -> replace + " due " + Arrays.toString(due));
  }

  private int[][] byAdvertiser(int lane, int sent) {
    int[] owners = IntStream.range(0, sent).map(n -> events.advertiser(lane, n)).toArray();
    int[] left = new int[Events.ADVERTISERS + 1];
    Arrays.stream(owners).forEach(owner -> left[owner]++);
    int[][] numbers = Arrays.stream(left).mapToObj(int[]::new).toArray(int[][]::new);
    for (int n = sent - 1; n >= 0; n--) {
      numbers[owners[n]][--left[owners[n]]] = n;
    }
    return numbers;
  }

  private List<Bound> lowerBounds(Answer answer) {
    Call call = answer.call();
    List<Bound> bounds = new ArrayList<>();
    long[] whole = lockedRows(answer).orElseGet(() -> floor(Progress.AT_LEAST, answer.commit()));
    bounds.add(new Bound(Promise.WHOLE_SNAPSHOT, whole));
    if (answer.mode() == Mode.LOCKED) {
      return bounds;
    }
    if (answer.mode() == Mode.FINAL) {
      bounds.add(new Bound(Promise.NEVER_LOST, floor(Progress.ACKNOWLEDGED, call.sent())));
    }
    if (answer.ageMillis() != Answer.UNKNOWN_AGE) {
      long watermark = call.sent() - answer.ageMillis() - 1;
      long[] inKafka = floor(Progress.IN_KAFKA, watermark);
      long[] acknowledged = floor(Progress.ACKNOWLEDGED, watermark);
      bounds.add(
          new Bound(
              Promise.AGE_IS_TRUE, eachLane(lane -> Math.max(inKafka[lane], acknowledged[lane]))));
    }
    // A stale answer may stand still, but only from the moment at which its router lost touch.
    long known =
        history
            .during(call, Trouble.CUT, Trouble.MAJORITY, Trouble.ROUTER_OUT, Trouble.STORAGE)
            .filter(_ -> answer.stale())
            .map(span -> span.from() - 1000)
            .orElse(call.sent());
    bounds.add(
        new Bound(
            Promise.VISIBLE_IN_5_S,
            floor(Progress.ACKNOWLEDGED, Math.min(known, call.sent() - 5000))));
    if (!answer.mode().isLive()) {
      return bounds;
    }
    if (!answer.partial()) {
      bounds.add(
          new Bound(
              Promise.LIVE_IN_1_S,
              readThrough(call.router(), Math.min(known, call.sent() - 1000))));
    }
    history
        .during(call, Trouble.NO_QUORUM)
        .ifPresent(span ->
            bounds.add(
                new Bound(
                    Promise.SERVED_WITHOUT_QUORUM, floor(Progress.READ, span.from() - 1000))));
    if (history
        .episode(call.sent(), call.received())
        .filter(span -> span.trouble() != Trouble.SLOW_STORAGE)
        .isEmpty()) {
      bounds.add(new Bound(Promise.KEEPS_UP, floor(Progress.IN_KAFKA, call.sent() - 5000)));
    }
    return bounds;
  }

  private List<Bound> upperBounds(Answer answer) {
    long[] sent = floor(Progress.SENT, answer.call().received());
    // Pushed rows are never live, so the commit bounds them in every answer.
    long[] committed =
        eachLane(lane ->
            answer.mode().isLive() && lane < events.partitions()
                ? Integer.MAX_VALUE
                : track(Progress.AT_MOST, lane).ceiling(answer.commit()));
    return List.of(
        new Bound(Promise.AT_MOST_ONCE, sent),
        new Bound(Promise.ONE_COMMIT_ONE_ANSWER, lockedRows(answer).orElse(committed)));
  }

  private void check(Answer answer, Index index) {
    List<Bound> lower = lowerBounds(answer);
    List<Bound> upper = upperBounds(answer);
    long[] least = tightest(lower);
    long[] most = eachLane(lane -> upper.stream().mapToLong(b -> b.rows[lane]).min().orElseThrow());
    Map<Promise, String> found = new EnumMap<>(Promise.class);
    Map<Group, List<Run>> groups = index.groups(answer.question());
    Map<Group, Row> rows = new HashMap<>();
    for (Row row : answer.rows()) {
      Group group = new Group(row.bucket(), row.value());
      if (rows.put(group, row) != null || !groups.containsKey(group) || row.repeats() != 0) {
        found.put(Promise.AT_MOST_ONCE, "repeated or unknown " + row);
      }
    }
    groups.forEach((group, runs) -> {
      Row row = rows.getOrDefault(group, new Row(group.bucket(), group.value(), 0, 0, 0, 0));
      Sums low = sums(runs, least);
      Sums high = sums(runs, most);
      if (row.count() > high.count) {
        boolean unsent = row.count() > sums(runs, upper.getFirst().rows).count;
        found.put(
            unsent ? Promise.AT_MOST_ONCE : Promise.ONE_COMMIT_ONE_ANSWER, row + " over " + high);
      } else if (!isPrefix(row, runs, low, high, answer.partial())) {
        blame(row, runs, lower, high, answer.partial())
            .forEach(promise -> found.put(promise, row + " against " + low + " to " + high));
      }
      long gen = runs.stream().mapToLong(run -> gen(run, answer.commit())).sum();
      if (row.gen() != gen) {
        found.put(Promise.OLD_OR_NEW, row + " should have gen " + gen);
      }
    });
    if (!answer.partial() && answer.question().by() == Question.By.LANE) {
      checkAcrossHours(answer, groups, rows);
    }
    List<Promise> tested = new ArrayList<>(List.of(Promise.EXACT_PREFIX, Promise.OLD_OR_NEW));
    lower.forEach(bound -> tested.add(bound.promise));
    upper.forEach(bound -> tested.add(bound.promise));
    tested.forEach(p -> verdict.check(p, !found.containsKey(p), () -> answer + found.get(p)));
  }

  /** Each group allows a range of its lane's prefixes, and one prefix must be in all of them. */
  private void checkAcrossHours(Answer answer, Map<Group, List<Run>> groups, Map<Group, Row> rows) {
    long[] shortest = new long[events.lanes()];
    long[] longest = eachLane(_ -> Long.MAX_VALUE);
    groups.forEach((group, runs) -> {
      Run run = runs.getFirst();
      Row row = rows.get(group);
      int count = row == null ? 0 : (int) row.count();
      if (runs.size() == 1 && count <= run.to() - run.from()) {
        shortest[run.lane()] = Math.max(shortest[run.lane()], run.shortestWith(count));
        longest[run.lane()] = Math.min(longest[run.lane()], run.longestWith(count));
      }
    });
    List<String> torn =
        IntStream.range(0, shortest.length)
            .filter(lane -> shortest[lane] > longest[lane])
            .mapToObj(lane ->
                "lane %d has row %d but not %d".formatted(lane, shortest[lane] - 1, longest[lane]))
            .toList();
    verdict.check(Promise.ONE_PREFIX_FOR_ALL_HOURS, torn.isEmpty(), () -> answer + torn.toString());
    if (torn.isEmpty() && answer.mode().isLive()) {
      livePrefixes.add(new Prefixes(answer, shortest, longest));
    }
  }

  /** The bounds that a bad row misses, and the first that it can't meet along with earlier ones. */
  private List<Promise> blame(
      Row row, List<Run> runs, List<Bound> lower, Sums high, boolean partial) {
    List<Promise> blamed = new ArrayList<>();
    lower.stream()
        .filter(bound -> row.count() < sums(runs, bound.rows).count)
        .forEach(bound -> blamed.add(bound.promise));
    int met = 0;
    while (isPrefix(row, runs, sums(runs, tightest(lower.subList(0, met))), high, partial)) {
      met++;
    }
    blamed.add(met == 0 ? Promise.EXACT_PREFIX : lower.get(met - 1).promise);
    return blamed;
  }

  private long[] tightest(List<Bound> lower) {
    return eachLane(lane -> lower.stream().mapToLong(b -> b.rows[lane]).max().orElse(0));
  }

  /** Whether the sums are those of some prefixes between two bounds. One run has only one such. */
  private static boolean isPrefix(Row row, List<Run> runs, Sums low, Sums high, boolean partial) {
    if (row.count() < low.count) {
      return false;
    }
    if (runs.size() == 1 && !partial) {
      return row.spend() == runs.getFirst().spendOfFirst((int) row.count());
    }
    return row.count() == low.count
        ? row.spend() == low.spend
        : row.count() == high.count
            ? row.spend() == high.spend
            : low.spend < row.spend() && row.spend() < high.spend;
  }

  /** The latest backfill of an hour set gen in exactly the rows before its positions. */
  private long gen(Run run, long commit) {
    for (Replace replace : newestFirst) {
      if (replace.holdsAt(commit) && replace.from() <= run.hour() && run.hour() < replace.to()) {
        return (long) replace.gen() * run.countBefore(replace.positions()[run.lane()]);
      }
    }
    return 0;
  }

  private static Sums sums(List<Run> runs, long[] prefixes) {
    long count = 0;
    long spend = 0;
    for (Run run : runs) {
      int rows = run.countBefore(prefixes[run.lane()]);
      count += rows;
      spend += run.spendOfFirst(rows);
    }
    return new Sums(count, spend);
  }

  private long[] floor(Progress progress, long at) {
    return eachLane(lane -> track(progress, lane).floor(at));
  }

  private Stairs track(Progress progress, int lane) {
    return tracks.getOrDefault(new Track(progress, lane, ""), UNSEEN);
  }

  private long[] readThrough(String router, long at) {
    return eachLane(
        lane -> tracks.getOrDefault(new Track(Progress.READ, lane, router), UNSEEN).floor(at));
  }

  private long[] eachLane(IntToLongFunction value) {
    long[] values = new long[events.lanes()];
    Arrays.setAll(values, value);
    return values;
  }
}
