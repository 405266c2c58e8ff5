package io.varve.timeline;

import io.varve.base.Interval;
import io.varve.base.Since;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The buckets of a unique table that take no rows, because those could not be checked for repeats.
 *
 * @param rejectedThrough for each stream that has rejected records meanwhile, the latest such
 *     commit
 */
@Since(5)
public record Closures(List<Closure> buckets, Map<String, Long> rejectedThrough) {
  public static final Closures NONE = new Closures(List.of(), Map.of());

  /** A bucket, and a file of it that object storage has lost. */
  public record Closure(Interval bucket, FileRef file) {
    public String reason() {
      return "Rows in %s can't be checked for repeats, because object %s is missing or damaged"
          .formatted(bucket, file.key());
    }

    public String advice() {
      return reason()
          + ". Put that object back, or replace the interval from outside or from the lake.";
    }

    /** Null once the table no longer needs the file. */
    public @Nullable Entry entryIn(TableView table) {
      return Bucket.committedOf(table.buckets(bucket)).stream()
          .filter(entry -> entry.stored().file().equals(file))
          .findAny()
          .orElse(null);
    }

    public boolean stops(List<Entry> entries) {
      return entries.stream()
          .anyMatch(entry -> bucket.contains(entry.stored().summary().minTime()));
    }
  }

  public Map<Interval, String> reasons() {
    return buckets.stream().collect(Collectors.toMap(Closure::bucket, Closure::reason));
  }

  /** It takes the place of any other of its bucket. */
  public Closures with(Closure closure) {
    Stream<Closure> others = buckets.stream().filter(each -> !each.bucket.equals(closure.bucket));
    return new Closures(Stream.concat(others, Stream.of(closure)).toList(), rejectedThrough);
  }

  public Closures without(Predicate<Closure> ended) {
    return new Closures(buckets.stream().filter(ended.negate()).toList(), rejectedThrough);
  }

  public Closures rejectedBy(String stream, long commit) {
    Map<String, Long> all = new TreeMap<>(rejectedThrough);
    all.put(stream, commit);
    return buckets.isEmpty() ? this : new Closures(buckets, all);
  }

  public Closures settledIf(BiPredicate<String, Long> settled) {
    Map<String, Long> rest = new TreeMap<>(rejectedThrough);
    rest.entrySet().removeIf(each -> settled.test(each.getKey(), each.getValue()));
    return new Closures(buckets, rest);
  }
}
