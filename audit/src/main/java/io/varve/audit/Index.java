package io.varve.audit;

import static io.varve.audit.Events.FIRST_HOUR;

import io.varve.audit.Question.By;
import io.varve.audit.Question.Grain;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * One advertiser's events, arranged so that the sums of any prefix of any lane are a search away.
 */
final class Index {
  /** The questions that one index serves. */
  record Family(int advertiser, long width, By by) {
    static Family of(Question question) {
      return new Family(
          question.advertiser(),
          question.grain() == Grain.MINUTES ? Events.MINUTE : Events.HOUR,
          question.by() == By.LANE ? By.NOTHING : question.by());
    }
  }

  record Group(long bucket, int value) {}

  /** A group's events from one lane and one hour, in the order in which they were sent. */
  record Run(long hour, int lane, long[] keys, long[] sums, int from, int to) {
    /** How many of them are among the lane's first {@code rows}. */
    int countBefore(long rows) {
      return Stairs.firstAtLeast(keys, from, to, (keys[from] >>> 32 << 32) + rows) - from;
    }

    /** The shortest prefix of the lane that has {@code count} of them. */
    long shortestWith(int count) {
      return count == 0 ? 0 : (int) keys[from + count - 1] + 1;
    }

    /** The longest prefix of the lane that has only {@code count} of them. */
    long longestWith(int count) {
      return from + count == to ? Long.MAX_VALUE : (int) keys[from + count];
    }

    long spendOfFirst(int count) {
      return sums[from + count] - sums[from];
    }
  }

  private final Events events;
  private final long width;

  /** Sorted. From the top: 16 bits of time, 8 of the column, 8 of the lane, 32 of the number. */
  private final long[] keys;

  private final long[] sums;

  /** The numbers are those of the family's events, for each lane. */
  Index(Events events, Family family, int[][] numbers) {
    this.events = events;
    width = family.width;
    keys =
        IntStream.range(0, numbers.length)
            .boxed()
            .flatMapToLong(
                lane -> Arrays.stream(numbers[lane]).mapToLong(n -> key(family.by, lane, n)))
            .toArray();
    Arrays.parallelSort(keys);
    sums = runningSpend(keys);
  }

  /** Every group that the question could have, were all events in. */
  Map<Group, List<Run>> groups(Question question) {
    Map<Group, List<Run>> groups = new HashMap<>();
    long end = Math.min(question.to(), Question.CENSUS.to());
    for (long from = question.from(), to; from < end; from = to) {
      to = Math.min(question.grain().next(from), end);
      long bucket = question.grain().floor(from);
      int last = search(0, (step(to - 1) + 1) << 48);
      for (int at = search(0, step(from) << 48), next; at < last; at = next) {
        next = search(at, ((keys[at] >>> 32) + 1) << 32);
        int value = question.by() == By.LANE ? lane(keys[at]) : (int) (keys[at] >>> 40 & 0xFF);
        if (question.only() == Question.ANY || question.only() == value) {
          Run run = run(at, next, from, to);
          if (run.from < run.to) {
            groups.computeIfAbsent(new Group(bucket, value), _ -> new ArrayList<>()).add(run);
          }
        }
      }
    }
    return groups;
  }

  private Run run(int at, int next, long from, long to) {
    long start = FIRST_HOUR + (keys[at] >>> 48) * width;
    long hour = Events.floor(start, Events.HOUR);
    int lane = lane(keys[at]);
    if (from <= start && start + width <= to) {
      return new Run(hour, lane, keys, sums, at, next);
    }
    long[] inside =
        Arrays.stream(keys, at, next)
            .filter(key -> {
              long time = events.time(lane, (int) key);
              return from <= time && time < to;
            })
            .toArray();
    return new Run(hour, lane, inside, runningSpend(inside), 0, inside.length);
  }

  private long key(By by, int lane, int n) {
    long value =
        switch (by) {
          case CAMPAIGN -> events.campaign(lane, n);
          case COUNTRY -> events.country(lane, n);
          case NOTHING, LANE -> 0;
        };
    return step(events.time(lane, n)) << 48 | value << 40 | (long) lane << 32 | n;
  }

  private long[] runningSpend(long[] of) {
    long[] running = new long[of.length + 1];
    for (int i = 0; i < of.length; i++) {
      running[i + 1] = running[i] + events.spend(lane(of[i]), (int) of[i]);
    }
    return running;
  }

  private long step(long time) {
    return (time - FIRST_HOUR) / width;
  }

  private int search(int from, long key) {
    return Stairs.firstAtLeast(keys, from, keys.length, key);
  }

  private static int lane(long key) {
    return (int) (key >>> 32 & 0xFF);
  }
}
