// A table's history: what can be undone, what was undone, dry runs and named snapshots.

import { get, getExact } from "./api.js";
import { card, grid, html, note, pill, refill } from "./dom.js";
import { count, exact, interval, when } from "./format.js";
import { rowsChange } from "./jobs.js";

const EVERY_MILLIS = 5000;
const MAX_SHOWN = 200;
const KINDS = {
  undoable: ["can be undone", "warn"],
  blocked: ["later change in the way", "plain"],
  refused: ["cannot be undone yet", "plain"],
  undone: ["undone", "plain"],
  undo: ["undo", "good"],
  undoing: ["undo, not finished", "warn"],
  unmade: ["undo, failed", "bad"],
  dry: ["dry run", "plain"],
  unfinished: ["dry run, not finished", "warn"],
  failed: ["dry run, failed", "bad"],
  snapshot: ["snapshot", "good"],
};

const MARKED = ["undoable", "undo", "dry"];

const COLUMNS = [
  ["When (UTC)", ({ at }) => when(at) || "unknown"],
  ["", ({ kind }) => pill(...KINDS[kind])],
  ["What", ({ what }) => what, "prose"],
  ["Interval", (event) => (event.interval ? interval(event.interval) : (event.tables?.join(", ") ?? "all tables"))],
  ["Commit", ({ commit }) => (commit ? String(commit) : ""), "number"],
  ["Rows", ({ job }) => job && rowsChange(job), "number"],
  ["Sums that changed", ({ job }) => job && sumsChange(job), "prose"],
];

function sumsChange({ before, after }) {
  const [was, is] = [before, after].map((side) => ({ ...side?.sums, ...side?.largeSums }));
  const changed = Object.keys(was).filter((name) => String(was[name]) !== String(is[name]));
  return changed.map((name) => `${name}: ${exact(was[name])} → ${exact(is[name])}`).join("\n");
}

const named = (job) => `${job.type}, job ${job.id}`;

const undoneBy = (undo) => Number(undo.statement.split(" ")[1]);

const ofJob = (job, kind, what) => ({ ...job, kind, job, at: job.submittedAt, place: job.id, what });

function ofChange(change, jobs) {
  const job = jobs.find(({ id }) => id === change.job);
  const what = `${(job ?? change).type}${change.job ? `, job ${change.job}` : ""}`;
  if (change.blockedBy)
    return { ...change, kind: "blocked", job, what: `${what}: undo commit ${change.blockedBy} first` };
  if (change.obstacle) return { ...change, kind: "refused", job, what: `${what}: ${change.obstacle}` };
  return { ...change, kind: "undoable", job, what };
}

/** An undo, and what it took back. If no job made that, its time is gone, and its figures are the undo's, reversed. */
function ofUndo(undo, jobs) {
  const commit = undoneBy(undo);
  const what = `${named(undo)}, of commit ${commit}`;
  if (undo.state === "failed") return ofJob(undo, "unmade", `${what}: ${undo.error}`);
  if (undo.state !== "succeeded") return ofJob(undo, "undoing", what);
  const job = jobs.find((each) => each.commit === commit && !each.dryRun);
  const undone = job
    ? { ...job, interval: undo.interval }
    : { ...undo, id: commit, submittedAt: null, commit, before: undo.after, after: undo.before };
  return [
    ofJob(undo, "undo", what),
    ofJob(undone, "undone", `${job ? named(job) : `the change of commit ${commit}`}: undone by job ${undo.id}`),
  ];
}

function ofDryRun(job) {
  if (job.state === "failed") return ofJob(job, "failed", `${named(job)}: ${job.error}`);
  return ofJob(job, job.state === "succeeded" ? "dry" : "unfinished", named(job));
}

/** Tells the commits at which this table had the name. The undo of a drop creates it anew, but with its past. */
function lifeOf(created, jobs, changes) {
  const revival = jobs.find((job) => job.type === "undo" && job.commit === created);
  if (!revival) return (commit) => commit >= created;
  const dropped = undoneBy(revival);
  const earlier = lifeOf(revival.tableCreated ?? firstKnownBefore(dropped, changes), jobs, changes);
  return (commit) => commit >= created || (commit < dropped && earlier(commit));
}

/** An undo from before the upgrade to 0.5.0 does not say when its table was created. Its oldest change stands in. */
function firstKnownBefore(dropped, changes) {
  const namesakeEnded = changes.find(({ type, commit }) => type === "drop" && commit < dropped)?.commit ?? 0;
  const oldest = changes.findLast(({ commit }) => commit > namesakeEnded && commit < dropped);
  return oldest?.job ?? oldest?.commit ?? dropped;
}

/** The latest events, and sentences on what they leave out. */
async function historyOf(table, created) {
  const [{ changes }, { snapshots }, { jobs: ofThatName }] = await Promise.all([
    get(`/v1/tables/${table}/history`),
    get("/v1/snapshots"),
    getExact(`/v1/jobs?${new URLSearchParams({ table })}`),
  ]);
  const isOwn = lifeOf(created, ofThatName, changes);
  const jobs = ofThatName.filter((job) => isOwn(job.id));
  const all = [
    ...changes.filter(({ type, commit }) => type === "drop" || isOwn(commit)).map((change) => ofChange(change, jobs)),
    ...jobs.filter((job) => job.type === "undo").flatMap((undo) => ofUndo(undo, jobs)),
    ...jobs.filter((job) => job.dryRun).map(ofDryRun),
    ...snapshots
      .filter(({ commit, tables }) => isOwn(commit) && (!tables || tables.includes(table)))
      .map((snapshot) => ({ ...snapshot, kind: "snapshot", what: snapshot.name })),
  ].sort((a, b) => (b.place ?? b.commit) - (a.place ?? a.commit));
  const notes = [
    all.length === 0 && "Nothing can be undone, and there is no dry run or snapshot.",
    all.length > MAX_SHOWN && `The latest ${MAX_SHOWN} of ${count(all.length, "event")}.`,
    all.some(({ job }) => job?.before) &&
      "Rows and sums are those of the segments that a change rewrote, which may be only some of its interval's.",
  ];
  return { events: all.slice(0, MAX_SHOWN), notes: notes.filter(Boolean) };
}

/** It asks the metadata leader, so it does that seldom, and the picture never waits for it. */
export function historyPanel() {
  const body = html("div", { id: "history" });
  let asked = {};
  let events = [];

  function show(latest, notes) {
    events = latest;
    refill(body, [events, notes], () => [events.length > 0 && grid(COLUMNS, events), notes.map(note)]);
  }

  async function follow(table, created) {
    if (asked.created === created && performance.now() < asked.nextAt) return;
    if (asked.created !== created) show([], []);
    const own = { created, nextAt: Number.POSITIVE_INFINITY };
    asked = own;
    try {
      const latest = await historyOf(table, created);
      if (asked === own) show(latest.events, latest.notes);
    } catch (error) {
      if (asked === own && error.name !== "AbortError") show([], [`The history is unknown: ${error.message}`]);
    }
    own.nextAt = performance.now() + EVERY_MILLIS;
  }

  /** The events that concern an interval, for the overview. */
  const marks = () =>
    events
      .filter((event) => event.interval && MARKED.includes(event.kind))
      .map(({ kind, what, interval: spelled }) => {
        const [start, end] = spelled.split("/").map(Date.parse);
        return { kind, start, end, tip: `${KINDS[kind][0]}: ${what}` };
      });

  return { element: card("History", null, body), follow, marks };
}
