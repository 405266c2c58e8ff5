package io.varve.sim;

import io.varve.base.Pools;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Runs a range of seeds on every core. From the command line: {@code FIRST COUNT}. */
public final class Seeds {
  private static final int MAX_REPORTED = 8;
  private static final int SIDE_BY_SIDE = 4;

  /** What some runs came to, with violations by seed. */
  record Report(Map<Long, Violation> violations, Map<String, Long> tally) {}

  private Seeds() {}

  public static void main(String[] args) {
    System.setProperty("org.slf4j.simpleLogger.defaultLogLevel", "off");
    Report report = run(Long.parseLong(args[0]), Long.parseLong(args[1]));
    report.tally.forEach((what, count) -> System.out.println(count + "\t" + what));
    report.violations.values().stream()
        .collect(Collectors.groupingBy(Violation::promise))
        .forEach((promise, all) -> {
          System.out.println(all.size() + "\tviolations of " + promise);
          all.stream()
              .limit(MAX_REPORTED)
              .forEach(violation -> System.out.println(violation.getMessage()));
        });
    System.exit(report.violations.isEmpty() ? 0 : 1);
  }

  /** A single seed also prints every command, fault and answer. */
  static Report run(long first, long count) {
    Report report = new Report(new ConcurrentSkipListMap<>(), new ConcurrentSkipListMap<>());
    AtomicLong next = new AtomicLong(first);
    IntStream.range(0, Pools.CORES)
        .parallel()
        .forEach(_ -> {
          for (long seed = next.getAndIncrement();
              seed < first + count;
              seed = next.getAndIncrement()) {
            World world = new World(seed);
            if (count == 1) {
              world.traceTo(System.out::println);
            }
            Violation violation = violationOf(world);
            if (violation != null) {
              report.violations.put(seed, violation);
            }
            world.count("seeds");
            report.tally.merge("fingerprint", world.fingerprint(), Long::sum);
            world.tally().forEach((what, times) -> report.tally.merge(what, times, Long::sum));
            report.tally.merge("simulated seconds", world.now() / World.MILLI / 1_000, Long::sum);
          }
        });
    return report;
  }

  /** The first seed's violation of one promise, or null. Reached by reflection in a mutant. */
  public static @Nullable String firstViolationOf(String promise, long from, long seeds) {
    for (long first = from; first < from + seeds; first += SIDE_BY_SIDE) {
      Optional<Violation> found =
          LongStream.range(first, first + SIDE_BY_SIDE)
              .parallel()
              .mapToObj(seed -> violationOf(new World(seed)))
              .filter(violation -> violation != null && violation.promise().name().equals(promise))
              .findFirst();
      if (found.isPresent()) {
        return found.get().getMessage();
      }
    }
    return null;
  }

  private static @Nullable Violation violationOf(World world) {
    try {
      new Simulation(world).run();
      return null;
    } catch (Violation violation) {
      return violation;
    }
  }
}
