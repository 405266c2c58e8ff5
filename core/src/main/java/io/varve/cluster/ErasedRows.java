package io.varve.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import io.varve.base.Digests;
import io.varve.base.ErrorCode;
import io.varve.base.Interval;
import io.varve.base.VarveException;
import io.varve.query.plan.TransformStep;
import io.varve.schema.Column;
import io.varve.schema.ColumnType;
import io.varve.schema.TableSchema;
import io.varve.segment.column.Block;
import io.varve.segment.column.BlockView;
import io.varve.segment.column.RowBatch;
import io.varve.timeline.OlderRecords;
import io.varve.timeline.RowSums;
import io.varve.timeline.TableView;
import io.varve.timeline.Tombstones;
import io.varve.timeline.Tombstones.Scope;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.time.Instant;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the rows that a table has {@link Tombstones} for from coming back. Any thread may use it.
 *
 * <p>Each cell has a quick hash, and one by SHA-256, which few rows need. The catalog keeps their
 * {@link RowSums}, so the formulas may not change.
 *
 * @param schema today's definition, or null if the digests have all its columns
 */
public record ErasedRows(List<Tombstones> all, @Nullable TableSchema schema) {
  public static final ErasedRows NONE = new ErasedRows(List.of(), null);

  public static final String DOUBT =
      "it may be an erased row with other values: it has the time of one, and nothing tells it from its event. Leave it out. To store such rows, and erased ones too, DELETE the table's /tombstones";

  private static final LoadingCache<Tombstones, long[]> SORTED =
      Caffeine.newBuilder()
          .weakKeys()
          .executor(Runnable::run)
          .build(tombstones -> Arrays.stream(tombstones.digests()).sorted().toArray());

  private static final LoadingCache<List<Tombstones>, List<ErasedKeys>> KEYS =
      Caffeine.newBuilder().weakKeys().executor(Runnable::run).build(ErasedKeys::in);

  public static ErasedRows of(TableView table) {
    return new ErasedRows(table.tombstones(), table.schema());
  }

  /**
   * For a statement that hands on the table's own rows, which were checked when they came. What it
   * puts into the {@code restated} columns was not.
   */
  public static TableView trustingItsRows(TableView table, List<Integer> restated) {
    return table.withTombstones(
        table.tombstones().stream()
            .filter(each ->
                each.form().scope() == Scope.ROW
                    || !Collections.disjoint(each.form().changed(), restated))
            .toList());
  }

  /** Knows the record that each row of a batch was made from. */
  public interface Records {
    boolean isAmong(OlderRecords older, int row);
  }

  /**
   * What may not be stored of a batch.
   *
   * @param doubtful the other rows that may be erased ones, which must be refused
   */
  public record Verdict(BitSet erased, BitSet doubtful) {
    public RowBatch keptOf(RowBatch rows) {
      BitSet gone = (BitSet) erased.clone();
      gone.or(doubtful);
      return gone.isEmpty() ? rows : without(gone, BlockView.of(rows));
    }

    private Verdict requireCertain(Block rows) {
      if (!doubtful.isEmpty()) {
        throw VarveException.badInput(
            "A row of %s is refused, since %s"
                .formatted(Instant.ofEpochMilli(rows.get(0, doubtful.nextSetBit(0))), DOUBT));
      }
      return this;
    }
  }

  /** The rows that an append may store. It fails if one may be an erased row with other values. */
  public RowBatch dropFrom(RowBatch rows) {
    return judge(rows, (_, _) -> false).requireCertain(rows).keptOf(rows);
  }

  /** The same for a replace. Dropping a row that was only changed would lose the rest of it. */
  public RowBatch dropFromReplace(RowBatch rows) {
    return judgeReplace(rows).keptOf(rows);
  }

  public BlockView dropFromReplace(BlockView rows) {
    BitSet erased = judgeReplace(rows).erased();
    return erased.isEmpty() ? rows : BlockView.of(without(erased, rows));
  }

  /** How many rows have values that a final UPDATE has erased. One may count several times. */
  public long countOverwritten(Block rows) {
    return all.stream()
        .filter(
            each -> !each.form().changed().isEmpty() && each.form().scope() != Scope.OLDER_RECORDS)
        .mapToLong(each -> find(each, rows).cardinality())
        .sum();
  }

  /** For an append, or the rows of a stream. */
  public Verdict judge(Block rows, Records records) {
    var verdict = new Verdict(new BitSet(), new BitSet());
    if (all.isEmpty()) {
      return verdict;
    }
    for (Tombstones tombstones : all) {
      Scope scope = tombstones.form().scope();
      if (scope == Scope.ROW || scope == Scope.ANY_INPUT) {
        OlderRecords older = Objects.requireNonNullElse(tombstones.older(), OlderRecords.NONE);
        BitSet found = find(tombstones, rows);
        BitSet certain = certainOf(found, tombstones, rows);
        verdict.erased.or(certain);
        found.stream()
            .filter(row -> !verdict.erased.get(row))
            .forEach(
                row -> (records.isAmong(older, row) ? verdict.erased : verdict.doubtful).set(row));
      }
    }
    KEYS.get(all).forEach(keys -> keys.findOlder(rows, records, verdict.erased));
    verdict.doubtful.andNot(verdict.erased);
    return verdict;
  }

  private Verdict judgeReplace(Block rows) {
    var verdict = new Verdict(new BitSet(), new BitSet());
    for (Tombstones tombstones : all) {
      Scope scope = tombstones.form().scope();
      BitSet found = scope == Scope.OLDER_RECORDS ? new BitSet() : find(tombstones, rows);
      if (!tombstones.form().changed().isEmpty() && !found.isEmpty()) {
        throw new VarveException(
            ErrorCode.BAD_INPUT,
            "A row has values that a final UPDATE has erased: make that change in the input too");
      }
      verdict.erased.or(certainOf(found, tombstones, rows));
      verdict.doubtful.or(found);
    }
    verdict.doubtful.andNot(verdict.erased);
    return verdict.requireCertain(rows);
  }

  /**
   * Of the rows that fit some digests, those that are the erased ones in all that the table keeps.
   * A column that a digest lacks was null in its row. Version 6 also left out the restated ones.
   */
  private BitSet certainOf(BitSet found, Tombstones tombstones, Block rows) {
    Tombstones.Form form = tombstones.form();
    if (form.scope() != Scope.ROW || found.isEmpty()) {
      return new BitSet();
    }
    if (schema == null || hasIdentity(form, schema)) {
      return found;
    }
    BitSet lacked = EventColumns.telling(schema);
    form.columns().forEach(lacked::clear);
    List<Column> columns = schema.columns();
    BitSet certain = new BitSet();
    if (tombstones.older() != null
        || lacked.stream().noneMatch(id -> columns.get(id).history().restated())) {
      found.stream()
          .filter(row -> lacked.stream().allMatch(id -> id >= rows.width() || rows.isNull(id, row)))
          .forEach(certain::set);
    }
    for (TransformStep step : EventColumns.following(schema)) {
      if (!certain.isEmpty() && !form.columns().contains(step.column())) {
        certain.andNot(EventColumns.departingFrom(step, schema, rows, certain));
      }
    }
    return certain;
  }

  /** A unique table has one event of each identity. */
  private static boolean hasIdentity(Tombstones.Form form, TableSchema schema) {
    return schema.hasIdentity()
        && !schema.keyed()
        && IntStream.of(schema.identityColumns()).allMatch(form.columns()::contains);
  }

  /** Rows that are only taken would share their dictionaries, with the erased strings in them. */
  private static RowBatch without(BitSet erased, BlockView rows) {
    erased.flip(0, rows.rows());
    return RowBatch.concat(List.of(rows.take(erased.stream().toArray())));
  }

  /** The keys of all a dimension table's erasures, so that a row is looked up only once. */
  private record ErasedKeys(Tombstones all, Long2ObjectMap<OlderRecords> latest) {
    static List<ErasedKeys> in(List<Tombstones> tombstones) {
      return tombstones.stream()
          .filter(each -> each.form().scope() == Scope.OLDER_RECORDS)
          .collect(Collectors.groupingBy(Tombstones::form))
          .values()
          .stream()
          .map(ErasedKeys::of)
          .toList();
    }

    private static ErasedKeys of(List<Tombstones> erasures) {
      Long2ObjectMap<OlderRecords> latest = new Long2ObjectOpenHashMap<>();
      for (Tombstones erasure : erasures) {
        for (long digest : erasure.digests()) {
          latest.merge(digest, Objects.requireNonNull(erasure.older()), OlderRecords::and);
        }
      }
      return new ErasedKeys(
          new Tombstones(erasures.getFirst().form(), Interval.ALL, latest.keySet().toLongArray()),
          latest);
    }

    void findOlder(Block rows, Records records, BitSet found) {
      MessageDigest sha = Digests.sha256();
      find(all, rows).stream()
          .filter(row -> records.isAmong(latest.get(sums(rows, all.form(), row, sha)[0]), row))
          .forEach(found::set);
    }
  }

  private static BitSet find(Tombstones tombstones, Block rows) {
    BitSet found = new BitSet();
    if (rows.rows() == 0
        || rows.max(0) < tombstones.buckets().start()
        || rows.min(0) >= tombstones.buckets().end()) {
      return found;
    }
    long[] sorted = SORTED.get(tombstones);
    long[] quick = quickParts(rows, tombstones.form());
    MessageDigest sha = Digests.sha256();
    for (int row = 0; row < quick.length; row++) {
      int place = Arrays.binarySearch(sorted, quick[row]);
      int next = place < 0 ? -place - 1 : place;
      if (next < sorted.length
          && RowSums.quickPart(sorted[next]) == RowSums.quickPart(quick[row])
          && Arrays.binarySearch(sorted, sums(rows, tombstones.form(), row, sha)[0]) >= 0) {
        found.set(row);
      }
    }
    return found;
  }

  /** The digest of each row, followed by its spares. */
  public static List<long[]> sums(Block rows, Tombstones.Form form) {
    MessageDigest sha = Digests.sha256();
    return IntStream.range(0, rows.rows()).mapToObj(row -> sums(rows, form, row, sha)).toList();
  }

  private static long[] sums(Block rows, Tombstones.Form form, int row, MessageDigest sha) {
    long[] sums = new long[form.spares() + 1];
    for (int column : form.columns()) {
      long hash = RowSums.of(quickHash(rows, column, row), slowHash(rows, column, row, sha));
      long term = RowSums.firstTerm(column, hash, form.dropped());
      for (int nth = 0; nth < sums.length; nth++) {
        sums[nth] = RowSums.plus(sums[nth], term);
        term = RowSums.nextTerm(column, term);
      }
    }
    return sums;
  }

  /** Each row's digest, with 0 for its slow part. */
  private static long[] quickParts(Block rows, Tombstones.Form form) {
    long[] sums = new long[rows.rows()];
    for (int column : form.columns()) {
      long factor = RowSums.quickPart(RowSums.firstTerm(column, RowSums.of(1, 0), form.dropped()));
      for (int row = 0; row < sums.length; row++) {
        sums[row] += factor * quickHash(rows, column, row);
      }
    }
    Arrays.setAll(sums, row -> RowSums.of(sums[row], 0));
    return sums;
  }

  /** It has 24 bits, so the terms of a row add up without overflow. */
  private static long quickHash(Block rows, int column, int row) {
    long value =
        rows.isNull(column, row)
            ? 0
            : isText(rows, column) ? text(rows, column, row).hashCode() : rows.get(column, row);
    return HashCommon.murmurHash3(HashCommon.mix(rows.get(0, row) + column) + value) >>> 40;
  }

  /** With the time in it, what is guessed of one row tells nothing of another. */
  private static long slowHash(Block rows, int column, int row, MessageDigest sha) {
    ByteBuffer cell = ByteBuffer.allocate(2 * Long.BYTES + Integer.BYTES + 1);
    cell.putLong(rows.get(0, row)).putInt(column);
    if (!rows.isNull(column, row)) {
      cell.put((byte) 1);
      if (isText(rows, column)) {
        sha.update(text(rows, column, row).getBytes(UTF_8));
      } else {
        cell.putLong(rows.get(column, row));
      }
    }
    return ByteBuffer.wrap(sha.digest(cell.array())).getLong();
  }

  private static boolean isText(Block rows, int column) {
    return rows.type(column) == ColumnType.STRING;
  }

  private static String text(Block rows, int column, int row) {
    return rows.dictionary(column).get((int) rows.get(column, row));
  }
}
