package io.varve.bench.workload;

import static io.varve.bench.workload.Distribution.weighted;
import static io.varve.bench.workload.Distribution.zipf;
import static io.varve.bench.workload.Grain.DAY;
import static io.varve.bench.workload.Grain.FIVE_MINUTES;
import static io.varve.bench.workload.Grain.HOUR;
import static io.varve.bench.workload.Grain.MINUTE;
import static io.varve.bench.workload.QueryShape.Window.last;
import static java.time.Duration.ofDays;
import static java.time.Duration.ofHours;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;

import io.varve.bench.workload.QueryShape.Window;
import io.varve.bench.workload.Workload.Columns;
import io.varve.bench.workload.Workload.Measure;
import io.varve.bench.workload.Workload.Rollup;
import java.util.HexFormat;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.LongFunction;

/** The standard workload, and made-up ones that keep the product from fitting only that. */
public enum Workloads {
  /** Advertisers' spend dashboards: the standard. */
  CLICKS,
  /** Request logs of a hosting service: string keys, nulls, little lateness, no projection. */
  REQUESTS,
  /** Meter readings: very many keys without skew, much lateness, and queries across keys. */
  METERS,
  /** A shop's orders: a few very skewed keys, wide groupings, and no {@code clusterBy}. */
  ORDERS,
  /**
   * Card payments: string keys and lists of them, windows of seconds to weeks, filters that never
   * repeat.
   */
  PAYMENTS,
  /** Video plays: very many long string keys, and dashboards over weeks of local days. */
  PLAYS,
  /** Vans' trips: many keys in even use, five measures, and late rows in each of 72 hours. */
  TRIPS;

  private static final long BANK_GAP = 100_000;

  public Workload create() {
    return create("long");
  }

  /** The workload, with a numeric key stored as this type. */
  public Workload create(String numericKeyType) {
    return switch (this) {
      case CLICKS -> clicks(numericKeyType);
      case REQUESTS -> requests();
      case METERS -> meters(numericKeyType);
      case ORDERS -> orders();
      case PAYMENTS -> payments();
      case PLAYS -> plays();
      case TRIPS -> trips(numericKeyType);
    };
  }

  private static Workload clicks(String keyType) {
    var advertiser = Dimension.key("advertiser_id", keyType, zipf(10_000, 1), Workloads::number);
    var campaign = Dimension.perKey("campaign_id", advertiser, zipf(10, 1));
    var publisher =
        Dimension.of("publisher", "string", zipf(5_000, 1), i -> "site" + i + ".example");
    var country = Dimension.of("country", "string", zipf(200, 1.2), Workloads::letters);
    var device =
        choice("device", "string", weighted(55, 30, 10, 5), "phone", "desktop", "tablet", "tv");
    var fraud = flag("is_fraud", 0.02);
    Window hour = last(ofHours(1), MINUTE);
    Window day = last(ofDays(1), HOUR);
    return new Workload(
        "clicks",
        new Columns("ts", "event_id", "user_id", 50_000_000, fraud, "gen"),
        List.of(advertiser, campaign, publisher, country, device, fraud),
        new Measure("spend_micros", 300_000, 1),
        new Lateness(ofSeconds(5), 0.019, ofHours(1), ofHours(6), 0.001, 0),
        true,
        List.of(
            Rollup.of(MINUTE, advertiser),
            Rollup.of(HOUR, advertiser, campaign, fraud),
            Rollup.of(HOUR, advertiser, campaign, country, device)),
        List.of(
            QueryShape.of("by-minute", 30, hour).forOne(advertiser).by(MINUTE),
            QueryShape.of("by-hour", 20, day).forOne(advertiser).by(HOUR),
            QueryShape.of("by-day", 15, last(ofDays(30), DAY)).forOne(advertiser).by(DAY),
            QueryShape.of("campaigns", 15, day).forOne(advertiser).by(campaign).top(10),
            QueryShape.of("places", 10, last(ofDays(7), HOUR))
                .forOne(advertiser, campaign)
                .by(country, device),
            QueryShape.of("past-day", 4, Window.past(ofDays(1), DAY))
                .forOne(advertiser)
                .where(fraud, "is_fraud = 0", code -> code == 0),
            QueryShape.of("advertisers", 4, hour).by(advertiser).top(20),
            QueryShape.of("publishers", 2, last(ofHours(6), HOUR))
                .forOne(advertiser, country, device)
                .by(publisher)
                .top(10)));
  }

  private static Workload requests() {
    var tenant = Dimension.key("tenant", "string", zipf(2_000, 0.8), i -> "t-" + scrambled(i));
    var route = Dimension.of("route", "string", zipf(20_000, 1.1), i -> "/api/" + scrambled(i));
    var status =
        choice("status", "long", weighted(85, 6, 5, 3, 1), "200", "304", "404", "500", "503");
    var region = Dimension.of("region", "string", zipf(13, 0.5), i -> i == 3 ? null : letters(i));
    var cached = choice("cached", "boolean", weighted(7, 3), "false", "true");
    var bot = flag("is_bot", 0.15);
    return new Workload(
        "requests",
        new Columns("at", "request_id", "client_id", 2_000_000, bot, "revision"),
        List.of(tenant, route, status, region, cached, bot),
        new Measure("bytes_sent", 8_000, 1.8),
        new Lateness(ofSeconds(1), 0.002, ofMinutes(5), ofHours(2), 0, 0),
        true,
        List.of(),
        List.of(
            QueryShape.of("traffic", 35, last(ofHours(3), FIVE_MINUTES))
                .forOne(tenant)
                .by(FIVE_MINUTES),
            QueryShape.of("errors", 25, last(ofMinutes(30), MINUTE))
                .forOne(tenant)
                .where(status, "status >= 500", code -> code >= 3)
                .by(MINUTE)
                .by(status),
            QueryShape.of("routes", 20, last(ofHours(1), MINUTE)).forOne(tenant).by(route).top(25),
            QueryShape.of("regions", 15, last(ofDays(1), HOUR)).forOne(tenant).by(region, cached),
            QueryShape.of("invoice", 5, last(ofDays(14), DAY)).forOne(tenant).by(DAY)));
  }

  private static Workload meters(String keyType) {
    var meter = Dimension.key("meter_id", keyType, zipf(500_000, 0), i -> "" + (7_919L * i + 13));
    var grid = Dimension.of("grid", "string", zipf(60, 0.3), i -> "grid-" + letters(i));
    var tariff = choice("tariff", "string", weighted(6, 3, 1), "day", "night", "peak");
    var volts = Dimension.of("volts", "double", zipf(200, 0), i -> "" + (220 + i / 8.0));
    var estimated = flag("is_estimated", 0.05);
    return new Workload(
        "meters",
        new Columns("read_at", "reading_id", "gateway_id", 40_000, estimated, "revision"),
        List.of(meter, grid, tariff, volts, estimated),
        new Measure("watt_hours", 400, 0.6),
        new Lateness(ofSeconds(60), 0.2, ofHours(3), ofHours(24), 0.005, 0),
        true,
        List.of(Rollup.of(MINUTE, grid, tariff), Rollup.of(HOUR, grid, tariff)),
        List.of(
            QueryShape.of("meter-days", 45, last(ofDays(30), DAY)).forOne(meter).by(DAY),
            QueryShape.of("meter-tariffs", 30, last(ofDays(7), HOUR)).forOne(meter).by(tariff),
            QueryShape.of("grid-load", 15, last(ofHours(2), FIVE_MINUTES))
                .forOne(grid)
                .by(FIVE_MINUTES),
            QueryShape.of("grids", 8, last(ofDays(1), HOUR))
                .where(tariff, "tariff IN ('day', 'peak')", code -> code != 1)
                .by(grid)
                .top(10),
            QueryShape.of("total", 2, last(ofHours(12), HOUR)).by(HOUR)));
  }

  private static Workload orders() {
    var shop = Dimension.key("shop", "string", zipf(50, 1.6), i -> "shop " + letters(i));
    var product = Dimension.of("sku", "string", zipf(200_000, 0.9), Workloads::scrambled);
    var category = Dimension.of("category", "long", zipf(300, 1), Workloads::number);
    var channel = choice("channel", "string", weighted(5, 4, 1), "web", "web-app", "store");
    var refunded = flag("is_refunded", 0.08);
    return new Workload(
        "orders",
        new Columns("placed", "order_id", "customer_id", 5_000_000, refunded, "revision"),
        List.of(shop, product, category, channel, refunded),
        new Measure("cents", 2_500, 1.2),
        new Lateness(ofSeconds(10), 0.05, ofMinutes(20), ofHours(4), 0, 0.0002),
        false,
        List.of(Rollup.of(MINUTE, shop, channel), Rollup.of(HOUR, shop, category, channel)),
        List.of(
            QueryShape.of("sales", 40, last(ofHours(1), MINUTE)).forOne(shop).by(MINUTE),
            QueryShape.of("categories", 25, last(ofDays(7), HOUR))
                .forOne(shop)
                .by(category)
                .top(15),
            QueryShape.of("channels", 20, last(ofDays(2), HOUR)).by(HOUR).by(channel),
            QueryShape.of("online", 14, last(ofDays(30), DAY))
                .forOne(category)
                .where(channel, "channel LIKE 'web%'", code -> code < 2)
                .by(shop),
            QueryShape.of("products", 1, last(ofHours(1), MINUTE))
                .forOne(shop, category)
                .by(product)
                .top(10)));
  }

  private static Workload payments() {
    var merchant = Dimension.key("merchant", "string", zipf(30_000, 0.9), i -> "m_" + scrambled(i));
    var terminal = Dimension.perKey("terminal", merchant, zipf(6, 0.7));
    var bank = Dimension.of("bank", "long", zipf(3_000, 1.1), i -> "" + BANK_GAP * i);
    var currency = Dimension.of("currency", "string", zipf(40, 1.5), Workloads::letters);
    var outcome =
        choice("outcome", "string", weighted(90, 7, 2, 1), "paid", "declined", "expired", "error");
    var disputed = flag("is_disputed", 0.01);
    var chain = Dimension.listsOf(merchant, zipf(6_000, 0.7));
    var reseller = Dimension.listsOf(merchant, zipf(500, 0.5));
    // The two bounds fall between the same two banks, so they vary and the rows do not.
    LongFunction<String> someBanks =
        bits ->
            "bank BETWEEN %d AND %d"
                .formatted(3 * BANK_GAP - (bits & 0xFFFF), 800 * BANK_GAP + (bits >>> 48));
    IntPredicate inBanks = code -> code >= 3 && code <= 800;
    return new Workload(
        "payments",
        new Columns("paid_at", "payment_id", "card_id", 20_000_000, disputed, "revision"),
        List.of(merchant, terminal, bank, currency, outcome, disputed),
        new Measure("cents", 3_000, 1.3),
        new Lateness(ofSeconds(2), 0.01, ofMinutes(30), ofHours(5), 0.0005, 0),
        true,
        List.of(Rollup.of(HOUR, merchant, currency, outcome)),
        List.of(
            QueryShape.of("ticker", 25, last(ofSeconds(3), ofMinutes(2), MINUTE))
                .forOne(merchant)
                .by(outcome),
            QueryShape.of("takings", 20, last(ofDays(2), ofDays(28), DAY))
                .forOne(merchant)
                .by(DAY)
                .by(currency),
            QueryShape.of("chain", 20, last(ofDays(7), ofDays(21), DAY)).forOne(chain).by(DAY),
            QueryShape.of("terminals", 15, last(ofHours(2), ofDays(2), HOUR))
                .forOne(merchant)
                .by(terminal, outcome),
            QueryShape.of("banks", 12, last(ofHours(1), ofDays(7), HOUR))
                .forOne(merchant)
                .where(bank, someBanks, inBanks)
                .by(currency),
            QueryShape.of("reseller", 8, last(ofMinutes(10), ofDays(1), MINUTE))
                .forOne(reseller)
                .by(merchant)
                .top(10)));
  }

  private static Workload plays() {
    var channel =
        Dimension.key(
            "channel",
            "string",
            zipf(200_000, 1.05),
            i -> "channel/" + scrambled(i) + "/" + scrambled(i + 7));
    var video = Dimension.perKey("video", channel, zipf(4, 1));
    var country = Dimension.of("country", "string", zipf(150, 1), Workloads::letters);
    var player = choice("player", "string", weighted(5, 3, 1, 1), "app", "web", "tv", "embed");
    var muted = choice("muted", "boolean", weighted(4, 1), "false", "true");
    var bot = flag("is_bot", 0.04);
    var network = Dimension.listsOf(channel, zipf(10_000, 0.8));
    return new Workload(
        "plays",
        new Columns("started", "play_id", "viewer_id", 80_000_000, bot, "revision"),
        List.of(channel, video, country, player, muted, bot),
        new Measure("watched_millis", 90_000, 1.1),
        new Lateness(ofSeconds(20), 0.05, ofHours(2), ofHours(12), 0, 0),
        true,
        List.of(),
        List.of(
            QueryShape.of("month", 35, last(ofDays(28), DAY)).forOne(channel).by(DAY),
            QueryShape.of("two-days", 20, last(ofDays(2), HOUR))
                .forOne(channel)
                .by(HOUR)
                .by(player),
            QueryShape.of("audience", 20, last(ofDays(1), ofDays(28), DAY))
                .forOne(channel)
                .where(bot, "is_bot = 0", code -> code == 0)
                .by(country)
                .top(5),
            QueryShape.of("video", 15, last(ofDays(14), DAY))
                .forOne(channel, video)
                .by(DAY)
                .by(muted),
            QueryShape.of("network", 10, last(ofDays(7), DAY)).forOne(network).by(channel).top(5)));
  }

  private static Workload trips(String keyType) {
    var van = Dimension.key("van_id", keyType, zipf(120_000, 0), Workloads::number);
    var depot = Dimension.of("depot", "string", zipf(300, 0.5), i -> "depot-" + letters(i));
    var load = choice("cargo", "string", weighted(5, 3, 2), "parcels", "food", "freight");
    var seconds = Dimension.of("seconds", "long", zipf(7_200, 0.3), Workloads::number);
    var fuel = Dimension.of("fuel_ml", "long", zipf(20_000, 0.2), Workloads::number);
    var stops = Dimension.of("stops", "long", zipf(40, 1), Workloads::number);
    var tolls = Dimension.of("toll_cents", "long", zipf(2_000, 1.2), Workloads::number);
    var empty = flag("is_empty", 0.1);
    return new Workload(
        "trips",
        new Columns("ended", "trip_id", "driver_id", 400_000, empty, "revision"),
        List.of(van, depot, load, seconds, fuel, stops, tolls, empty),
        new Measure("meters", 9_000, 0.8),
        new Lateness(ofSeconds(5), 0.05, ofHours(36), ofHours(72), 0, 0),
        true,
        List.of(
            Rollup.of(HOUR, van).alsoSumming(seconds, fuel, stops, tolls),
            Rollup.of(MINUTE, depot, load).alsoSumming(seconds, fuel, stops, tolls)),
        List.of(
            QueryShape.of("van-days", 40, last(ofDays(7), DAY)).forOne(van).by(DAY),
            QueryShape.of("van-hours", 35, last(ofDays(1), HOUR)).forOne(van).by(HOUR),
            QueryShape.of("depot", 20, last(ofHours(2), FIVE_MINUTES))
                .forOne(depot)
                .by(FIVE_MINUTES),
            QueryShape.of("cargo", 5, last(ofHours(6), HOUR)).by(load)));
  }

  private static Dimension flag(String name, double share) {
    return choice(name, "long", weighted(1 - share, share), "0", "1");
  }

  private static Dimension choice(String name, String type, Distribution odds, String... values) {
    return Dimension.of(name, type, odds, code -> values[code]);
  }

  private static String number(int code) {
    return Integer.toString(code + 1);
  }

  private static String letters(int code) {
    return Character.toString('A' + code / 26) + Character.toString('A' + code % 26);
  }

  /** Distinct texts whose order says nothing of their frequency. */
  private static String scrambled(int code) {
    return HexFormat.of().toHexDigits(code * 0x9E3779B1);
  }
}
