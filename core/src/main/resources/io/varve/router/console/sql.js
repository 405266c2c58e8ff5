// The SQL editor, and its result as a chart and a table.

import { get, query } from "./api.js";
import { drawChart, isNumeric } from "./chart.js";
import { card, fill, grid, html, note, nullable, pill } from "./dom.js";
import { count, exact } from "./format.js";

const MAX_SHOWN_ROWS = 1000;
const DRAFT = "varve-sql";
const CHANGE = /^(?:\s|--.*\n|\/\*[\s\S]*?\*\/)*(?:CREATE|ALTER|DROP|INSERT)\b/i;
const LIVE = "varve-live";

const byHour = (table) => `SELECT TIME_FLOOR(__time, 'PT1H') AS "hour", COUNT(*) AS "rows"
FROM "${table}"
GROUP BY 1
ORDER BY 1 DESC
LIMIT 168`;

const example = (table, keyed) => (keyed ? `SELECT *\nFROM "${table}"\nLIMIT 100` : byHour(table));

/** So that the editor shows the example for a new table. */
export const forgetDraft = () => sessionStorage.removeItem(DRAFT);

function marks(result, millis) {
  const missing = Number.isNaN(result.age)
    ? "events of any age"
    : `events of the last ${Math.ceil(result.age / 1000)} s`;
  return [
    result.stale && pill("stale: the router could not confirm that this commit is the latest", "bad"),
    result.partial && pill("partial: some unacknowledged rows may be missing", "warn"),
    result.lagging && pill(`lagging: ${missing} may be missing`, "warn"),
    result.rejects && pill("lacks rejected records", "warn"),
    html("span", { class: "dim" }, `${count(result.rows.length, "row")} · ${millis} ms · commit ${result.commit}`),
  ];
}

function resultGrid({ columns, rows }) {
  const described = columns.map((column) => [
    column.name,
    (row) => nullable(row[column.index]),
    isNumeric(column) && "number",
  ]);
  return [
    grid(described, rows.slice(0, MAX_SHOWN_ROWS)),
    rows.length > MAX_SHOWN_ROWS && note(`The first ${exact(MAX_SHOWN_ROWS)} of ${exact(rows.length)} rows.`),
  ];
}

function showResult(output, result, millis) {
  const measures = result.columns.filter(isNumeric);
  const chart = html("div", { id: "chart" });
  const plot = () => fill(chart, drawChart(result, measures[picker.selectedIndex], chart.clientWidth));
  const options = measures.map((column) => html("option", {}, column.name));
  const picker = html(
    "select",
    { "aria-label": "Column to chart", change: plot, hidden: measures.length < 2 },
    options,
  );
  picker.selectedIndex = measures.indexOf(measures.findLast((column) => !column.isKey) ?? measures.at(-1));
  const aside = html("div", { class: "controls" }, marks(result, millis), picker);
  fill(output, card("Result", aside, chart, resultGrid(result)));
  // The chart has no width while another page shows.
  let width = 0;
  new ResizeObserver(() => {
    if (chart.clientWidth === width) return;
    width = chart.clientWidth;
    requestAnimationFrame(plot);
  }).observe(chart);
}

export function sqlPage() {
  const editor = html("textarea", { rows: 7, spellcheck: "false", "aria-label": "SQL", keydown, input: keepDraft });
  const live = html("input", {
    type: "checkbox",
    id: "live",
    checked: sessionStorage.getItem(LIVE) !== "false",
    change: () => sessionStorage.setItem(LIVE, live.checked),
  });
  const button = html("button", { type: "button", id: "run", class: "primary", click: runOrCancel }, "Run");
  const output = html("div", { id: "result" });
  const hint = html("span", { class: "dim" }, "Ctrl+Enter");
  const controls = html(
    "div",
    { class: "controls" },
    html("label", {}, live, "Count unacknowledged rows"),
    hint,
    button,
  );
  const columns = html("p", { id: "columns", class: "dim" });
  let described = null;
  let keyed = false;
  let running = null;

  function keepDraft() {
    sessionStorage.setItem(DRAFT, editor.value);
  }

  function keydown(event) {
    if (event.key === "Enter" && (event.ctrlKey || event.metaKey) && !running) runOrCancel();
  }

  async function runOrCancel(click) {
    if (click?.detail > 1) return;
    if (running) return running.abort();
    running = new AbortController();
    fill(button, "Cancel");
    fill(output);
    const began = performance.now();
    const text = editor.value;
    try {
      const result = await query(text, { live: live.checked }, running.signal);
      if (CHANGE.test(text)) described = null;
      showResult(output, result, Math.round(performance.now() - began));
    } catch (error) {
      const stopped = CHANGE.test(text) ? "Stopped waiting. The statement may still take effect." : "Cancelled.";
      fill(output, running.signal.aborted ? note(stopped) : html("pre", { class: "card error" }, error.message));
    } finally {
      running = null;
      fill(button, "Run");
    }
  }

  async function refresh({ table }) {
    const text = sessionStorage.getItem(DRAFT) ?? (table ? example(table, keyed) : "SELECT * FROM sys.servers");
    if (editor.value !== text) {
      editor.value = text;
      fill(output);
    }
    if (table === described) return;
    fill(columns);
    if (table) {
      const definition = await get(`/v1/tables/${encodeURIComponent(table)}`);
      const stored = definition.columns.filter((column) => column.stored !== false);
      keyed = Boolean(definition.key);
      const listed = [...(keyed ? [] : ["__time"]), ...stored.map(({ name, type }) => `${name} ${type}`)];
      fill(columns, `${table}: ${listed.join(", ")}`);
    }
    described = table;
  }

  return { element: html("div", {}, card("SQL", controls, editor, columns), output), refresh };
}
