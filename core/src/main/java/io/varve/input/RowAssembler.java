package io.varve.input;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.varve.schema.Column;
import io.varve.schema.ColumnType;
import io.varve.schema.Decimal;
import io.varve.schema.FieldPaths;
import io.varve.schema.InputField;
import io.varve.schema.Nested;
import io.varve.schema.TableSchema;
import io.varve.schema.TimeSpec;
import io.varve.segment.column.RowBatch;
import io.varve.segment.column.RowBatchBuilder;
import io.varve.segment.column.Vector;
import io.varve.values.BadValue;
import io.varve.values.NestedWriter;
import io.varve.values.Numbers;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Fits values to their columns' types. Every format goes through here, so all of them agree. */
final class RowAssembler {
  private static final int TIME = 0;

  /** Rows are set aside in pieces of this many cells, so that no large array is ever doubled. */
  private static final int PIECE_CELLS = 1 << 18;

  /** A piece also ends at this much text, which bounds one of long strings. */
  private static final int PIECE_CHARS = 4 << 20;

  static final String NEEDS_NESTED =
      "an object or an array does not fit in a column of this type: use json, string[] or long[]";

  private final InputLayout layout;
  private final List<String> fieldNames;
  private final int[] required;
  private final ColumnType[] types;
  private final @Nullable Decimal[] decimals;
  private final @Nullable Nested[] nested;
  private final TimeSpec.Format timeFormat;
  private EventTimes eventTimes;
  private EventTimes otherTimes;
  private final RowBatchBuilder builder;
  private final Predicate<RowBatch> keep;
  private final long pieceCells;
  private final long pieceChars;
  private final int[] textColumns;
  private final List<RowBatch> pieces = new ArrayList<>();

  /** The last attempt at a row that named each column, which saves clearing flags for each row. */
  private final long[] claimedBy;

  private final RepeatedCells repeated;
  private final BitSet renamed = new BitSet();
  private final boolean[] namedAlways;
  private final int storedWidth;
  private final @Nullable RowTransformer transformer;

  /** The piece's rows that the table's filter has dropped. */
  private final BitSet dropped = new BitSet();

  private boolean droppedLast;

  private long filtered;
  private @Nullable NestedWriter open;
  private long attempt = 1;
  private long piece = 1;

  /** The text that was made for this piece, also for rows that were dropped or bad. */
  private long chars;

  /** What ending its rows has added to that. Whoever fills them by columns bounds the rest. */
  private long derivedChars;

  private long rowChars;
  private boolean byColumns;
  private int unsetRequired = FieldPaths.NO_COLUMN;
  private @Nullable UnsentIds unsentIds;
  private @Nullable String objection;
  private char[] ascii = {};

  private List<Partitions.Value> partitions = List.of();

  private final int stampColumn;
  private long stamp = RecordReader.NO_TIME;
  private long lastTime = RecordReader.NO_TIME;

  RowAssembler(TableSchema schema, TimeWindow window) {
    this(InputLayout.ofEvents(schema), window, _ -> true);
  }

  /** For a file's slice of at most about so many rows, whose pieces end only at so much text. */
  RowAssembler(
      InputLayout layout, TimeWindow window, int rows, long pieceChars, Predicate<RowBatch> keep) {
    this(layout, window, rows, Long.MAX_VALUE, pieceChars, keep);
  }

  /** {@code keep} sees each piece as it ends, and says whether {@link #finish} should return it. */
  RowAssembler(InputLayout layout, TimeWindow window, Predicate<RowBatch> keep) {
    this(layout, window, 0, PIECE_CELLS, PIECE_CHARS, keep);
  }

  /** A stream's chunk is bounded, and is mostly one piece, which need not be joined. */
  static RowAssembler ofChunks(InputLayout layout, TimeWindow window, Predicate<RowBatch> keep) {
    return new RowAssembler(layout, window, 0, 2 * PIECE_CELLS, PIECE_CHARS, keep);
  }

  private RowAssembler(
      InputLayout layout,
      TimeWindow window,
      int rows,
      long pieceCells,
      long pieceChars,
      Predicate<RowBatch> keep) {
    this.layout = layout;
    TableSchema schema = layout.input();
    storedWidth = layout.table().columns().size();
    stampColumn = schema.kafkaTimestampColumn();
    fieldNames = layout.names();
    required =
        IntStream.range(1, fieldNames.size())
            .filter(column -> InputField.of(schema, column).required())
            .toArray();
    types = schema.types().toArray(ColumnType[]::new);
    decimals = schema.columns().stream().map(Column::decimal).toArray(Decimal[]::new);
    nested = schema.columns().stream().map(Column::nested).toArray(Nested[]::new);
    timeFormat = schema.time().format();
    eventTimes = new EventTimes(schema.time().format(), window);
    otherTimes = EventTimes.ofAnyYear(timeFormat, window.checksUnit());
    builder = new RowBatchBuilder(schema.types(), rows);
    repeated = new RepeatedCells(builder);
    IntStream.of(layout.table().liveIds())
        .forEach(column -> renamed.set(column, layout.formerFields(column).findAny().isPresent()));
    claimedBy = new long[types.length];
    namedAlways = new boolean[types.length];
    this.keep = keep;
    this.pieceCells = pieceCells;
    this.pieceChars = pieceChars;
    textColumns =
        IntStream.range(0, types.length)
            .filter(column -> types[column] == ColumnType.STRING)
            .toArray();
    transformer =
        layout.table().transform() == null
            ? null
            : new RowTransformer(layout, builder, this::isNamed, this::chargeRow);
  }

  void setWindow(TimeWindow window) {
    eventTimes = new EventTimes(timeFormat, window);
    otherTimes = EventTimes.ofAnyYear(timeFormat, window.checksUnit());
  }

  /** Each row gets these where it has no value of its own. */
  void setPartitions(List<Partitions.Value> values) {
    partitions = values;
  }

  /** Kafka's timestamp of the next row. It is negative if the record has none. */
  void setStamp(long millis) {
    stamp = millis;
  }

  /** That of the latest row, also if the filter has dropped it. */
  long lastTime() {
    return lastTime;
  }

  private void putPartitions() {
    for (Partitions.Value value : partitions) {
      int column = value.column();
      claimedBy[column] = attempt;
      try {
        if (value.text() != null && !builder.isPut(column)) {
          setText(column, value.text());
        }
      } catch (BadValue bad) {
        throw new BadValue(
            "in its folder's name, " + bad.inColumn(fieldNames.get(column)).getMessage());
      }
    }
  }

  /** What the input calls each column. */
  List<String> fieldNames() {
    return fieldNames;
  }

  InputLayout layout() {
    return layout;
  }

  FieldPaths paths() {
    return layout.paths();
  }

  /** The complaint about a value whose shape is not the one that the table has in its place. */
  BadValue misplaced(FieldPaths place) {
    return place.column() != FieldPaths.NO_COLUMN
        ? new BadValue(NEEDS_NESTED).inColumn(fieldNames.get(place.column()))
        : BadValue.about(
            place.path(),
            "must be an "
                + (place.isArray() ? "array" : "object")
                + ", since a column's path leads into it");
  }

  ColumnType type(int column) {
    return types[column];
  }

  @Nullable Nested nested(int column) {
    return nested[column];
  }

  /** Whether a column takes whatever lies in a place whole. */
  boolean takesWhole(@Nullable FieldPaths place) {
    return place != null
        && place.column() != FieldPaths.NO_COLUMN
        && nested[place.column()] != null;
  }

  /**
   * Starts a JSON value or an array. Until {@link #close}, what is set in its column becomes a part
   * of it. At other times, that is read as the JSON text of a whole value.
   */
  NestedWriter open(int column) {
    open = new NestedWriter(Objects.requireNonNull(nested[column]));
    return open;
  }

  void close(int column) {
    setNested(column, Objects.requireNonNull(open).finish());
    open = null;
  }

  /** For text that is as a {@link NestedWriter} spells it. */
  void setNested(int column, @Nullable String text) {
    if (text != null) {
      charge(text.length());
      builder.putString(column, text);
    }
  }

  /** Rows that are filled column by column are added up as they end. */
  private void charge(int length) {
    if (byColumns) {
      chars += length;
    } else {
      chargeRow(length);
    }
  }

  private void chargeRow(int length) {
    chars += length;
    rowChars += length;
    if (rowChars > BatchReader.MAX_ROW_CHARS) {
      throw new BadValue(
          "the row has over "
              + BatchReader.MAX_ROW_CHARS
              + " characters of text, with its derived and JSON values");
    }
  }

  private void addUpRow() {
    for (int column : textColumns) {
      rowChars += builder.isPut(column) ? builder.stringPut(column).length() : 0;
    }
    chargeRow(0);
  }

  long charsOfPiece() {
    return chars;
  }

  /** The current piece's number, from 1 on. Each has its own codes for strings. */
  long piece() {
    return piece;
  }

  private boolean inJson() {
    return open != null && open.isJson();
  }

  /** Whether a value is kept as text, be it a cell or an array's element. */
  boolean takesText(int column) {
    return types[column] == ColumnType.STRING && (open == null || !open.holdsLongs());
  }

  private void putString(int column, String text) {
    Nested type = nested[column];
    if (type == null) {
      charge(text.length());
      builder.putString(column, text);
    } else if (open != null) {
      open.addString(text);
    } else {
      setNested(column, NestedWriter.parse(type, text));
    }
  }

  /** True, false, or a number that no long holds. */
  void setLiteral(int column, String literal) {
    parse(column, literal);
  }

  boolean isRequired(int column) {
    return Arrays.binarySearch(required, column) >= 0;
  }

  /** Whether the row has a field for any of these columns, if only a null. */
  boolean namesAny(int[] columns) {
    for (int column : columns) {
      if (isNamed(column)) {
        return true;
      }
    }
    return false;
  }

  private boolean isNamed(int column) {
    return namedAlways[column] || claimedBy[column] == attempt;
  }

  /** For a format in which every row has the same columns. */
  void name(int column) {
    namedAlways[column] = true;
    claimedBy[column] = attempt;
  }

  /** Refuses a second value for one column, since either might be the one meant. */
  void claim(int column) {
    if (claimedBy[column] == attempt) {
      throw new BadValue("the field appears twice");
    }
    claimedBy[column] = attempt;
  }

  /** The same, but a renamed column may come under several names, which {@link #end} compares. */
  void claimByAnyName(int column) {
    if (claimedBy[column] == attempt && renamed.get(column)) {
      repeated.setAside(column);
    } else {
      claim(column);
    }
  }

  void setInteger(int column, long value) {
    switch (types[column]) {
      case LONG -> {
        Decimal decimal = decimals[column];
        builder.putLong(
            column, decimal == null ? value : Numbers.units(BigDecimal.valueOf(value), decimal));
      }
      case TIMESTAMP -> builder.putLong(column, times(column).fromNumber(value));
      case DOUBLE -> builder.putDouble(column, (double) value);
      case BOOLEAN, STRING -> parse(column, Long.toString(value));
    }
  }

  /** For a type of at most 32 bits. */
  void setNarrowInteger(int column, long value) {
    if (types[column] == ColumnType.TIMESTAMP) {
      builder.putLong(column, times(column).fromNarrowNumber(value));
    } else {
      setInteger(column, value);
    }
  }

  /**
   * For a long or a time that JSON wrote with a point or an exponent, where neither is in doubt.
   */
  void setDecimal(int column, BigDecimal value) {
    if (types[column] == ColumnType.LONG) {
      Decimal decimal = decimals[column];
      builder.putLong(
          column, decimal == null ? Numbers.exactLong(value) : Numbers.units(value, decimal));
    } else {
      builder.putLong(column, times(column).fromDecimal(value));
    }
  }

  /** A number as JSON wrote it, which a string column keeps unchanged. */
  void setJsonNumber(int column, String number) {
    switch (types[column]) {
      case LONG -> setDecimal(column, Numbers.ofJson(number));
      case TIMESTAMP -> setDecimal(column, Numbers.toDecimal(number));
      case DOUBLE -> setDouble(column, Numbers.finite(number));
      case BOOLEAN, STRING -> parse(column, number);
    }
  }

  /** A string is kept exactly. In other columns, spaces don't count and empty text is null. */
  void setText(int column, char[] text, int offset, int length) {
    if (nested[column] != null) {
      putString(column, new String(text, offset, length));
    } else if (types[column] == ColumnType.STRING) {
      BadValue.requireUnicode(text, offset, length);
      charge(length);
      builder.putString(column, text, offset, length);
    } else if (Numbers.isSmallInteger(text, offset, length)) {
      setInteger(column, Numbers.smallInteger(text, offset, length));
    } else {
      String value = new String(text, offset, length).strip();
      if (!value.isEmpty()) {
        parse(column, value);
      }
    }
  }

  void setText(int column, String text) {
    setText(column, text.toCharArray(), 0, text.length());
  }

  void setUtf8(int column, byte[] bytes, int offset, int length) {
    if (length >= layout.mostRowBytes()) {
      throw new BadValue(BatchReader.tooLong(layout.mostRowBytes()));
    }
    if (length > ascii.length) {
      ascii = new char[Math.max(length, 2 * ascii.length)];
    }
    int seen = 0;
    for (int i = 0; i < length; i++) {
      seen |= bytes[offset + i];
      ascii[i] = (char) bytes[offset + i];
    }
    if (seen >= 0) {
      setText(column, ascii, 0, length);
      return;
    }
    setText(column, decoded(bytes, offset, length));
  }

  private static String decoded(byte[] bytes, int offset, int length) {
    try {
      return UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes, offset, length)).toString();
    } catch (CharacterCodingException _) {
      throw new BadValue("the bytes are not UTF-8 text");
    }
  }

  /**
   * For strings that seldom repeat, so that an object is needed anyway. The JDK checks and hashes
   * those quickest.
   */
  void setRareUtf8(int column, byte[] bytes) {
    if (types[column] == ColumnType.STRING && bytes.length < BatchReader.MAX_ROW_BYTES) {
      String text = new String(bytes, UTF_8);
      if (text.indexOf('\uFFFD') < 0) {
        putString(column, text);
        return;
      }
    }
    setUtf8(column, bytes, 0, bytes.length);
  }

  /**
   * Text that its format declares to be JSON. Within a JSON value, it is the value that it spells.
   */
  void setJsonUtf8(int column, byte[] bytes) {
    if (open != null && open.isJson()) {
      open.addJson(decoded(bytes, 0, bytes.length));
    } else {
      setRareUtf8(column, bytes);
    }
  }

  /** Bytes of no declared meaning may be a binary number that happens to spell another. */
  void setBytes(int column, byte[] bytes, int offset, int length) {
    if (inJson()) {
      putString(
          column,
          Base64.getEncoder().encodeToString(Arrays.copyOfRange(bytes, offset, offset + length)));
      return;
    }
    if (length > 0 && !takesText(column)) {
      throw new BadValue("plain bytes fit only a string column");
    }
    setUtf8(column, bytes, offset, length);
  }

  private void parse(int column, String text) {
    switch (types[column]) {
      case LONG -> {
        Decimal decimal = decimals[column];
        builder.putLong(
            column, decimal == null ? Numbers.toLong(text) : Numbers.toUnits(text, decimal));
      }
      case TIMESTAMP -> builder.putLong(column, times(column).fromText(text));
      case DOUBLE -> builder.putDouble(column, Numbers.toDouble(text));
      case BOOLEAN -> builder.putBoolean(column, Numbers.toBoolean(text));
      case STRING -> {
        if (open != null) {
          open.addLiteral(text);
        } else {
          putString(column, text);
        }
      }
    }
  }

  void setTimeOfDay(int column, LocalTime time) {
    setText(column, DateTimeFormatter.ISO_LOCAL_TIME.format(time));
  }

  void setDate(int column, LocalDate date) {
    if (types[column] == ColumnType.STRING) {
      putString(column, date.toString());
    } else {
      setInstant(column, date.atStartOfDay().toInstant(ZoneOffset.UTC));
    }
  }

  /** A time with no zone is in UTC, but a string column does not claim so. */
  void setLocalTime(int column, Instant inUtc) {
    if (types[column] == ColumnType.STRING) {
      putString(
          column, DateTimeFormatter.ISO_LOCAL_DATE_TIME.format(inUtc.atOffset(ZoneOffset.UTC)));
    } else {
      setInstant(column, inUtc);
    }
  }

  /** For a format whose times carry their own unit. */
  void setInstant(int column, Instant value) {
    switch (types[column]) {
      case TIMESTAMP -> builder.putLong(column, times(column).fromInstant(value));
      case STRING -> putString(column, value.toString());
      default -> throw BadValue.about(value.toString(), "is a time, and the column's type is not");
    }
  }

  void setDouble(int column, double value) {
    if (inJson()) {
      setLiteral(column, Double.toString(value));
      return;
    }
    if (!Double.isFinite(value)) {
      throw Numbers.notFinite(Double.toString(value));
    }
    switch (types[column]) {
      case DOUBLE -> builder.putDouble(column, value);
      case LONG, TIMESTAMP -> {
        requireLastDigit(column, value, Math.ulp(value), "double");
        setDecimal(column, Numbers.unrounded(value));
      }
      case BOOLEAN, STRING ->
          parse(column, Numbers.unrounded(value).stripTrailingZeros().toPlainString());
    }
  }

  /** A float counts as the decimal that it is printed as, so 0.1 stays 0.1. */
  void setFloat(int column, float value) {
    setFloat(column, value, 0x1p24f);
  }

  /** From {@code firstRounded} on, the value's type does not hold every whole number. */
  void setFloat(int column, float value, float firstRounded) {
    if (types[column] != ColumnType.DOUBLE
        && !inJson()
        && Float.isFinite(value)
        && Math.abs(value) >= firstRounded) {
      throw BadValue.about(
          Float.toString(value), "may have lost digits as a float: save it as an integer");
    }
    double printed = Double.parseDouble(Float.toString(value));
    if (Float.isFinite(value)) {
      requireLastDigit(column, printed, Math.ulp(value) * (0x1p24 / firstRounded), "float");
    }
    setDouble(column, printed);
  }

  /** {@code step} is the distance to the next value of the source's type. */
  private void requireLastDigit(int column, double value, double step, String source) {
    Decimal decimal = decimals[column];
    if (decimal != null && value != 0 && step * Numbers.powerOfTen(decimal.scale()) > 1) {
      throw BadValue.about(
          Double.toString(value),
          "may have lost digits as a %s, which is coarser there than a %s: save it as a decimal"
              .formatted(source, decimal));
    }
  }

  /** A typed decimal, which keeps its scale in a string column. */
  void setExact(int column, BigDecimal value) {
    switch (types[column]) {
      case LONG, TIMESTAMP -> setDecimal(column, value);
      case BOOLEAN -> parse(column, value.stripTrailingZeros().toPlainString());
      case DOUBLE, STRING -> parse(column, value.toPlainString());
    }
  }

  /**
   * The columns that any row or header so far has named, if only for a null, and those that are
   * derived from just these.
   */
  Set<Integer> namedColumns() {
    var inputs = new TransformInputs(layout.table());
    return IntStream.range(0, types.length)
        .filter(column ->
            layout.holdsStoredRows()
                ? wasNamed(column)
                : inputs.of(column).stream().allMatch(this::wasNamed))
        .boxed()
        .collect(Collectors.toSet());
  }

  private boolean wasNamed(int column) {
    return claimedBy[column] != 0;
  }

  /** Retention and a replace's interval restrict the row's own time alone. */
  private EventTimes times(int column) {
    return column == TIME ? eventTimes : otherTimes;
  }

  /** For a reader that fills rows column by column, and then ends them with {@link #endRows}. */
  RowBatchBuilder builder() {
    byColumns = true;
    return builder;
  }

  /**
   * For a reader that {@link RowBatchBuilder#putAhead puts some cells ahead}, and then sets the
   * others and ends each row as usual, after {@link #adopt}.
   */
  RowBatchBuilder builderToPutAhead() {
    return builder;
  }

  /** The current row names just these columns, and so much text was put ahead for it. */
  void adopt(int[] columns, int textLength) {
    chargeRow(textLength);
    // Only a transform asks what a row names.
    for (int i = 0; transformer != null && i < columns.length; i++) {
      claimedBy[columns[i]] = attempt;
    }
  }

  /** Whether {@link #setInteger} would put any value as it is. */
  boolean takesAnyLong(int column) {
    return types[column] == ColumnType.LONG && decimals[column] == null;
  }

  /**
   * Ends the current row and those after it, and says how many. They are fewer if the piece ends
   * among them, and the others must then be filled again.
   */
  int endRows(int count) {
    int filled = builder.rows() + count;
    for (int i = 0; i < count; i++) {
      if (derivedChars >= pieceChars) {
        endPiece(filled);
        return i;
      }
      // No row has more text than its piece, so most need not be added up.
      if (transformer != null || chars > BatchReader.MAX_ROW_CHARS) {
        addUpRow();
      }
      long read = chars;
      complete();
      derivedChars += chars - read;
      builder.endRow();
      startRow();
    }
    return count;
  }

  /** For a field that is 0 or was never set, which its format cannot tell apart. */
  void noteUnset(int column) {
    InputField declared = layout.input().columns().get(column).input();
    if (declared != null && declared.required()) {
      unsetRequired = column;
    }
    unsentIds().noteUnsent(column);
  }

  /** For a field that is an enum or a boolean. */
  void noteChoice(int column) {
    unsentIds().noteChoice(column);
  }

  private UnsentIds unsentIds() {
    if (unsentIds == null) {
      unsentIds = new UnsentIds(layout.table(), builder);
    }
    return unsentIds;
  }

  /** Why the table's definition cannot be applied to this input, once a row has shown that. */
  @Nullable String objection() {
    return objection;
  }

  boolean droppedLast() {
    return droppedLast;
  }

  private void complete() {
    boolean doubted = transformer != null && transformer.doubts();
    if (!partitions.isEmpty()) {
      putPartitions();
    }
    if (stampColumn > 0 && stamp >= 0 && !builder.isPut(stampColumn)) {
      claimedBy[stampColumn] = attempt;
      builder.putLong(stampColumn, otherTimes.fromInstant(Instant.ofEpochMilli(stamp)));
    }
    if (layout.table().keyed()) {
      builder.putLong(TIME, 0);
    } else {
      lastTime = builder.isPut(TIME) ? builder.valuePut(TIME) : RecordReader.NO_TIME;
    }
    droppedLast = transformer != null && !transformer.apply(doubted);
    if (droppedLast) {
      dropped.set(builder.rows());
      return;
    }
    if (!builder.isPut(TIME)) {
      throw new BadValue("the time is missing").inColumn(fieldNames.get(TIME));
    }
    if (unsetRequired != FieldPaths.NO_COLUMN) {
      objection =
          "column %s cannot be required, since its Protobuf field is not optional, and so looks the same whether it is unset, 0 or empty. Remove 'required' from the column"
              .formatted(BadValue.quote(fieldNames.get(unsetRequired)));
    } else if (unsentIds != null) {
      unsentIds.check();
    }
    for (int column : required) {
      if (!builder.isPut(column) && (column < storedWidth || !layout.holdsStoredRows())) {
        throw BadValue.missing().inColumn(fieldNames.get(column));
      }
    }
  }

  void end() {
    repeated.settle(fieldNames);
    complete();
    builder.endRow();
    startRow();
    if ((long) builder.rows() * types.length >= pieceCells || chars >= pieceChars) {
      endPiece(builder.rows());
    }
  }

  void discard() {
    open = null;
    builder.rollbackRow();
    startRow();
  }

  /** For a row that is not the one that cells were put ahead for. */
  void discardWhatIsAhead() {
    if (builder.isPutAhead()) {
      builder.rollbackRow();
    }
  }

  /** Forgets rows that were filled column by column, and goes back to the first of them. */
  void discardFrom(int first, int end) {
    dropped.clear(first, end);
    for (int row = end - 1; row >= first; row--) {
      builder.moveTo(row);
      discard();
    }
  }

  private void startRow() {
    attempt++;
    repeated.clear();
    rowChars = 0;
    unsetRequired = FieldPaths.NO_COLUMN;
    if (unsentIds != null) {
      unsentIds.startRow();
    }
  }

  /** {@code filled} rows have cells, of which the last may not have been ended. */
  private void endPiece(int filled) {
    RowBatch ended = transformer == null ? builder.build() : stored(builder.build());
    builder.moveTo(filled);
    builder.clear();
    chars = 0;
    derivedChars = 0;
    piece++;
    if (keep.test(ended)) {
      pieces.add(ended);
    }
  }

  private RowBatch stored(RowBatch all) {
    int[] kept = IntStream.range(0, all.rows()).filter(row -> !dropped.get(row)).toArray();
    List<Vector> columns =
        IntStream.range(0, storedWidth)
            .mapToObj(all::column)
            .map(column -> dropped.isEmpty() ? column : column.take(kept).compacted())
            .toList();
    filtered += all.rows() - kept.length;
    dropped.clear();
    return RowBatch.of(kept.length, columns);
  }

  /**
   * How many rows the table's filter had dropped at the last {@link #finish}, since the last call.
   */
  long takeFiltered() {
    long count = filtered;
    filtered = 0;
    return count;
  }

  RowBatch finish() {
    endPiece(builder.rows());
    RowBatch all = pieces.size() == 1 ? pieces.getFirst() : RowBatch.concat(pieces);
    pieces.clear();
    return all;
  }
}
