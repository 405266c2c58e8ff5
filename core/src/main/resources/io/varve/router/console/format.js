// Numbers, times and colours. Times are in UTC, as buckets are.

const COMPACT = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 });
const DAY = new Intl.DateTimeFormat("en", { month: "short", day: "numeric", timeZone: "UTC" });
const UNITS = ["B", "KiB", "MiB", "GiB", "TiB", "PiB"];
const ORIGINAL = "#587394";

export const PALETTE = ["#4fb3a9", "#e0916b", "#9d8cdb", "#8fbb6b", "#d77fa1", "#5fa8e0", "#c2b078"];
export const DAY_MILLIS = 86_400_000;

/** Takes a number or its digits, and drops none. */
export const exact = (number) => String(number).replace(/\d+/, (whole) => BigInt(whole).toLocaleString("en"));
export const short = (number) => COMPACT.format(number);
export const count = (number, noun) => `${exact(number)} ${noun}${number === 1 ? "" : "s"}`;
export const sum = (items, value) => items.reduce((total, item) => total + value(item), 0);

export function bytes(number) {
  const power = Math.floor(Math.log2(Math.max(1, number)) / 10);
  return `${Number((number / 1024 ** power).toPrecision(3))} ${UNITS[power]}`;
}

export const iso = (millis) => new Date(millis).toISOString().replace(".000Z", "Z");
export const day = (millis) => DAY.format(millis);
export const date = (millis) => iso(millis).split("T")[0];
export const clock = (millis) => iso(millis).slice(11, millis % 60_000 === 0 ? 16 : 19);
export const moment = (millis) => `${date(millis)} ${clock(millis)}`;

export function span(start, end) {
  if (Number.isNaN(new Date(start) - new Date(end))) return "an unbounded interval";
  return `${moment(start)} – ${date(start) === date(end) ? clock(end) : moment(end)}`;
}

/** After a restore, versions have 14 digits. */
export const version = (number) => (number < 1e9 ? `v${number}` : `v…${String(number).slice(-6)}`);

export const address = (page, table) => (table ? `#${page}/${encodeURIComponent(table)}` : `#${page}`);

/** An interval or a time as the API spells it. */
export const interval = (text) => span(...text.split("/").map(Date.parse));
export const when = (text) => (text ? `${date(Date.parse(text))} ${text.slice(11, 19)}` : "");

export const segmentId = (table, start, ofVersion, partition) => `${table}_${iso(start)}_v${ofVersion}_${partition}`;

const colours = new Map();

/** A version keeps the colour that it first gets: the next in the palette that it need not avoid. */
export function colour(ofVersion, avoid = []) {
  if (ofVersion === 0) return ORIGINAL;
  if (!colours.has(ofVersion)) {
    const inTurn = PALETTE.map((_, index) => PALETTE[(colours.size + index) % PALETTE.length]);
    colours.set(ofVersion, inTurn.find((each) => !avoid.includes(each)) ?? inTurn[0]);
  }
  return colours.get(ofVersion);
}

/** From 0 to 1, logarithmic above a thousandth of the most, so that small buckets stay readable. */
export const stature = (rows, most) => Math.log1p((1000 * rows) / most) / Math.log1p(1000);
