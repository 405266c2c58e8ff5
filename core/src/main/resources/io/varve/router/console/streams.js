// All streams, and for the chosen table's: how far behind each partition is, and the records that were skipped.

import { get } from "./api.js";
import { card, figure, fill, grid, html, note, pill, refill } from "./dom.js";
import { address, exact, short, sum } from "./format.js";

const TONES = { running: "good", starting: "warn", stalled: "bad", failed: "bad" };
const OLD_AFTER_MILLIS = 4000;
const LAGS_AT_ONCE = 4;
const REJECTS_SHOWN = 20;
const VALUE_CHARS_SHOWN = 300;

const lagOf = ({ end, read }) => (end === null ? null : end - read);
const known = (number) => (number === null ? "unknown" : exact(number));

function totalLag(partitions) {
  const lags = partitions.map(lagOf);
  return lags.length === 0 || lags.includes(null) ? "unknown" : short(sum(lags, Number));
}

/** Once figures are old, or a stream cannot ask, nobody knows where its partitions end. */
const doubted = ({ partitions, error }, old) =>
  partitions.map((each) => (old || (error && each.end === each.read) ? { ...each, end: null } : each));

const pathOf = ({ table, name }) => `/v1/tables/${table}/streams/${name}`;

const statePill = (state, old) => (old ? pill(`was ${state}`, "plain") : pill(state, TONES[state]));

function partitionGrid(partitions) {
  const max = Math.max(1000, ...partitions.map(lagOf));
  return grid(
    [
      ["Partition", (each) => String(each.partition)],
      ["Lag", (each) => known(lagOf(each)), "number"],
      ["Writer", (each) => each.writer ?? "none"],
      ["Committed", (each) => exact(each.committed), "number"],
      ["Read", (each) => exact(each.read), "number"],
      ["End", (each) => known(each.end), "number"],
      ["", (each) => each.end !== null && html("progress", { max, value: lagOf(each), class: "lag" })],
    ],
    partitions,
  );
}

function rejectGrid(records) {
  const clipped = ({ value }) => (value.length > VALUE_CHARS_SHOWN ? `${value.slice(0, VALUE_CHARS_SHOWN)}…` : value);
  const columns = [
    ["Partition", (record) => String(record.partition)],
    ["Offset", (record) => exact(record.offset), "number"],
    ["Reason", (record) => record.reason, "prose"],
    ["Record", (record) => html("code", {}, clipped(record)), "prose"],
  ];
  return [html("h3", {}, "Latest rejected records"), grid(columns, records, "stacked")];
}

function streamCard(path, name, isUnsure) {
  const [title, totals, progress] = [html("span"), html("div", { class: "figures" }), html("div")];
  const rejects = html("div", { class: "rejects" });
  let listedAt = "0 0";
  let aging;

  function draw(stream, old) {
    const { state, topic, rejected, error, warning } = stream;
    const partitions = doubted(stream, old);
    fill(title, name, html("small", {}, `topic ${topic}`), statePill(state, old || isUnsure()));
    fill(
      totals,
      figure(totalLag(partitions), "lag"),
      figure(short(sum(partitions, (each) => each.read - each.committed)), "read, not committed"),
      figure(exact(rejected), "rejected"),
    );
    refill(progress, [error, warning, partitions], () => [
      error && html("p", { class: "error" }, error),
      warning && html("p", { class: "warn" }, warning),
      partitionGrid(partitions),
    ]);
  }

  async function refresh() {
    const stream = await get(path);
    draw(stream, false);
    clearTimeout(aging);
    aging = setTimeout(() => draw(stream, true), OLD_AFTER_MILLIS);
    // A listing reads object storage, so it is fetched only when it has changed.
    const kept = `${stream.rejected} ${stream.rejectedBytes}`;
    if (kept !== listedAt) {
      const { records } = await get(`${path}/rejected?limit=${REJECTS_SHOWN}`);
      refill(rejects, records, () => records.length > 0 && rejectGrid(records));
      listedAt = kept;
    }
  }

  return { element: card(title, totals, progress, rejects), refresh };
}

const SUMMARY = [
  ["Table", ({ table }) => html("a", { href: address("streams", table) }, table)],
  ["Stream", ({ name }) => name],
  ["Topic", ({ topic }) => topic],
  ["State", ({ state, unsure }) => statePill(state, unsure)],
  ["Lag", ({ lag }) => lag, "number"],
  ["Problem", ({ error, warning }) => error ?? warning, "error prose"],
];

export function streamsPage() {
  const [all, own] = [html("div", { id: "all-streams" }), html("div")];
  const troubled = ({ error, warning }) => (error ? 2 : Number(Boolean(warning)));
  let cards = [];
  let streams = null;
  let unsure = false;

  const lags = new Map();
  let turn = 0;

  /** Each answer costs a call to writers and Kafka, so a few streams are asked at a time. */
  async function askLags() {
    const due = Array.from({ length: Math.min(LAGS_AT_ONCE, streams.length) }, () => streams[turn++ % streams.length]);
    await Promise.allSettled(
      due.map(pathOf).map(async (path) => {
        const stream = await get(path).catch(() => null);
        lags.set(path, stream ? totalLag(doubted(stream, false)) : "unknown");
      }),
    );
    summarize();
  }

  function summarize() {
    const rows = streams.map((each) => ({ ...each, unsure, lag: unsure ? "unknown" : lags.get(pathOf(each)) }));
    refill(all, rows, () => (rows.length > 0 ? grid(SUMMARY, rows, "stacked") : note("No table has a stream.")));
  }

  /** The list is from the router's timeline, which only a commit can change. */
  function doubt(next) {
    unsure = next;
    if (streams) summarize();
  }

  async function refresh({ table }) {
    ({ streams } = await get("/v1/streams"));
    streams.sort((a, b) => troubled(b) - troubled(a));
    summarize();
    const names = streams
      .filter((each) => each.table === table)
      .map(({ name }) => name)
      .sort();
    refill(own, [table, names], () => {
      cards = names.map((name) => streamCard(pathOf({ table, name }), name, () => unsure));
      return cards.length > 0 ? cards.map((each) => each.element) : note(`The table ${table} has no streams.`);
    });
    await Promise.all([...cards.map((each) => each.refresh()), askLags()]);
  }

  return { element: html("div", {}, card("All streams", null, all), own), refresh, doubt, needsTable: true };
}
