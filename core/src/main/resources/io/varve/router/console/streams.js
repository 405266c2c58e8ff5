// A table's streams: how far behind each partition is, and the records that were skipped.

import { get } from "./api.js";
import { card, figure, fill, grid, html, note, pill, refill } from "./dom.js";
import { exact, short, sum } from "./format.js";

const TONES = { running: "good", starting: "warn", stalled: "bad", failed: "bad" };
const REJECTS_SHOWN = 20;
const VALUE_CHARS_SHOWN = 300;

const lagOf = ({ end, read }) => (end === null ? null : end - read);
const known = (number) => (number === null ? "unknown" : exact(number));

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
      ["", (each) => html("progress", { max, value: lagOf(each) ?? 0, class: "lag" })],
    ],
    partitions,
  );
}

function rejectGrid(records) {
  const clipped = ({ value }) => (value.length > VALUE_CHARS_SHOWN ? `${value.slice(0, VALUE_CHARS_SHOWN)}…` : value);
  const columns = [
    ["Partition", (record) => String(record.partition)],
    ["Offset", (record) => exact(record.offset), "number"],
    ["Reason", (record) => record.reason],
    ["Record", (record) => html("code", {}, clipped(record))],
  ];
  return [html("h3", {}, "Latest rejected records"), grid(columns, records)];
}

function streamCard(path, name) {
  const [title, totals, progress] = [html("span"), html("div", { class: "figures" }), html("div")];
  const rejects = html("div", { class: "rejects" });
  let listedAt = 0;

  async function refresh() {
    const { state, topic, partitions: heard, rejected, error } = await get(path);
    // A stream that cannot read has only an old end, so having reached it means nothing.
    const partitions = heard.map((each) => (error && each.end === each.read ? { ...each, end: null } : each));
    const lags = partitions.map(lagOf);
    fill(title, name, html("small", {}, `topic ${topic}`), pill(state, TONES[state]));
    fill(
      totals,
      figure(lags.includes(null) ? "unknown" : short(sum(lags, Number)), "lag"),
      figure(short(sum(partitions, (each) => each.read - each.committed)), "read, not committed"),
      figure(exact(rejected), "rejected"),
    );
    refill(progress, [error, partitions], () => [
      error && html("p", { class: "error" }, error),
      partitionGrid(partitions),
    ]);
    // A listing reads object storage, so it is fetched only when there is more to list.
    if (rejected !== listedAt) {
      fill(rejects, rejectGrid((await get(`${path}/rejected?limit=${REJECTS_SHOWN}`)).records));
      listedAt = rejected;
    }
  }

  return { element: card(title, totals, progress, rejects), refresh };
}

export function streamsPage() {
  const element = html("div");
  let cards = [];

  async function refresh({ table }) {
    const path = `/v1/tables/${table}/streams`;
    const { streams } = await get(path);
    refill(element, [table, streams], () => {
      cards = streams.map((name) => streamCard(`${path}/${name}`, name));
      return cards.length > 0 ? cards.map((each) => each.element) : note(`The table ${table} has no streams.`);
    });
    await Promise.all(cards.map((each) => each.refresh()));
  }

  return { element, refresh, needsTable: true };
}
