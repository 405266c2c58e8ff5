// Charts a result: lines over its time column, or else bars for its rows.

import { html, label, note, svg } from "./dom.js";
import { iso, PALETTE, short, sum } from "./format.js";
import { grainOf } from "./grain.js";
import { timeAxis } from "./overview.js";

const [LEFT, TOP, BASE, BELOW] = [56, 12, 230, 22];
const MAX_POINTS = 20_000;
const MAX_DOTS = 600;
const MAX_BARS = 40;
const MAX_LABEL = 24;
const LETTER = 7.5;
const SCIENTIFIC = new Intl.NumberFormat("en", { notation: "scientific", maximumSignificantDigits: 2 });
const NUMERIC = ["BIGINT", "DOUBLE", "DECIMAL"];

export const isNumeric = (column) => NUMERIC.includes(column.type);

const isPlottable = (value) => value !== null && Number.isFinite(Number(value));

/** Quotes tell the text "null" from no value, and a comma in a value from one between values. */
const spell = (value) =>
  typeof value === "string" && /^(null|)$|^"|, /.test(value) ? JSON.stringify(value) : String(value);

/** The stretches of a series that lie between its gaps, which are nulls and buckets without a row. */
function stretches(points, grain) {
  const all = [[]];
  for (const point of points) {
    if (point.at - all.at(-1).at(-1)?.at > 1.5 * grain) all.push([]);
    if (isPlottable(point.value)) all.at(-1).push(point);
    else all.push([]);
  }
  return all.filter((stretch) => stretch.length > 0);
}

/** It fits left of the chart, whatever the size. */
const tickText = (tick) =>
  tick === 0 || (Math.abs(tick) >= 1e-3 && Math.abs(tick) < 1e15) ? short(tick) : SCIENTIFIC.format(tick);

function valueAxis(all, width) {
  const values = all.filter(isPlottable).map(Number);
  const low = values.reduce((a, b) => Math.min(a, b), 0);
  const high = values.reduce((a, b) => Math.max(a, b), 0);
  const range = high - low || 1;
  const y = (value) => BASE - ((value - low) / range) * (BASE - TOP);
  const unit = 10 ** Math.floor(Math.log10(range / 5));
  const gap = unit * [1, 2, 5, 10].find((factor) => range / (unit * factor) <= 6);
  const ticks = Array.from({ length: 7 }, (_, n) => (Math.ceil(low / gap) + n) * gap).filter((tick) => tick <= high);
  const marks = ticks.map((tick) => [
    svg("line", { x1: LEFT, x2: width, y1: y(tick), y2: y(tick), class: "rule" }),
    label(LEFT - 8, y(tick) + 4, tickText(tick), "end"),
  ]);
  return { y, marks };
}

function lines(rows, time, names, measure, width) {
  const points = rows
    .map((row) => ({ at: Date.parse(row[time.index]), name: names(row), value: row[measure.index] }))
    .filter(({ at }) => !Number.isNaN(at))
    .sort((a, b) => a.at - b.at);
  if (points.length === 0) return {};
  const [start, end] = [points[0].at, points.at(-1).at];
  const grain = grainOf(points.map(({ at }) => at));
  const x = (at) => LEFT + 6 + ((at - start) / (end - start || 1)) * (width - LEFT - 14);
  const { y, marks } = valueAxis(
    points.map(({ value }) => value),
    width,
  );
  const series = [...Map.groupBy(points, ({ name }) => name)]
    .map(([name, own]) => [name, own, sum(stretches(own, grain).flat(), ({ value }) => Math.abs(Number(value)))])
    .sort((a, b) => b[2] - a[2]);
  const shown = series.slice(0, PALETTE.length);
  const drawn = shown.map(([name, own], index) => {
    const path = (stretch) => stretch.map(({ at, value }) => `${x(at)},${y(Number(value))}`).join(" ");
    const dot = ({ at, value }, _, stretch) =>
      svg("circle", {
        cx: x(at),
        cy: y(Number(value)),
        r: 3,
        "fill-opacity": points.length <= MAX_DOTS || stretch.length === 1 ? "1" : "0",
        "data-tip": `${iso(at)}\n${name}: ${value}`,
      });
    return svg(
      "g",
      { fill: PALETTE[index] },
      stretches(own, grain).map((stretch) => [
        svg("polyline", { points: path(stretch), stroke: PALETTE[index], class: "line" }),
        stretch.map(dot),
      ]),
    );
  });
  return {
    shapes: [marks, end > start && timeAxis(start, end, x, BASE + 2), drawn],
    keys: shown.map(([name]) => name),
    omitted: [
      series.length > shown.length && `the largest ${shown.length} of ${series.length} series`,
      points.length < rows.length && "the rows that have a time",
    ]
      .filter(Boolean)
      .join(" and "),
  };
}

/** A label that is cut shows it, and any whole number fits. */
function shortened(text) {
  const letters = [...text];
  return letters.length > MAX_LABEL ? `${letters.slice(0, MAX_LABEL - 1).join("")}…` : text;
}

function bars(rows, names, measure, width) {
  const shown = rows.slice(0, MAX_BARS);
  const { y, marks } = valueAxis(
    shown.map((row) => row[measure.index]),
    width,
  );
  const slot = Math.min(120, (width - LEFT) / shown.length);
  const labels = shown.map((row) => shortened(names(row)));
  const longest = LETTER * Math.max(...labels.map((text) => text.length));
  const upright = longest > slot;
  const under = (x, text) =>
    upright
      ? svg("text", { transform: `translate(${x + 4} ${BASE + 6}) rotate(-90)`, class: "end" }, text)
      : label(x, BASE + 16, text, "middle");
  const drawn = shown.map((row, index) => {
    const value = row[measure.index];
    const middle = LEFT + (index + 0.5) * slot;
    const top = y(Number(value));
    const box = {
      x: LEFT + (index + 0.12) * slot,
      y: Math.min(top, y(0)),
      width: slot * 0.76,
      height: Math.abs(top - y(0)),
    };
    return svg(
      "g",
      { class: "bar", "data-tip": `${names(row)}\n${measure.name}: ${value}` },
      isPlottable(value)
        ? svg("rect", { ...box, rx: 2, fill: PALETTE[0] })
        : label(middle, y(0) - 4, String(value), "middle"),
      under(middle, labels[index]),
    );
  });
  return {
    shapes: [marks, drawn],
    below: upright ? longest + 12 : BELOW,
    omitted: rows.length > shown.length && `the first ${MAX_BARS} rows`,
  };
}

function key(name, index) {
  const swatch = html("i");
  swatch.style.background = PALETTE[index];
  return html("span", {}, swatch, name);
}

/** Null if the result has nothing to plot. */
export function drawChart({ columns, rows }, measure, width) {
  if (!measure || !rows.some((row) => isPlottable(row[measure.index]))) return null;
  if (width === 0 || rows.length < 2 || rows.length > MAX_POINTS) return null;
  const others = columns.filter((column) => column !== measure);
  const grouped = columns.some((column) => column.isKey);
  const keyColumns = others.filter((column) => (grouped ? column.isKey : !isNumeric(column)));
  const time = keyColumns.find((column) => column.type === "TIMESTAMP");
  const naming = keyColumns.length > 0 ? keyColumns.filter((column) => column !== time) : others.slice(0, 1);
  const names = (row) =>
    naming.map((column) => (isNumeric(column) ? String(row[column.index]) : spell(row[column.index]))).join(", ") ||
    (time ? measure.name : "");
  if (time && new Set(rows.map((row) => `${row[time.index]} ${names(row)}`)).size < rows.length)
    return note("Several rows have the same time and series, so no line is drawn. Group by the time and the series.");
  const {
    shapes,
    keys = [],
    below = BELOW,
    omitted,
  } = time ? lines(rows, time, names, measure, width) : bars(rows, names, measure, width);
  return [
    svg("svg", { width, height: BASE + below, role: "img", "aria-label": `A chart of ${measure.name}` }, shapes),
    html("div", { class: "legend" }, keys.map(key), omitted && `Only ${omitted} are drawn.`),
  ];
}
