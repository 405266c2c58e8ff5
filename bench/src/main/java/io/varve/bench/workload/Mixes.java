package io.varve.bench.workload;

import static io.varve.bench.workload.Grain.DAY;
import static io.varve.bench.workload.Grain.HOUR;
import static io.varve.bench.workload.Grain.MINUTE;
import static io.varve.bench.workload.QueryShape.Window.last;
import static java.time.Duration.ofDays;
import static java.time.Duration.ofHours;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;

import io.varve.bench.workload.Workload.Rollup;
import java.util.List;
import java.util.stream.Stream;

/** Other queries that the variants ask of a workload's table. */
public final class Mixes {
  /** Nine agencies of each size from 20 to 50 advertisers. */
  private static final int AGENCIES = 9 * 31;

  private Mixes() {}

  /**
   * The dashboards on clicks and more, so that a third name no advertiser, or 20 to 50. It declares
   * one more projection, by publisher.
   */
  public static Workload wide(Workload clicks) {
    Dimension advertiser = clicks.key();
    Dimension publisher = clicks.dimension("publisher");
    Dimension agency =
        Dimension.listsOf(advertiser, Distribution.zipf(AGENCIES, 0.7), nth -> 20 + 13 * nth % 31);
    var hour = last(ofHours(1), MINUTE);
    var day = last(ofDays(1), HOUR);
    // Of the usual shares, 96 name one advertiser and 4 none.
    Stream<QueryShape> more =
        Stream.of(
            QueryShape.of("site-hours", 12, day).forOne(publisher).by(HOUR),
            QueryShape.of("site-minutes", 8, hour).forOne(publisher).by(MINUTE),
            QueryShape.of("top-sites", 4, hour).by(publisher).top(20),
            QueryShape.of("agency-hours", 12, day).forOne(agency).by(HOUR),
            QueryShape.of("agency-totals", 8, day).forOne(agency).by(advertiser));
    return clicks
        .declaring(
            Stream.concat(
                    clicks.projections().stream(),
                    Stream.of(Rollup.of(MINUTE, publisher).withOwnKey()))
                .toList())
        .asking(Stream.concat(clicks.queries().stream(), more).toList());
  }

  /** The dashboards on clicks and one more, so that no projection covers a quarter of them. */
  public static Workload cold(Workload clicks) {
    // Of the usual shares, projections cover 98 and not 2.
    QueryShape sites = topSites(clicks, "sites", 98 / 3.0 - 2, last(ofDays(1), HOUR));
    return clicks.asking(Stream.concat(clicks.queries().stream(), Stream.of(sites)).toList());
  }

  /**
   * A workload's dashboards, and half as many queries on one key's raw rows, which reach anywhere
   * in half a year.
   */
  public static Workload thin(Workload workload) {
    double usual = workload.queries().stream().mapToDouble(QueryShape::share).sum();
    Dimension key = workload.key();
    List<Dimension> others = workload.dimensions();
    Stream<QueryShape> raw =
        Stream.of(
            QueryShape.of("raw-recent", 0.25 * usual, last(ofDays(1), ofDays(30), HOUR))
                .forOne(key)
                .by(others.get(2))
                .top(10),
            QueryShape.of("raw-week", 0.2 * usual, QueryShape.Window.past(ofDays(7), DAY))
                .forOne(key)
                .by(others.get(2))
                .top(10),
            QueryShape.of("raw-months", 0.05 * usual, last(ofDays(30), ofDays(180), DAY))
                .forOne(key, others.get(2))
                .by(DAY));
    return workload.asking(Stream.concat(workload.queries().stream(), raw).toList());
  }

  /** A report on clicks that needs the raw rows of a week anywhere in history. */
  public static Workload oldWeeks(Workload clicks) {
    var week = QueryShape.Window.past(ofDays(7), DAY);
    return clicks.asking(List.of(topSites(clicks, "old-week", 1, week)));
  }

  private static QueryShape topSites(
      Workload clicks, String name, double share, QueryShape.Window window) {
    return QueryShape.of(name, share, window)
        .forOne(clicks.key())
        .by(clicks.dimension("publisher"))
        .top(10);
  }

  /** The same queries over windows that start seconds or minutes ago. */
  public static Workload recent(Workload workload) {
    var window = last(ofSeconds(5), ofMinutes(15), MINUTE);
    return workload.asking(workload.queries().stream().map(shape -> shape.over(window)).toList());
  }

  /** A report on all keys that no projection covers, and whose window seldom repeats. */
  public static Workload heavy(Workload workload) {
    List<Dimension> dimensions = workload.dimensions();
    var window = last(ofDays(3), ofDays(7), MINUTE);
    return workload.asking(
        List.of(
            QueryShape.of("heavy", 1, window).by(dimensions.get(2), dimensions.get(3)).top(10)));
  }

  /** Other dashboards on clicks, with the projections that an expert would declare for them. */
  public static Workload changed(Workload clicks) {
    Dimension advertiser = clicks.key();
    Dimension campaign = clicks.dimension("campaign_id");
    Dimension publisher = clicks.dimension("publisher");
    Dimension country = clicks.dimension("country");
    Dimension device = clicks.dimension("device");
    return clicks
        .declaring(
            List.of(
                Rollup.of(MINUTE, advertiser, campaign, device),
                Rollup.of(HOUR, advertiser, country),
                Rollup.of(MINUTE, publisher)))
        .asking(
            List.of(
                QueryShape.of("pacing", 30, last(ofHours(1), MINUTE))
                    .forOne(advertiser, campaign)
                    .by(MINUTE),
                QueryShape.of("devices", 25, last(ofHours(12), HOUR))
                    .forOne(advertiser)
                    .by(HOUR)
                    .by(device),
                QueryShape.of("countries", 25, last(ofDays(3), HOUR))
                    .forOne(advertiser)
                    .by(country)
                    .top(10),
                QueryShape.of("market", 10, last(ofDays(14), DAY))
                    .forOne(advertiser, country)
                    .by(DAY),
                QueryShape.of("site", 10, last(ofHours(3), HOUR)).forOne(publisher).by(HOUR)));
  }
}
