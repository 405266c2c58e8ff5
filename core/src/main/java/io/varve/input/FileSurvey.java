package io.varve.input;

import io.varve.base.VarveException;
import io.varve.schema.Column;
import io.varve.schema.TableSchema;
import io.varve.schema.Transform;
import io.varve.segment.column.RowBatch;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Which columns some files name and fill. Any thread may add to it. */
public final class FileSurvey {
  /**
   * What a file, or a part of one, turned out to hold. It has rows exactly if it fills the time.
   *
   * @param filtered whether the table's filter dropped any of its rows
   * @param doubted whether one of those may have come from the table
   */
  public record Findings(
      String file, Set<Integer> named, Set<Integer> filled, boolean filtered, boolean doubted) {
    public static Findings none(String file) {
      return new Findings(file, Set.of(), Set.of(), false, false);
    }

    public static Findings of(String file, RowFile.Rows slice) {
      RowBatch rows = slice.batch();
      return new Findings(
          file,
          slice.named(),
          IntStream.range(0, rows.width())
              .filter(column ->
                  IntStream.range(0, rows.rows()).anyMatch(row -> !rows.isNull(column, row)))
              .boxed()
              .collect(Collectors.toSet()),
          slice.filtered(),
          false);
    }

    private Findings and(Findings other) {
      return new Findings(
          file,
          union(named, other.named),
          union(filled, other.filled),
          filtered || other.filtered,
          doubted || other.doubted);
    }

    private static Set<Integer> union(Set<Integer> one, Set<Integer> other) {
      return Stream.concat(one.stream(), other.stream()).collect(Collectors.toUnmodifiableSet());
    }
  }

  private final TableSchema schema;
  private final Map<String, Findings> files = new ConcurrentSkipListMap<>();

  /** Files mostly have the same columns, and then share one set of them. */
  private final Map<Set<Integer>, Set<Integer>> sets = new ConcurrentHashMap<>();

  private final Map<Integer, String> readByTheFilter = new LinkedHashMap<>();

  public FileSurvey(TableSchema schema) {
    this.schema = schema;
    List<Column> input = Transform.asInput(schema).columns();
    new TransformInputs(schema)
        .ofWhere().stream()
            .forEach(column -> readByTheFilter.put(column, input.get(column).name()));
  }

  public void add(Findings more) {
    files.compute(
        more.file(),
        (file, known) -> {
          Findings both = known == null ? more : known.and(more);
          return new Findings(
              file,
              sets.computeIfAbsent(both.named(), set -> set),
              sets.computeIfAbsent(both.filled(), set -> set),
              both.filtered(),
              both.doubted());
        });
  }

  /** For {@link Provenance#onDoubtfulDrop}. */
  public Runnable doubting(String file) {
    AtomicBoolean noted = new AtomicBoolean();
    return () -> {
      if (!noted.get()) {
        add(new Findings(file, Set.of(), Set.of(), true, true));
        noted.set(true);
      }
    };
  }

  /** SQL that finds stored rows like those that were dropped in doubt, if any were. */
  public Optional<String> doubtedRows() {
    return Optional.ofNullable(schema.transform())
        .filter(_ -> files.values().stream().anyMatch(Findings::doubted))
        .map(transform -> "(" + transform.where() + "\n) IS NOT TRUE");
  }

  public List<Findings> findings() {
    return List.copyOf(files.values());
  }

  /** A sentence about each file that gives no rows. */
  public List<String> emptyFiles() {
    return files.values().stream()
        .filter(file -> file.filled().isEmpty())
        .map(file ->
            file.file()
                + (file.filtered()
                    ? " holds only rows that the table's 'where' drops"
                    : " holds no rows"))
        .toList();
  }

  /**
   * The columns that the table's filter reads, and that a file lacks of which it dropped rows. Each
   * comes with a sentence that says so.
   */
  public Map<String, String> gapsInTheFilter() {
    Map<String, String> gaps = new LinkedHashMap<>();
    files.values().forEach(file -> gapsInTheFilter(file).forEach(gaps::putIfAbsent));
    return gaps;
  }

  private Map<String, String> gapsInTheFilter(Findings file) {
    Map<String, String> gaps = new LinkedHashMap<>();
    readByTheFilter.forEach((column, name) -> {
      if (file.filtered() && !file.named().contains(column)) {
        gaps.put(
            name,
            "%s has no column %s, which the table's 'where' reads".formatted(file.file(), name));
      }
    });
    return gaps;
  }

  /** Stops an append from passing over a whole file for want of a column. */
  public void requireNotAllDropped(String name, Set<String> mayBeNull) {
    Findings file = files.get(name);
    Map<String, String> gaps =
        file != null && file.filled().isEmpty() ? gapsInTheFilter(file) : Map.of();
    gaps.forEach((column, gap) -> {
      if (!mayBeNull.contains(column)) {
        throw VarveException.badInput(
            gap
                + ", so all its rows would be dropped. Check the names in the file, or leave it out");
      }
    });
  }

  /**
   * The columns that a file does not name or that no row fills, each with a sentence that says so.
   * Unknown fields are ignored, so this is how a misspelled name shows.
   */
  public Map<Column, String> gaps() {
    List<Findings> full = files.values().stream().filter(file -> !file.filled().isEmpty()).toList();
    Map<Column, String> gaps = new LinkedHashMap<>();
    IntStream.range(1, full.isEmpty() ? 0 : schema.columns().size())
        .filter(index -> !schema.isDropped(index))
        .forEach(index -> {
          Column column = schema.columns().get(index);
          Optional<Findings> lacking =
              full.stream().filter(file -> !file.named().contains(index)).findFirst();
          if (lacking.isPresent()) {
            gaps.put(column, lacking.get().file() + " has no column " + column.name());
          } else if (full.stream().noneMatch(file -> file.filled().contains(index))) {
            gaps.put(column, "no row has a value for " + column.name());
          }
        });
    return gaps;
  }
}
