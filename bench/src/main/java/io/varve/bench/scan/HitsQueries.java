package io.varve.bench.scan;

import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Queries in the shapes and the order of ClickBench's 43, in SQL that both engines read. */
final class HitsQueries {
  private static final String TEXT =
      """
      COUNT(*) FROM hits
      COUNT(*) FROM hits WHERE AdvEngineID <> 0
      SUM(AdvEngineID), COUNT(*), AVG(ResolutionWidth) FROM hits
      AVG(UserID) FROM hits
      COUNT(DISTINCT UserID) FROM hits
      COUNT(DISTINCT SearchPhrase) FROM hits
      MIN(EventDate), MAX(EventDate) FROM hits
      AdvEngineID, COUNT(*) FROM hits WHERE AdvEngineID <> 0 GROUP BY 1 ORDER BY 2 DESC
      RegionID, COUNT(DISTINCT UserID) FROM hits GROUP BY 1 $TOP2
      RegionID, COUNT(*), SUM(AdvEngineID), AVG(ResolutionWidth), COUNT(DISTINCT UserID) FROM hits GROUP BY 1 $TOP2
      MobilePhoneModel, COUNT(DISTINCT UserID) FROM hits WHERE MobilePhoneModel <> '' GROUP BY 1 $TOP2
      MobilePhone, MobilePhoneModel, COUNT(DISTINCT UserID) FROM hits WHERE MobilePhoneModel <> '' GROUP BY 1, 2 $TOP3
      SearchPhrase, COUNT(*) $SEARCHES GROUP BY 1 $TOP2
      SearchPhrase, COUNT(DISTINCT UserID) $SEARCHES GROUP BY 1 $TOP2
      SearchEngineID, SearchPhrase, COUNT(*) $SEARCHES GROUP BY 1, 2 $TOP3
      UserID, COUNT(*) FROM hits GROUP BY 1 $TOP2
      UserID, SearchPhrase, COUNT(*) FROM hits GROUP BY 1, 2 $TOP3
      UserID, SearchPhrase, COUNT(*) FROM hits GROUP BY 1, 2 LIMIT 10
      UserID, EXTRACT(MINUTE FROM __time), SearchPhrase, COUNT(*) FROM hits GROUP BY 1, 2, 3 ORDER BY 4 DESC LIMIT 10
      UserID FROM hits WHERE UserID = $USER
      COUNT(*) FROM hits WHERE URL LIKE '%google%'
      SearchPhrase, COUNT(*), MIN(URL) $SEARCHES AND URL LIKE '%google%' GROUP BY 1 $TOP2
      SearchPhrase, COUNT(*), MIN(URL), MIN(Title), COUNT(DISTINCT UserID) $SEARCHES AND Title LIKE '%Google%' AND URL NOT LIKE '%.google.%' GROUP BY 1 $TOP2
      * FROM hits WHERE URL LIKE '%google%' ORDER BY __time LIMIT 10
      SearchPhrase $SEARCHES ORDER BY __time LIMIT 10
      SearchPhrase $SEARCHES ORDER BY SearchPhrase LIMIT 10
      SearchPhrase $SEARCHES ORDER BY __time, SearchPhrase LIMIT 10
      CounterID, AVG(LENGTH(URL)), COUNT(*) FROM hits WHERE URL <> '' GROUP BY 1 HAVING COUNT(*) > 5000 ORDER BY 2 DESC LIMIT 25
      REGEXP_REPLACE(Referer, '^https?://(?:www\\.)?([^/]+)/.*$', '$GROUP'), AVG(LENGTH(Referer)), COUNT(*), MIN(Referer) FROM hits WHERE Referer <> '' GROUP BY 1 HAVING COUNT(*) > 5000 ORDER BY 2 DESC LIMIT 25
      $SUMS FROM hits
      SearchEngineID, ClientIP, $TOTALS $SEARCHES GROUP BY 1, 2 $TOP3
      WatchID, ClientIP, $TOTALS $SEARCHES GROUP BY 1, 2 $TOP3
      WatchID, ClientIP, $TOTALS FROM hits GROUP BY 1, 2 $TOP3
      URL, COUNT(*) FROM hits GROUP BY 1 $TOP2
      1 AS tag, URL, COUNT(*) FROM hits GROUP BY 1, 2 $TOP3
      ClientIP, ClientIP - 1, ClientIP - 2, ClientIP - 3, COUNT(*) FROM hits GROUP BY 1, 2, 3, 4 ORDER BY 5 DESC LIMIT 10
      URL, COUNT(*) $SITE AND DontCountHits = 0 AND URL <> '' GROUP BY 1 $TOP2
      Title, COUNT(*) $SITE AND DontCountHits = 0 AND Title <> '' GROUP BY 1 $TOP2
      URL, COUNT(*) $SITE AND IsLink <> 0 AND IsDownload = 0 GROUP BY 1 $TOP2 OFFSET 1000
      TraficSourceID, SearchEngineID, AdvEngineID, CASE WHEN SearchEngineID = 1 AND AdvEngineID = 0 THEN Referer ELSE '' END, URL, COUNT(*) $SITE GROUP BY 1, 2, 3, 4, 5 ORDER BY 6 DESC LIMIT 10 OFFSET 1000
      URLHash, EventDate, COUNT(*) $SITE AND TraficSourceID IN (-1, 6) AND RefererHash = $REFERER GROUP BY 1, 2 $TOP3 OFFSET 100
      WindowClientWidth, WindowClientHeight, COUNT(*) $SITE AND DontCountHits = 0 AND URLHash = $PAGE GROUP BY 1, 2 $TOP3 OFFSET 100
      DATE_TRUNC('minute', __time), COUNT(*) $SITE AND DontCountHits = 0 AND EventDate >= TIMESTAMP '2013-07-14 00:00:00' AND EventDate <= TIMESTAMP '2013-07-15 00:00:00' GROUP BY 1 ORDER BY 1 LIMIT 10 OFFSET 1000
      """;

  private HitsQueries() {}

  /** The arguments are values that the data holds. */
  static List<String> with(long user, long referer, long page) {
    String sums =
        IntStream.range(0, 90)
            .mapToObj(n -> "SUM(ResolutionWidth + " + n + ")")
            .collect(Collectors.joining(", "));
    return TEXT.replaceAll("\\$TOP(\\d)", "ORDER BY $1 DESC LIMIT 10")
        .replace("$SEARCHES", "FROM hits WHERE SearchPhrase <> ''")
        .replace("$TOTALS", "COUNT(*), SUM(IsRefresh), AVG(ResolutionWidth)")
        .replace(
            "$SITE",
            "FROM hits WHERE CounterID = 62 AND EventDate >= TIMESTAMP '2013-07-01 00:00:00'"
                + " AND EventDate <= TIMESTAMP '2013-07-31 00:00:00' AND IsRefresh = 0")
        .replace("$SUMS", sums)
        .replace("$USER", Long.toString(user))
        .replace("$REFERER", Long.toString(referer))
        .replace("$PAGE", Long.toString(page))
        .lines()
        .map(line -> "SELECT " + line)
        .toList();
  }
}
