// The latest compactions and REPLACE jobs of all tables.

import { get } from "./api.js";
import { card, grid, html, note, pill, refill } from "./dom.js";
import { exact, span } from "./format.js";

const SHOWN = 100;
const TONES = { queued: "plain", running: "warn", succeeded: "good", failed: "bad" };

const onceDone = (field) => (job) => (job.commit === null ? "" : exact(job[field]));

const COLUMNS = [
  ["Job", (job) => String(job.id)],
  ["Type", (job) => job.type],
  ["Table", (job) => job.table],
  ["Interval (UTC)", (job) => span(...job.interval.split("/").map(Date.parse))],
  ["State", (job) => pill(job.state, TONES[job.state])],
  ["Progress", (job) => [html("progress", { value: job.progress }), ` ${Math.floor(job.progress * 100)}%`]],
  ["Attempts", (job) => String(job.attempts), "number"],
  ["Upgraded", onceDone("upgraded"), "number"],
  ["Carried", onceDone("carried"), "number"],
  ["Commit", onceDone("commit"), "number"],
  ["Error", (job) => job.error, "error"],
];

export function jobsPage() {
  const body = html("div");

  async function refresh() {
    const { jobs } = await get(`/v1/jobs?limit=${SHOWN}`);
    refill(body, jobs, () => (jobs.length > 0 ? grid(COLUMNS, jobs) : note("No job has been submitted.")));
  }

  return { element: card(["Jobs", html("small", {}, `the latest ${SHOWN}, of all tables`)], null, body), refresh };
}
