// The frame around the pages: which one shows, polling, the cluster's health and signing in.
// A page is {element, refresh(cluster)}, and is refreshed while it shows.

import { ApiError, get, hasToken, setToken } from "./api.js";
import { fill, html, note, pill, refill, watchTips } from "./dom.js";
import { exact } from "./format.js";
import { jobsPage } from "./jobs.js";
import { nodesPage } from "./nodes.js";
import { sqlPage } from "./sql.js";
import { streamsPage } from "./streams.js";
import { timelinePage } from "./timeline.js";

const STATUS_EVERY_MILLIS = 2000;
const PAGE_EVERY_MILLIS = 1000;
const NO_TABLE = { element: note("There are no tables yet. Create one with PUT /v1/tables/NAME."), refresh() {} };

const [main, tablePicker, login] = ["main", "#table", "#login"].map((name) => document.querySelector(name));
const cluster = { status: null, tables: null, table: null };
const failures = { status: null, page: null };
const pages = new Map([
  ["timeline", timelinePage(() => refreshPage())],
  ["sql", sqlPage()],
  ["streams", streamsPage()],
  ["jobs", jobsPage()],
  ["nodes", nodesPage()],
]);

/** Polls with one request in flight, and none while the tab is hidden. Returns a way to poll now. */
function poll(name, everyMillis, work) {
  let timer;
  let running = false;
  let again = false;
  async function run() {
    again = running;
    if (running) return;
    clearTimeout(timer);
    running = true;
    if (!document.hidden && !login.open) await attempt(name, work);
    running = false;
    timer = setTimeout(run, again ? 0 : everyMillis);
  }
  timer = setTimeout(run);
  return run;
}

async function attempt(name, work) {
  try {
    await work();
    failures[name] = null;
  } catch (error) {
    if (error.status === 401) askForToken(error);
    else if (error instanceof ApiError) failures[name] = error.message;
    else failures[name] = `No answer from this router, so what is shown may be old (${error.message}).`;
  }
  showHealth();
}

function askForToken(error) {
  fill(document.querySelector("#refusal"), hasToken() && error.message);
  if (!login.open) login.showModal();
}

function health(status) {
  if (failures.status) return pill("no answer", "bad");
  if (!status) return null;
  const dead = status.nodes.filter((node) => !node.alive).length;
  return [
    html("span", { class: "dim" }, `commit ${exact(status.commit)}`),
    dead > 0 && pill(`${dead} down`, "warn"),
    status.quorum && status.problem && pill("needs attention", "bad"),
    status.quorum ? pill("quorum", status.problem ? "plain" : "good") : pill("no quorum", "bad"),
  ];
}

function showHealth() {
  const { status } = cluster;
  fill(document.querySelector("#health"), health(status));
  const stale = status?.quorum === false && "Writes are refused, and this is the last known timeline.";
  const alerts = [...new Set([failures.status, failures.page, status?.problem, stale])].filter(Boolean);
  refill(document.querySelector("#alerts"), alerts, () => alerts.map((text) => html("p", {}, text)));
}

/** The address is #PAGE/TABLE, so that a view can be linked to. */
function route() {
  const [asked, table] = location.hash.slice(1).split("/");
  const name = pages.has(asked) ? asked : "timeline";
  const tables = cluster.tables ?? [];
  cluster.table = [table, cluster.table, tables[0]].find((each) => tables.includes(each)) ?? null;
  refill(tablePicker, tables, () => tables.map((each) => html("option", {}, each)));
  if (tablePicker.value !== cluster.table) tablePicker.value = cluster.table;
  for (const link of document.querySelectorAll("nav a")) {
    link.ariaCurrent = link.hash === `#${name}` ? "page" : null;
  }
  return name;
}

const refreshStatus = poll("status", STATUS_EVERY_MILLIS, async () => {
  const first = cluster.tables === null;
  cluster.status = await get("/v1/status");
  cluster.tables = (await get("/v1/tables")).tables;
  if (first) refreshPage();
});

const refreshPage = poll("page", PAGE_EVERY_MILLIS, async () => {
  if (!cluster.status) return;
  const asked = pages.get(route());
  const page = asked.needsTable && cluster.table === null ? NO_TABLE : asked;
  if (page === NO_TABLE && cluster.tables === null) return;
  if (main.firstChild !== page.element) fill(main, page.element);
  await page.refresh({ ...cluster });
});

addEventListener("hashchange", refreshPage);
tablePicker.addEventListener("change", () => {
  const table = tablePicker.value;
  location.hash = `${route()}/${table}`;
});
login.querySelector("form").addEventListener("submit", (event) => {
  event.preventDefault();
  setToken(login.querySelector("input").value.trim());
  event.target.reset();
  login.close();
  refreshStatus();
});
watchTips(document.querySelector("#tip"));
