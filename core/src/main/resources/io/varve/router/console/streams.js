// All streams, and for the chosen table's: how far behind each partition is, and the records that were skipped.

import { get } from "./api.js";
import { card, figure, fill, grid, html, note, pill, refill } from "./dom.js";
import { address, exact, short, sum } from "./format.js";

const TONES = { running: "good", starting: "warn", stalled: "bad", failed: "bad" };
const OLD_AFTER_MILLIS = 4000;
const REJECTS_SHOWN = 20;
const VALUE_CHARS_SHOWN = 300;

const lagOf = ({ end, read }) => (end === null ? null : end - read);
const known = (number) => (number === null ? "unknown" : exact(number));

const statePill = (state, old) => (old ? pill(`was ${state}`, "plain") : pill(state, TONES[state]));

function partitionGrid(partitions) {
  const max = Math.max(1000, ...partitions.map(lagOf));
  return grid(
    [
      ["Partition", (each) => String(each.partition)],
      ["Writer", (each) => each.writer ?? "none"],
      ["Committed", (each) => exact(each.committed), "number"],
      ["Read", (each) => exact(each.read), "number"],
      ["End", (each) => known(each.end), "number"],
      ["Lag", (each) => known(lagOf(each)), "number"],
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
  return [html("h3", {}, "Latest rejected records"), grid(columns, records)];
}

function streamCard(path, name, isUnsure) {
  const [title, totals, progress] = [html("span"), html("div", { class: "figures" }), html("div")];
  const rejects = html("div", { class: "rejects" });
  let listedAt = "0 0";
  let aging;

  /** Once figures are old, nobody knows where the partitions end. */
  function draw({ state, topic, partitions: heard, rejected, error, warning }, old) {
    const partitions = heard.map((each) => (old || (error && each.end === each.read) ? { ...each, end: null } : each));
    const lags = partitions.map(lagOf);
    fill(title, name, html("small", {}, `topic ${topic}`), statePill(state, old || isUnsure()));
    fill(
      totals,
      figure(lags.length === 0 || lags.includes(null) ? "unknown" : short(sum(lags, Number)), "lag"),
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
  ["Problem", ({ error, warning }) => error ?? warning, "error prose"],
];

export function streamsPage() {
  const [all, own] = [html("div", { id: "all-streams" }), html("div")];
  const troubled = ({ error, warning }) => Number(Boolean(error ?? warning));
  let cards = [];
  let streams = null;
  let unsure = false;

  function summarize() {
    const rows = streams.map((each) => ({ ...each, unsure }));
    refill(all, rows, () => (rows.length > 0 ? grid(SUMMARY, rows) : note("No table has a stream.")));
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
      cards = names.map((name) => streamCard(`/v1/tables/${table}/streams/${name}`, name, () => unsure));
      return cards.length > 0 ? cards.map((each) => each.element) : note(`The table ${table} has no streams.`);
    });
    await Promise.all(cards.map((each) => each.refresh()));
  }

  return { element: html("div", {}, card("All streams", null, all), own), refresh, doubt, needsTable: true };
}
