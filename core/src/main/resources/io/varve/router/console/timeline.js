// The timeline page: an overview, the segments of a few buckets, and the lineage of replaces.

import { get } from "./api.js";
import { card, figure, fill, html, refill } from "./dom.js";
import { bytes, colour, exact, short, span, sum } from "./format.js";
import { historyPanel } from "./history.js";
import { lineagePanel } from "./lineage.js";
import { drawOverview } from "./overview.js";
import { drawStrata } from "./strata.js";

const MAX_BUCKETS = 744;
/** Twelve captions fit side by side. A narrower screen scrolls. */
const MIN_STRATA_WIDTH = 1150;
const LEGEND = [
  ["version", "segment, in the colour of its version"],
  ["upgraded", "carried or upgraded from an older version"],
  ["pending", "pending"],
  ["frozen", "input of a replace"],
];

function unpack(picture, table) {
  const buckets = picture.buckets.map(([start, version, segments, rows, size, pending]) => {
    return { start, version, segments, rows, size, pending };
  });
  return { ...picture, table, buckets };
}

/** A new version must not look like the ones that it replaces. */
function chooseColours({ replaces }) {
  for (const { id, steps } of replaces.toReversed()) {
    const replaced = steps.map((step) => colour(step.from));
    colour(id, replaced);
  }
}

function figures({ buckets, locks, earlier, later }) {
  const total = (field) => sum(buckets, (bucket) => bucket[field]);
  return [
    figure(short(total("rows")), earlier === null && later === null ? "rows" : "rows in this window"),
    figure(bytes(total("size")), "stored"),
    figure(exact(total("segments")), total("segments") === 1 ? "segment" : "segments"),
    figure(exact(total("pending")), "pending"),
    figure(exact(locks.length), locks.length === 1 ? "lock" : "locks"),
  ];
}

export function timelinePage(refreshNow) {
  const [totals, controls, overview, strata, focusTitle] = [
    html("div", { class: "figures" }),
    html("div", { class: "controls" }),
    html("div", { id: "overview" }),
    html("div", { id: "strata", class: "scroll" }),
    html("span"),
  ];
  const title = html("span");
  const lineage = lineagePanel();
  const history = historyPanel();
  const keys = LEGEND.map(([style, text]) => html("span", {}, html("i", { class: style }), text));
  const element = html(
    "div",
    {},
    card(title, [totals, controls], overview),
    card(focusTitle, html("div", { class: "legend" }, keys), strata),
    lineage.element,
    history.element,
  );
  let view = {};
  let paused = false;
  let shown = null;

  function look(next) {
    view = next;
    paused = false;
    refreshNow();
  }

  function togglePause() {
    paused = !paused;
    draw();
  }

  function buttons() {
    const button = (text, click, enabled) => html("button", { type: "button", click, disabled: !enabled }, text);
    const later = () => look({ until: shown.later + (MAX_BUCKETS - 1) * shown.step, focus: shown.later });
    return [
      button("‹ Earlier", () => look({ until: shown.earlier }), shown.earlier !== null),
      button("Later ›", later, shown.later !== null),
      button("Latest", () => look({}), Object.keys(view).length > 0),
      button(paused ? "Resume" : "Pause", togglePause, true),
    ];
  }

  function draw() {
    if (!shown || !element.isConnected) return;
    fill(title, shown.table, html("small", {}, `${span(shown.window.start, shown.window.end)} UTC`));
    fill(focusTitle, "Segments", html("small", {}, span(shown.focus.start, shown.focus.end)));
    fill(totals, figures(shown));
    refill(controls, [shown.earlier, shown.later, view, paused], buttons);
    fill(overview, drawOverview(shown, history.marks(), overview.clientWidth));
    const atLatest = strata.scrollLeft + strata.clientWidth >= strata.scrollWidth - 1;
    fill(strata, drawStrata(shown, Math.max(MIN_STRATA_WIDTH, strata.clientWidth)));
    if (atLatest) strata.scrollLeft = strata.scrollWidth;
    lineage.show(shown);
  }

  function point(event) {
    if (!shown || event.buttons !== 1) return;
    const { left, width } = overview.getBoundingClientRect();
    const time = shown.window.start + ((event.clientX - left) / width) * (shown.window.end - shown.window.start);
    look({ ...view, focus: Math.round(time + (shown.focus.end - shown.focus.start) / 2) });
  }

  overview.addEventListener("pointerdown", point);
  overview.addEventListener("pointermove", point);
  addEventListener("resize", draw);

  async function refresh({ table }) {
    if (shown?.table !== table) [view, paused] = [{}, false];
    if (paused) return;
    const picture = await get(`/console/timeline/${table}?${new URLSearchParams(view)}`);
    if (paused) return;
    history.follow(table, picture.created);
    chooseColours(picture);
    shown = unpack(picture, table);
    draw();
  }

  return { element, refresh, needsTable: true };
}
