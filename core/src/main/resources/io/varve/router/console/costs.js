// What the last minutes' queries cost, by tenant, table and shape, and where their time went.

import { ask } from "./api.js";
import { card, grid, html, note, refill } from "./dom.js";
import { short } from "./format.js";

/** The counters are kept by periods of 10 s. */
const EVERY_MILLIS = 5000;
const ROWS_SHOWN = 20;
const MINUTES = [1, 5, 15];
const GROUPS = [
  { id: "tenants", title: "By tenant", column: "tenant", heading: "Tenant", none: "no tenant" },
  { id: "tables", title: "By table", column: "datasource", heading: "Table", none: "no table" },
  { id: "shapes", title: "By query shape", column: "shape", heading: "Shape", none: "other shapes" },
];

/** The page's own queries are left out. */
const recent = (minutes) => `FROM sys.query_costs
WHERE period_start >= CURRENT_TIMESTAMP - INTERVAL '${minutes}' MINUTE
  AND (datasource IS NOT NULL OR shape IS NULL OR shape NOT LIKE '%sys.query_costs%')`;

const totalsBy = (column, minutes) => `SELECT ${column} AS name, SUM(queries) AS queries, SUM(failed) AS failed,
  SUM(refused) AS refused, SUM(duration_ms) AS total, SUM(planning_ms) AS planning, SUM(stores_ms) AS stores,
  SUM(rows_read) AS rows_read, SUM(files_fetched) AS fetched, SUM(duration_ms) / SUM(SUM(duration_ms)) OVER () AS share
${recent(minutes)}
GROUP BY 1 ORDER BY total DESC LIMIT ${ROWS_SHOWN}`;

const slowestOf = (minutes) => `SELECT shape AS name, tenant, max_duration_ms AS total,
  slowest_planning_ms AS planning, slowest_stores_ms AS stores
${recent(minutes)}
QUALIFY ROW_NUMBER() OVER (PARTITION BY shape, tenant ORDER BY max_duration_ms DESC) = 1
ORDER BY total DESC LIMIT ${ROWS_SHOWN}`;

const duration = (millis) =>
  millis < 1000 ? `${Number(Number(millis).toPrecision(2))} ms` : `${short(millis / 1000)} s`;

const known = (number) => (number === null ? "" : short(number));

function phases({ total, planning, stores }) {
  const parts = Object.entries({ planning, stores, router: Math.max(0, total - planning - stores) });
  const bar = parts.map(([name, millis]) => {
    const part = html("span", { class: name });
    part.style.flexGrow = millis / (total || 1);
    return part;
  });
  const words = parts.map(([name, millis]) => `${name} ${duration(millis)}`).join(", ");
  return [html("div", { class: "phases" }, bar), html("span", { class: "dim" }, words)];
}

const named = (name, group) =>
  name === null ? html("em", { class: "dim" }, group.none) : group.column === "shape" ? html("code", {}, name) : name;

const totalColumns = (group) => [
  [group.heading, (row) => named(row.name, group), "prose"],
  ["Time", (row) => `${duration(row.total)} (${Math.round(100 * row.share) || 0}%)`, "number"],
  ["Queries", (row) => short(row.queries), "number"],
  ["Mean", (row) => duration(row.total / row.queries), "number"],
  ["Failed", (row) => short(row.failed - row.refused), "number"],
  ["Refused", (row) => short(row.refused), "number"],
  ["Rows read", (row) => known(row.rows_read), "number"],
  ["Files fetched", (row) => known(row.fetched), "number"],
  ["Where the time went", phases, "prose"],
];

const SLOWEST_COLUMNS = [
  ["Shape", (row) => named(row.name, GROUPS[2]), "prose"],
  ["Tenant", (row) => row.tenant],
  ["Took", (row) => duration(row.total), "number"],
  ["Where the time went", phases, "prose"],
];

export function costsPage(lookAgain) {
  const options = MINUTES.map((each) => html("option", { value: each, selected: each === 5 }, `${each} min`));
  const minutes = html("select", { id: "minutes", change: lookAgain }, options);
  const parts = [
    ...GROUPS.map((group) => ({ ...group, sql: (span) => totalsBy(group.column, span), columns: totalColumns(group) })),
    { id: "slowest", title: "The slowest query of each shape", sql: slowestOf, columns: SLOWEST_COLUMNS },
  ].map((part) => ({ ...part, body: html("div", { id: part.id }) }));
  let shown = { span: null, at: 0 };

  async function refresh() {
    const span = minutes.value;
    if (span === shown.span && performance.now() - shown.at < EVERY_MILLIS) return;
    for (const { sql, columns, body } of parts) {
      const rows = await ask(sql(span));
      refill(body, rows, () =>
        rows.length > 0 ? grid(columns, rows, "stacked") : note("No query has ended in this time."),
      );
    }
    shown = { span, at: performance.now() };
  }

  const picker = html("label", {}, "The last", minutes);
  const cards = parts.map(({ title, body }, index) => card(title, index === 0 && picker, body));
  return { element: html("div", {}, cards), refresh };
}
