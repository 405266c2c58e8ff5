// A column for each bucket in focus. Its segments lie in the order of their commits, oldest lowest,
// and the pending ones float above them.

import { label, svg } from "./dom.js";
import { clock, colour, count, DAY_MILLIS, day, segmentId, short, stature, sum, version } from "./format.js";
import { describe } from "./overview.js";

const TOP = 34;
const BASE = 250;
const HEIGHT = BASE + 42;
const MARGIN = 7;
const CHIP = 11;
const MIN_LAYER = 2;
const SOURCES = { stream: "from a stream", push: "pushed", merge: "merged", replace: "written by a replace" };

export const hatch = () =>
  svg(
    "pattern",
    { id: "hatch", width: 7, height: 7, patternUnits: "userSpaceOnUse", patternTransform: "rotate(45)" },
    svg("rect", { width: 2.5, height: 7, class: "stripe" }),
  );

/** The layers to draw. Those too many to list become one at the bottom. */
function layersOf(bucket) {
  const more = bucket.segments - bucket.committed.length;
  const rows = bucket.rows - sum(bucket.committed, (layer) => layer.rows);
  const folded = { more, rows, born: bucket.version, commit: bucket.committed[0]?.commit };
  return more > 0 ? [folded, ...bucket.committed] : bucket.committed;
}

function tip(table, bucket, layer) {
  if (layer.more) return `${count(layer.more, "older segment")}\n${count(layer.rows, "row")}`;
  const id = (ofVersion) => segmentId(table, bucket.start, ofVersion, layer.partition);
  const state = layer.commit ? `${count(layer.rows, "row")}, ${SOURCES[layer.source]}` : `pending, task ${layer.task}`;
  const parent = layer.born === bucket.version ? "" : `\ncarried or upgraded from ${id(bucket.parentVersion)}`;
  return `${id(bucket.version)}\n${state}${parent}`;
}

function stack(table, bucket, lock, { x, width, height }) {
  const layers = layersOf(bucket);
  const weight = (layer) => Math.sqrt(layer.rows);
  const least = Math.min(3 * MIN_LAYER, (0.6 * height) / layers.length);
  const scale = (height - least * layers.length) / Math.max(1, sum(layers, weight));
  let y = BASE;
  return layers.map((layer, index) => {
    const thickness = least + scale * weight(layer);
    y -= thickness;
    const gap = Math.min(1.5, thickness / 3);
    const box = { x, y: y + gap, width, height: thickness - gap, rx: 2 };
    const upgraded = layer.born !== bucket.version;
    return svg(
      "g",
      { class: upgraded ? "layer upgraded" : "layer", "data-tip": tip(table, bucket, layer) },
      svg("rect", { ...box, fill: colour(bucket.version), opacity: index % 2 ? 0.78 : 1 }),
      upgraded && svg("rect", { ...box, width: width / 3, fill: colour(layer.born) }),
      lock && layer.commit <= lock.cut && svg("rect", { ...box, class: "frozen" }),
      layer.more && thickness > 16 && label(x + width / 2, y + thickness / 2 + 5, `+${layer.more}`, "middle ink"),
    );
  });
}

function chips(table, bucket, { x, width, height }) {
  const perRow = Math.max(1, Math.min(bucket.chips.length, Math.floor(width / CHIP)));
  const pitch = width / Math.max(perRow, 4);
  return bucket.chips.map((layer, index) => {
    const upgraded = layer.born !== bucket.version;
    return svg("rect", {
      x: x + (index % perRow) * pitch + 1,
      y: BASE - height - CHIP * (1 + Math.floor(index / perRow)),
      width: pitch - 3,
      height: CHIP - 3,
      rx: 2,
      fill: upgraded ? colour(layer.born) : "transparent",
      class: upgraded ? "pending upgraded" : "pending",
      "data-tip": tip(table, bucket, layer),
    });
  });
}

function caption(bucket, middle) {
  const time = bucket.start % DAY_MILLIS === 0 ? day(bucket.start) : clock(bucket.start);
  return svg(
    "g",
    { "data-tip": describe(bucket) },
    label(middle, BASE + 19, time, "middle strong"),
    label(middle, BASE + 36, `${version(bucket.version)} · ${short(bucket.rows)}`, "middle"),
  );
}

function bracket(lock, left, right) {
  return svg(
    "g",
    { class: "bracket" },
    svg("rect", { x: left + 1, y: 1, width: right - left - 2, height: BASE + 3, rx: 6, class: "lock" }),
    label(left + 9, 19, `lock ${version(lock.id)}`, "amber"),
  );
}

export function drawStrata({ table, focus, step, buckets, columns, locks }, width) {
  const x = (time) =>
    ((Math.min(focus.end, Math.max(focus.start, time)) - focus.start) / (focus.end - focus.start)) * width;
  const inner = x(focus.start + step) - 2 * MARGIN;
  const shown = columns.map(({ pending, ...column }) => ({
    ...buckets.find((bucket) => bucket.start === column.start),
    ...column,
    chips: pending,
  }));
  const most = Math.max(1, ...shown.map((bucket) => bucket.rows));
  const chipRows = Math.max(1, ...shown.map((bucket) => Math.ceil((bucket.chips.length * CHIP) / (inner - CHIP))));
  const room = Math.max(60, BASE - TOP - chipRows * CHIP);

  function column(bucket) {
    const least = Math.min(room, MIN_LAYER * 2 * bucket.committed.length);
    const height = Math.max(least, stature(bucket.rows, most) * room);
    const box = { x: x(bucket.start) + MARGIN, width: inner, height };
    const lock = locks.find((each) => each.start <= bucket.start && bucket.start < each.end);
    return [stack(table, bucket, lock, box), chips(table, bucket, box), caption(bucket, box.x + inner / 2)];
  }

  return svg(
    "svg",
    { width, height: HEIGHT, role: "img", "aria-label": "The segments of each bucket in focus" },
    hatch(),
    svg("line", { x1: 0, x2: width, y1: BASE + 1, y2: BASE + 1, class: "rule" }),
    locks.filter((lock) => x(lock.start) < x(lock.end)).map((lock) => bracket(lock, x(lock.start), x(lock.end))),
    shown.map(column),
    shown.length === 0 && label(width / 2, BASE / 2, "No segments in this interval", "middle"),
  );
}
