// Jobs of every kind, a page at a time, with what each was asked and what it changed.

import { ApiError, get } from "./api.js";
import { card, grid, html, note, pill, refill } from "./dom.js";
import { exact, interval, when } from "./format.js";

const PAGE = 25;
const TONES = { queued: "plain", running: "warn", succeeded: "good", failed: "bad" };

const onceDone = (field) => (job) => (job.commit === null ? "" : exact(job[field]));

export const rowsChange = ({ before, after }) => (before ? `${exact(before.rows)} → ${exact(after.rows)}` : "");

function duration({ submittedAt, finishedAt }) {
  return submittedAt && finishedAt ? `${((Date.parse(finishedAt) - Date.parse(submittedAt)) / 1000).toFixed(1)} s` : "";
}

const COLUMNS = [
  ["Job", (job) => String(job.id)],
  ["Type", (job) => [job.type, job.dryRun && [" ", pill("dry run", "plain")]]],
  ["Table", (job) => job.table],
  ["Interval (UTC)", (job) => (job.interval ? interval(job.interval) : "")],
  ["State", (job) => pill(job.state, TONES[job.state])],
  ["Why", (job) => (job.error ? html("span", { class: "error" }, job.error) : job.waitingFor), "prose"],
  ["Progress", (job) => [html("progress", { value: job.progress }), ` ${Math.floor(job.progress * 100)}%`]],
  ["Submitted", (job) => when(job.submittedAt)],
  ["Took", duration, "number"],
  ["Rows", rowsChange, "number"],
  ["Attempts", (job) => String(job.attempts), "number"],
  ["Upgraded", onceDone("upgraded"), "number"],
  ["Carried", onceDone("carried"), "number"],
  ["Commit", onceDone("commit"), "number"],
  ["Asked by", (job) => job.askedBy],
  ["Statement", (job) => job.statement && html("code", {}, job.statement), "prose"],
];

async function lookUp(id) {
  try {
    return [await get(`/v1/jobs/${encodeURIComponent(id)}`)];
  } catch (error) {
    if (error instanceof ApiError && error.status === 404) return [];
    throw error;
  }
}

export function jobsPage(lookAgain) {
  const states = ["any", ...Object.keys(TONES)].map((name) => html("option", {}, name));
  const state = html("select", { id: "job-state", change: () => turnTo([]) }, states);
  const everywhere = html("input", { id: "all-tables", type: "checkbox", change: () => turnTo([]) });
  const id = html("input", { id: "job-id", type: "search", size: 10, input: () => turnTo([]) });
  const newer = html("button", { type: "button", id: "newer", click: () => turnTo(ends.slice(0, -1)) }, "‹ Newer");
  const older = html("button", { type: "button", id: "older", click: () => turnTo([...ends, oldest]) }, "Older ›");
  const controls = html(
    "div",
    { class: "controls" },
    html("label", {}, "Id", id),
    html("label", {}, "State", state),
    html("label", {}, everywhere, "All tables"),
    newer,
    older,
  );
  const body = html("div", { id: "jobs" });
  /** The last job of each newer page, so that new jobs do not shift this one. */
  let ends = [];
  let oldest = null;
  let listedTable = null;

  function turnTo(next) {
    ends = next;
    older.disabled = true;
    lookAgain();
  }

  async function list(table) {
    const asked = new URLSearchParams({ limit: PAGE + 1 });
    if (table && !everywhere.checked) asked.set("table", table);
    if (state.selectedIndex > 0) asked.set("state", state.value);
    if (ends.length > 0) asked.set("before", ends.at(-1));
    return (await get(`/v1/jobs?${asked}`)).jobs;
  }

  async function refresh({ table }) {
    if (table !== listedTable) [ends, listedTable] = [[], table];
    const found = await (id.value.trim() ? lookUp(id.value.trim()) : list(table));
    const jobs = found.slice(0, PAGE);
    oldest = jobs.at(-1)?.id;
    newer.disabled = ends.length === 0;
    older.disabled = found.length <= PAGE;
    refill(body, jobs, () => (jobs.length > 0 ? grid(COLUMNS, jobs, "stacked wide") : note("There is no such job.")));
  }

  return { element: card("Jobs", controls, body), refresh };
}
