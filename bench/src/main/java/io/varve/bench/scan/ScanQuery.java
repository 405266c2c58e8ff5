package io.varve.bench.scan;

import static io.varve.bench.scan.ScanData.HOUR;
import static io.varve.bench.scan.ScanData.NOW;

import io.varve.schema.ColumnType;
import java.util.List;
import java.util.SplittableRandom;

/** The dashboard's queries with their shares of the mix, and then some that no dashboard sends. */
enum ScanQuery {
  BY_MINUTE(
      30, 1, "TIME_FLOOR(__time, 'PT1M'), SUM(spend_micros), COUNT(*) $ONE GROUP BY 1 ORDER BY 1"),
  BY_HOUR(
      20, 24, "TIME_FLOOR(__time, 'PT1H'), SUM(spend_micros), COUNT(*) $ONE GROUP BY 1 ORDER BY 1"),
  BY_DAY(
      15,
      720,
      "TIME_FLOOR(__time, 'P1D', NULL, '$ZONE'), SUM(spend_micros), COUNT(*) $ONE GROUP BY 1 ORDER BY 1"),
  TOP_CAMPAIGNS(15, 24, "campaign_id, SUM(spend_micros) $ONE GROUP BY 1 ORDER BY 2 DESC LIMIT 10"),
  COUNTRY_DEVICE(
      10,
      168,
      "country, device, SUM(spend_micros), COUNT(*) $ONE AND campaign_id = $CAMPAIGN GROUP BY 1, 2"),
  CLEAN_DAY(4, 40, "SUM(spend_micros), COUNT(*) $ONE AND is_fraud = 0 AND __time < $DAY_LATER"),
  TOP_ADVERTISERS(
      4, 1, "advertiser_id, SUM(spend_micros) $ALL GROUP BY 1 ORDER BY 2 DESC LIMIT 20"),
  TOP_PUBLISHERS(
      2,
      6,
      "publisher, SUM(spend_micros) $ONE AND country = '$COUNTRY' AND device = '$DEVICE' GROUP BY 1 ORDER BY 2 DESC LIMIT 10"),
  ALL_BY_COUNTRY(0, 1, "publisher LIKE '%7', country, SUM(spend_micros) $ALL GROUP BY 1, 2"),
  ALL_CASE_SUM(0, 1, "SUM(CASE WHEN user_id < 1000000 THEN spend_micros * 2 ELSE 0 END) $ALL"),
  DISTINCT_USERS(0, 24, "COUNT(DISTINCT user_id) $ONE"),
  LARGEST_CLICKS(0, 24, "__time, publisher, spend_micros $ONE ORDER BY 3 DESC LIMIT 100");

  private static final List<String> ZONES =
      List.of("UTC", "America/New_York", "Europe/Berlin", "Asia/Kolkata");

  final int percent;
  private final int hours;
  private final String template;

  ScanQuery(int percent, int hours, String template) {
    this.percent = percent;
    this.hours = hours;
    this.template = template;
  }

  /** One query of this kind. One in three has a window that starts at an arbitrary millisecond. */
  String draw(ScanData data, SplittableRandom random) {
    long start = NOW - hours * HOUR - random.nextLong(60_000);
    if (random.nextInt(3) > 0) {
      start -= start % (this == BY_MINUTE ? 60_000 : HOUR);
    }
    int advertiser = data.advertisers.draw(random);
    String key =
        data.shape.keyType == ColumnType.STRING
            ? "'advertiser-" + advertiser + "'"
            : "" + advertiser;
    return "SELECT "
        + template
            .replace("$ONE", "$ALL AND advertiser_id = " + key)
            .replace("$ALL", "FROM clicks WHERE __time >= " + timestamp(start))
            .replace("$DAY_LATER", timestamp(start + 24 * HOUR))
            .replace("$ZONE", ZONES.get(random.nextInt(ZONES.size())))
            .replace("$CAMPAIGN", Long.toString(10L * advertiser + data.campaigns.draw(random)))
            .replace("$COUNTRY", "country-" + data.countries.draw(random))
            .replace("$DEVICE", "device-" + data.devices.draw(random));
  }

  private static String timestamp(long millis) {
    return "MILLIS_TO_TIMESTAMP(" + millis + ")";
  }
}
