// A bar for each bucket: its height is its rows, and its colour its version.

import { label, svg } from "./dom.js";
import { bytes, clock, colour, count, DAY_MILLIS, date, moment, stature, version } from "./format.js";

const TOP = 14;
const BASE = 84;
const HEIGHT = BASE + 20;
const MIN_TICK_GAP = 80;
const TICK_SECONDS = [1, 5, 15, 60, 300, 900, 3600, 10_800, 21_600, 43_200];
const TICK_DAYS = [1, 2, 7, 30, 90, 365];
const TICKS = [...TICK_SECONDS.map((n) => n * 1000), ...TICK_DAYS.map((n) => n * DAY_MILLIS)];

export const describe = (bucket) =>
  `${moment(bucket.start)} · ${version(bucket.version)}
${count(bucket.rows, "row")} · ${bytes(bucket.size)}
${count(bucket.segments, "segment")} · ${bucket.pending} pending`;

/** Labels for round times, where x maps a time to its place. */
export function timeAxis(start, end, x, y) {
  const gap = TICKS.find((each) => x(start + each) - x(start) >= MIN_TICK_GAP) ?? (end - start) / 4;
  const labels = [];
  for (let time = Math.ceil(start / gap) * gap; x(time) < x(end) - 75; time += gap) {
    labels.push(svg("line", { x1: x(time), x2: x(time), y1: y, y2: y + 14, class: "rule" }));
    labels.push(label(x(time) + 4, y + 14, time % DAY_MILLIS === 0 ? date(time) : clock(time)));
  }
  return labels;
}

export function drawOverview({ window: { start, end }, focus, step, buckets, locks }, marks, width) {
  const x = (time) => ((Math.min(end, Math.max(start, time)) - start) / (end - start)) * width;
  const slot = x(start + step);
  const inset = slot > 6 ? 1 : 0;
  const most = Math.max(1, ...buckets.map((bucket) => bucket.rows));
  const band = (range, style) =>
    svg("rect", { x: x(range.start), y: 1, width: x(range.end) - x(range.start), height: BASE, rx: 3, class: style });

  /** An interval that is too wide for a date covers everything. */
  function mark({ kind, start: from, end: to, tip }) {
    const [left, right] = [Number.isNaN(from) ? 0 : x(from), Number.isNaN(to) ? width : x(to)];
    const box = { x: left, y: kind === "undoable" ? 0 : 4, width: right - left, height: 3 };
    return svg("rect", { ...box, class: `mark ${kind}`, "data-tip": tip });
  }

  function bar(bucket) {
    const height = Math.max(2, stature(bucket.rows, most) * (BASE - TOP));
    const across = { x: x(bucket.start) + inset, width: slot - 2 * inset };
    return svg(
      "g",
      { class: "bucket", "data-tip": describe(bucket) },
      svg("rect", { ...across, y: 0, height: BASE, fill: "transparent" }),
      svg("rect", { ...across, y: BASE - height, height, fill: colour(bucket.version) }),
      bucket.pending > 0 && svg("rect", { ...across, y: BASE - height - 5, height: 2, class: "spark" }),
    );
  }

  return svg(
    "svg",
    { width, height: HEIGHT, role: "img", "aria-label": "Rows in each bucket, coloured by version" },
    band(focus, "focus"),
    buckets.map(bar),
    locks.map((lock) => band(lock, "lock")),
    marks.map(mark),
    timeAxis(start, end, x, BASE + 2),
  );
}
