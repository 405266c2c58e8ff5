// A table's history: what can be undone, what was undone, dry runs and named snapshots.

import { get, getExact } from "./api.js";
import { card, grid, html, note, pill, refill } from "./dom.js";
import { exact, interval, when } from "./format.js";
import { rowsChange } from "./jobs.js";

const EVERY_MILLIS = 5000;
const SHOWN_OF_A_KIND = 10;
const JOBS_SEARCHED = 100;
const KINDS = {
  undoable: ["can be undone", "warn"],
  undo: ["undo", "good"],
  dry: ["dry run", "plain"],
  snapshot: ["snapshot", "good"],
};

const COLUMNS = [
  ["When (UTC)", ({ at }) => when(at)],
  ["", ({ kind }) => pill(...KINDS[kind])],
  ["What", ({ what }) => what],
  ["Interval", (event) => (event.interval ? interval(event.interval) : "all tables")],
  ["Commit", ({ commit }) => (commit ? String(commit) : ""), "number"],
  ["Rows", ({ job }) => job && rowsChange(job), "number"],
  ["Sums that changed", ({ job }) => job && sumsChange(job), "prose"],
];

function sumsChange({ before, after }) {
  const changed = Object.entries(before?.sums ?? {}).filter(([name, was]) => String(was) !== String(after.sums[name]));
  return changed.map(([name, was]) => `${name}: ${exact(was)} → ${exact(after.sums[name])}`).join("\n");
}

async function eventsOf(table) {
  const [{ changes }, { snapshots }, { jobs }] = await Promise.all([
    get(`/v1/tables/${table}/history`),
    get("/v1/snapshots"),
    getExact(`/v1/jobs?${new URLSearchParams({ table, limit: JOBS_SEARCHED })}`),
  ]);
  const ofJob = (kind) => (job) => ({ ...job, kind, job, at: job.submittedAt, what: `${job.type}, job ${job.id}` });
  function ofChange(change) {
    const job = jobs.find(({ id }) => id === change.job);
    const what = `${(job ?? change).type}${change.job ? `, job ${change.job}` : ""}`;
    return { ...change, kind: "undoable", job, what };
  }
  const latestFirst = (a, b) => Date.parse(b.at) - Date.parse(a.at);
  return [
    changes.map(ofChange),
    jobs.filter((job) => job.type === "undo").map(ofJob("undo")),
    jobs.filter((job) => job.dryRun).map(ofJob("dry")),
    snapshots.map((snapshot) => ({ ...snapshot, kind: "snapshot", what: snapshot.name })),
  ]
    .flatMap((events) => events.sort(latestFirst).slice(0, SHOWN_OF_A_KIND))
    .sort(latestFirst);
}

/** It asks the metadata leader, so it does that seldom, and the picture never waits for it. */
export function historyPanel() {
  const body = html("div", { id: "history" });
  let asked = {};
  let events = [];

  function show(latest, instead) {
    events = latest;
    refill(body, [events, instead], () => (events.length > 0 ? grid(COLUMNS, events) : note(instead)));
  }

  async function follow(table) {
    if (asked.table === table && performance.now() < asked.nextAt) return;
    if (asked.table !== table) show([], "");
    const own = { table, nextAt: Number.POSITIVE_INFINITY };
    asked = own;
    try {
      const latest = await eventsOf(table);
      if (asked === own) show(latest, "Nothing can be undone, and there is no dry run or snapshot.");
    } catch (error) {
      if (asked === own && error.name !== "AbortError") show([], `The history is unknown: ${error.message}`);
    }
    own.nextAt = performance.now() + EVERY_MILLIS;
  }

  /** The events that concern an interval, for the overview. */
  const marks = () =>
    events
      .filter((event) => event.interval)
      .map(({ kind, what, interval: spelled }) => {
        const [start, end] = spelled.split("/").map(Date.parse);
        return { kind, start, end, tip: `${KINDS[kind][0]}: ${what}` };
      });

  return { element: card("History", null, body), follow, marks };
}
