package io.varve.bench.scan;

import io.varve.schema.Column;
import io.varve.schema.ColumnType;
import io.varve.schema.Granularity;
import io.varve.schema.TableSchema;
import io.varve.schema.TimeSpec;
import io.varve.segment.Segment;
import io.varve.segment.SegmentWriter;
import io.varve.segment.bytes.PagePool;
import io.varve.segment.bytes.PageSource;
import io.varve.segment.column.RowBatchBuilder;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** A month of made-up web hits, as a DuckDB file and as one segment for each day. */
final class HitsData {
  private static final int DAYS = 31;

  /** Columns that only {@code SELECT *} reads. */
  private static final int SPARE_COLUMNS = 24;

  /** {@code even} is uniform in [0, 1), and {@code skew} draws rank r with a weight of 1/r. */
  private static final String MAKE =
      """
      CREATE MACRO even(i, salt) AS (hash(i * 131 + salt) >> 11) / 9007199254740992.0;
      CREATE MACRO skew(i, salt, n) AS floor(pow(n, even(i, salt)))::BIGINT;
      CREATE MACRO id(i, salt) AS (hash(i * 131 + salt) >> 1)::BIGINT;
      CREATE MACRO word(i, salt) AS substr(md5((i * 131 + salt)::VARCHAR), 1, 4 + (i % 9)::INT);
      CREATE MACRO rare(i, salt, share, text) AS if(even(i, salt) < share, text, '');
      CREATE MACRO address(i) AS 'http://' || rare(i, 1, 0.4, 'www.') || word(skew(i, 2, 50000), 3)
        || rare(i, 4, 0.0005, '.google') || '.example/' || word(i, 5) || '/catalog/' || word(i + 4, 6)
        || '?from=' || word(i + 2, 7) || '&item=' || i;
      CREATE TABLE hits AS
      WITH drawn AS (
        SELECT i, floor(pow(even(i // 3, 8), 2) * $ROWS / 4)::BIGINT AS person,
          floor(pow(even(i, 9), 6) * $ROWS / 3)::BIGINT AS page,
          TIMESTAMP '2013-07-01' + to_seconds(i * 31 * 86400 // $ROWS) AS at_time
        FROM range($ROWS) rows(i))
      SELECT at_time AS __time,
        if(even(i // 3, 10) < 0.01, 62, 100 + skew(i // 3, 11, 6000)) AS CounterID,
        date_trunc('day', at_time)::TIMESTAMP AS EventDate,
        id(i, 12) AS WatchID, id(person, 13) AS UserID, id(person // 2, 14) >> 32 AS ClientIP,
        skew(person, 15, 9000) AS RegionID,
        if(even(i, 16) < 0.007, skew(i, 17, 18), 0) AS AdvEngineID,
        1000 + 40 * skew(person, 18, 40) AS ResolutionWidth,
        skew(person, 19, 40) AS MobilePhone,
        rare(person, 20, 0.06, 'Phone ' || skew(person, 21, 160)) AS MobilePhoneModel,
        skew(i, 22, 90) AS SearchEngineID,
        rare(i, 23, 0.13, 'купить ' || word(skew(i, 24, $ROWS * 50), 25) || ' недорого')
          AS SearchPhrase,
        address(page) AS URL, id(page, 26) AS URLHash,
        'Страница ' || word(page // 2, 27) || rare(page // 2, 28, 0.001, ' Google')
          || ' — каталог товаров и услуг' AS Title,
        rare(i, 29, 0.8, address(floor(pow(even(i, 30), 6) * $ROWS / 3)::BIGINT)) AS Referer,
        id(skew(i, 31, $ROWS), 32) AS RefererHash,
        (even(i, 33) < 0.07)::BIGINT AS IsRefresh, (even(i, 34) < 0.1)::BIGINT AS DontCountHits,
        (even(i, 35) < 0.07)::BIGINT AS IsLink, (even(i, 36) < 0.01)::BIGINT AS IsDownload,
        skew(i, 37, 11) - 2 AS TraficSourceID,
        900 + skew(person, 38, 900) AS WindowClientWidth,
        500 + skew(person, 39, 600) AS WindowClientHeight, $SPARE
      FROM drawn ORDER BY CounterID, EventDate, UserID;
      CHECKPOINT
      """;

  private record Unchanging(Path file) implements PageSource {
    @Override
    public void read(long position, ByteBuffer into) throws IOException {
      try (FileChannel channel = FileChannel.open(file)) {
        PageSource.readFully(channel, position, into);
      }
    }

    @Override
    public void replace() {
      throw new IllegalStateException(file + " changed during the run");
    }

    @Override
    public boolean retired() {
      return false;
    }
  }

  final Connection duckDb;
  final TableSchema schema;
  final List<Segment> segments = new ArrayList<>();

  /** Files already in {@code dir} are used again. */
  HitsData(Path dir, long rows) throws IOException, SQLException {
    Path database = Files.createDirectories(dir).resolve("hits.duckdb");
    boolean made = Files.exists(database);
    duckDb = DriverManager.getConnection("jdbc:duckdb:" + database);
    try (Statement sql = duckDb.createStatement()) {
      sql.execute("SET memory_limit = '5GB'");
      if (!made) {
        sql.execute(MAKE.replace("$ROWS", rows + "::BIGINT").replace("$SPARE", spareColumns()));
      }
      schema = schemaOf(sql);
    }
    PagePool pages = new PagePool(Long.MAX_VALUE);
    for (int day = 1; day <= DAYS; day++) {
      Path file = dir.resolve("day." + day);
      if (!Files.exists(file)) {
        write(day, file);
      }
      segments.add(Segment.open(pages.open(new Unchanging(file), Files.size(file))));
    }
  }

  private static String spareColumns() {
    return IntStream.range(0, SPARE_COLUMNS)
        .mapToObj(n ->
            (n % 4 == 0 ? "'tag-' || " : "")
                + "skew(i, %d, %d) AS Spare%d".formatted(50 + n, 4 << (n / 2), n))
        .collect(Collectors.joining(", "));
  }

  private static TableSchema schemaOf(Statement sql) throws SQLException {
    List<Column> columns = new ArrayList<>();
    try (ResultSet described = sql.executeQuery("DESCRIBE hits")) {
      while (described.next()) {
        ColumnType type =
            switch (described.getString(2)) {
              case "VARCHAR" -> ColumnType.STRING;
              case "TIMESTAMP" -> ColumnType.TIMESTAMP;
              default -> ColumnType.LONG;
            };
        columns.add(new Column(described.getString(1), type));
      }
    }
    TimeSpec time = new TimeSpec("ts", TimeSpec.Format.MILLIS);
    return new TableSchema(time, columns, Granularity.DAY, List.of("CounterID"), List.of(), null);
  }

  private void write(int day, Path file) throws IOException, SQLException {
    String query =
        "SELECT * REPLACE (epoch_ms(__time) AS __time, epoch_ms(EventDate) AS EventDate) FROM hits"
            + " WHERE day(__time) = "
            + day;
    List<ColumnType> types = schema.types();
    RowBatchBuilder builder = new RowBatchBuilder(types);
    try (Statement sql = duckDb.createStatement();
        ResultSet rows = sql.executeQuery(query)) {
      while (rows.next()) {
        for (int column = 0; column < types.size(); column++) {
          if (types.get(column) == ColumnType.STRING) {
            builder.putString(column, rows.getString(column + 1));
          } else {
            builder.putLong(column, rows.getLong(column + 1));
          }
        }
        builder.endRow();
      }
      Files.write(file, SegmentWriter.write(schema, builder.build()).bytes());
    }
  }
}
