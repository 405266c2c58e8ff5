// The frame around the pages: which one shows, polling, the cluster's health and signing in.
// A page is {element, refresh(cluster)}, and is refreshed while it shows.
// If it has doubt(unsure), it also hears whether commits are known to go through.

import { ApiError, getForFrame, hasToken, leaveView, setToken } from "./api.js";
import { costsPage } from "./costs.js";
import { createPage } from "./create.js";
import { fill, html, note, pill, refill, watchTips } from "./dom.js";
import { address, exact } from "./format.js";
import { jobsPage } from "./jobs.js";
import { nodesPage } from "./nodes.js";
import { sqlPage } from "./sql.js";
import { streamsPage } from "./streams.js";
import { timelinePage } from "./timeline.js";

const STATUS_EVERY_MILLIS = 2000;
const PAGE_EVERY_MILLIS = 1000;
const FIRST_STEP = html("a", { href: "#new", id: "first-table" }, "Make one from a file or a Kafka topic.");
const NO_TABLE = { element: note(["There are no tables yet. ", FIRST_STEP]), refresh() {} };
const OF_TENANTS = ["sql", "costs"];

const UNKNOWN_TABLE = { element: note("The table in this address does not exist."), refresh() {} };

const [main, tablePicker, login] = ["main", "#table", "#login"].map((name) => document.querySelector(name));
const cluster = { status: null, tables: null, table: null, tenant: false };
const failures = { status: null, tables: null, page: null };
let pages = newPages();

function newPages() {
  return new Map([
    ["timeline", timelinePage(() => refreshPage())],
    ["sql", sqlPage()],
    ["streams", streamsPage()],
    ["jobs", jobsPage(() => lookAgain())],
    ["costs", costsPage(() => lookAgain())],
    ["nodes", nodesPage()],
    ["new", createPage(learnOfTable)],
  ]);
}

/** A list that was asked for earlier may still come, but the next one has it. */
function learnOfTable(table) {
  cluster.tables = [...new Set([...(cluster.tables ?? []), table])].sort();
}

/** What was read with one set of rights must not show under another. */
function forgetAll() {
  leaveView();
  pages = newPages();
  Object.assign(cluster, { status: null, tables: null, tenant: false });
  Object.assign(failures, { status: null, tables: null, page: null });
  fill(main);
  refill(tablePicker, [], () => []);
}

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
    if (error.name === "AbortError") return;
    if (error.status === 401) askForToken(error);
    else if (error instanceof ApiError) failures[name] = error.message;
    else failures[name] = `No answer from this router, so what is shown may be old (${error.message}).`;
  }
  showHealth();
}

function askForToken(error) {
  fill(document.querySelector("#refusal"), hasToken() && error.message);
  if (login.open) return;
  forgetAll();
  login.showModal();
}

function health(status) {
  if (failures.status) return pill("no answer", "bad");
  if (cluster.tenant) return pill("your rows only", "plain");
  if (!status) return null;
  const dead = status.nodes.filter((node) => !node.alive).length;
  return [
    html("span", { class: "dim" }, `commit ${exact(status.commit)}`),
    dead > 0 && pill(`${dead} down`, "warn"),
    status.stopped.length > 0 && pill(`${status.stopped.length} stopped`, "warn"),
    status.quorum && status.problem && pill("needs attention", "bad"),
    status.quorum ? pill("quorum", status.problem ? "plain" : "good") : pill("no quorum", "bad"),
  ];
}

/** A leader that can't reach its disk or object storage keeps its title for a while. */
const commits = (status) => status?.quorum && !status.nodes.some((node) => node.name === status.leader && node.problem);

function showHealth() {
  const { status } = cluster;
  for (const page of pages.values()) page.doubt?.(Boolean(failures.status) || !commits(status));
  fill(document.querySelector("#health"), health(status));
  const stale = status?.quorum === false && "Writes are refused, and this is the last known timeline.";
  const alerts = [...new Set([failures.status, failures.tables, failures.page, status?.problem, stale])].filter(
    Boolean,
  );
  refill(document.querySelector("#alerts"), alerts, () => alerts.map((text) => html("p", {}, text)));
}

/** The address is #PAGE/TABLE, so that a view can be linked to. */
function route() {
  const [asked, spelled] = location.hash.slice(1).split("/");
  const table = cluster.tables?.find((each) => encodeURIComponent(each) === spelled);
  const offered = cluster.tenant ? OF_TENANTS : [...pages.keys()];
  const name = offered.includes(asked) ? asked : offered[0];
  const tables = cluster.tables ?? [];
  // Another table must not stand in for the one that a link names.
  cluster.table = (spelled ? table : [cluster.table, tables[0]].find((each) => tables.includes(each))) ?? null;
  refill(tablePicker, tables, () => tables.map((each) => html("option", {}, each)));
  if (tablePicker.value !== cluster.table) tablePicker.value = cluster.table;
  for (const link of document.querySelectorAll("nav a")) {
    const [page] = link.hash.slice(1).split("/");
    link.hidden = !offered.includes(page);
    link.ariaCurrent = page === name ? "page" : null;
    link.hash = address(page, cluster.table);
  }
  if (!spelled && cluster.table) history.replaceState(null, "", address(name, cluster.table));
  return name;
}

/** A tenant's token gets none, and then has only the pages to which its row filters apply. */
async function getStatus() {
  try {
    return await getForFrame("/v1/status");
  } catch (error) {
    if (error.status !== 403) throw error;
    return null;
  }
}

const refreshStatus = poll("status", STATUS_EVERY_MILLIS, async () => {
  const status = cluster.tenant ? null : await getStatus();
  if (cluster.status && !status) forgetAll();
  const first = !cluster.status && !cluster.tenant;
  Object.assign(cluster, { status, tenant: status === null });
  if (first) refreshTables();
});

// Without quorum this one waits, and the health must not wait with it.
const refreshTables = poll("tables", STATUS_EVERY_MILLIS, async () => {
  if (!cluster.status && !cluster.tenant) return;
  const asked = pages;
  const { tables } = await getForFrame("/v1/tables");
  if (asked !== pages) return;
  const first = cluster.tables === null;
  cluster.tables = tables;
  if (first) refreshPage();
});

const refreshPage = poll("page", PAGE_EVERY_MILLIS, async () => {
  if (!cluster.status && !cluster.tenant) return;
  const asked = pages.get(route());
  const lacking = cluster.tables?.length > 0 ? UNKNOWN_TABLE : NO_TABLE;
  const page = asked.needsTable && cluster.table === null ? lacking : asked;
  if (page === lacking && cluster.tables === null) return;
  if (main.firstChild !== page.element) fill(main, page.element);
  await page.refresh({ ...cluster, silent: Boolean(failures.status) });
});

function lookAgain() {
  leaveView();
  refreshPage();
}

addEventListener("hashchange", lookAgain);
tablePicker.addEventListener("change", () => {
  const table = tablePicker.value;
  location.hash = address(route(), table);
});
login.querySelector("form").addEventListener("submit", (event) => {
  event.preventDefault();
  const taken = setToken(login.querySelector("input").value.trim());
  event.target.reset();
  if (!taken) {
    fill(document.querySelector("#refusal"), "A token has only plain characters. Leave out any curly quotes.");
    return;
  }
  login.close();
  forgetAll();
  refreshStatus();
});
watchTips(document.querySelector("#tip"));
