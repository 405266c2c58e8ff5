// What a replace does to one bucket: the old version on the left, the new one on the right.

import { card, fill, html, label, note, pill, refill, svg } from "./dom.js";
import { colour, count, moment, segmentId, span, version } from "./format.js";

const MIN_WIDTH = 800;
const TOP = 24;
const INPUT_HEIGHT = 44;
const ROW = 22;
const GAP = 4;
const MAX_ROWS_OF_A_KIND = 4;

const upgrades = (replace) => replace.upgraded + replace.carried;
const sized = (tally) => `${count(tally.segments, "segment")} · ${count(tally.rows, "row")}`;

/** A row for each upgraded segment of one kind, and one for those that don't fit. */
function upgradeRows(table, replace, step, layers, total, kind) {
  const listed = layers.slice(total > MAX_ROWS_OF_A_KIND ? 1 - MAX_ROWS_OF_A_KIND : 0);
  const verb = kind === "pending" ? "upgraded in flight" : "carried";
  const rows = listed.map((layer) => {
    const what = kind === "pending" ? `pending, task ${layer.task}` : count(layer.rows, "row");
    const name = (ofVersion) => `${version(ofVersion)}_${layer.partition} · ${what}`;
    const id = (ofVersion) => segmentId(table, step.start, ofVersion, layer.partition);
    return { left: name(step.from), right: name(replace.id), tip: `${id(replace.id)}\nparent ${id(step.from)}` };
  });
  const more = `and ${total - listed.length} more`;
  if (total > listed.length) rows.push({ left: more, right: more });
  return rows.map((row) => ({ ...row, kind, height: ROW, verb: replace.running ? `to be ${verb}` : verb }));
}

function rowsOf(table, replace, step) {
  const rewrite = {
    kind: "rewrite",
    height: INPUT_HEIGHT,
    left: sized(step.input),
    right: `${sized(step.output)}${replace.running ? " staged" : ""}`,
    verb: `${replace.running ? "locked" : "rewritten"}, through commit ${replace.cut}`,
  };
  return [
    ...upgradeRows(table, replace, step, step.pending, step.pendingCount, "pending"),
    ...upgradeRows(table, replace, step, step.carried, step.carriedCount, "carried"),
    rewrite,
  ];
}

/** What became of the old version, and of the new. */
function fates({ running, undone }) {
  if (running) return ["visible", "not visible yet"];
  return undone ? ["its rows are back", "undone"] : ["hidden", "committed"];
}

function drawStep(table, replace, step, width) {
  const side = Math.min(290, width * 0.33);
  const [from, to] = [colour(step.from), colour(replace.id)];
  let bottom = TOP;

  function draw({ kind, height, left, right, verb, tip }) {
    const y = bottom;
    bottom += height + GAP;
    const baseline = y + height / 2 + 4;
    const box = (x, tint, text, solid) => [
      svg("rect", { x, y, width: side, height, rx: 4, fill: tint, stroke: tint, class: solid ? "solid" : "hollow" }),
      label(x + 10, baseline, text, solid ? "ink" : "strong"),
    ];
    const [start, end] = [side + 5, width - side - 5];
    const arrow = `M${start} ${y}H${end - 9}L${end} ${y + height / 2}L${end - 9} ${y + height}H${start}Z`;
    return svg(
      "g",
      { class: `flow ${kind}`, "data-tip": tip },
      svg("path", { d: arrow, fill: "url(#passage)", opacity: replace.running ? 0.12 : 0.25 }),
      box(1, from, left, kind !== "pending"),
      box(width - side - 1, to, right, kind !== "pending" && !replace.running),
      label(width / 2, baseline, verb, "middle strong"),
    );
  }

  const flows = rowsOf(table, replace, step).map(draw);
  const [oldFate, newFate] = fates(replace);
  const stops = [from, to].map((tint, offset) => svg("stop", { offset, "stop-color": tint }));
  return svg(
    "svg",
    { width, height: bottom, role: "img", "aria-label": "Segments before and after the replace" },
    svg("linearGradient", { id: "passage" }, stops),
    label(1, 14, `${version(step.from)} · ${oldFate}`),
    label(width - side, 14, `${version(replace.id)} · ${newFate}`),
    flows,
  );
}

function entry(replace, chosen, click) {
  const swatch = html("i");
  swatch.style.background = colour(replace.id);
  return html(
    "button",
    { type: "button", "aria-pressed": String(chosen), click },
    swatch,
    html("b", {}, version(replace.id)),
    html("span", { class: "dim" }, span(replace.start, replace.end)),
    replace.running
      ? pill("running", "warn")
      : html(
          "span",
          { class: "dim" },
          replace.undone ? "undone" : `${replace.upgraded} upgraded · ${replace.carried} carried`,
        ),
  );
}

export function lineagePanel() {
  const list = html("div", { class: "replaces" });
  const hours = html("div", { class: "controls" });
  const drawing = html("div", { id: "lineage", class: "scroll" });
  const title = html("span");
  const element = card(title, hours, html("div", { class: "split" }, list, drawing));
  let picture;
  let held = null;

  function hold(replace, step) {
    held = replace && { replace, step };
    show(picture);
  }

  /** What is held stays as it was last seen, once the router no longer sends it. */
  function withHeld(replaces) {
    if (!held) return replaces;
    const latest = replaces.find(({ id }) => id === held.replace.id) ?? held.replace;
    const step = latest.steps.find(({ start }) => start === held.step?.start) ?? held.step ?? latest.steps[0];
    const steps = !step || latest.steps.includes(step) ? latest.steps : [...latest.steps, step];
    held = { replace: { ...latest, steps }, step };
    return [...replaces.filter(({ id }) => id !== latest.id), held.replace].sort((a, b) => b.id - a.id);
  }

  /** Until one is held, it follows the latest replace that has met appends. */
  function show(next) {
    if (picture?.table !== next.table) held = null;
    picture = next;
    const { table } = picture;
    const replaces = withHeld(picture.replaces);
    const replace = held?.replace ?? replaces.find(upgrades) ?? replaces[0];
    const steps = replace?.steps ?? [];
    const step = held?.step ?? steps[0];
    const maker = replace && (replace.job ? `job ${replace.job}` : "a replace from outside");
    fill(
      title,
      "Lineage",
      replace && html("small", {}, `${version(replace.id)}, made by ${maker}`),
      replace?.buckets > steps.length && html("small", {}, `${steps.length} of its ${replace.buckets} buckets`),
      held && pill("held", "plain"),
    );
    const listed = replaces.map((each) => [each.id, each.running, each.undone, !each.running && upgrades(each)]);
    refill(list, [listed, replace?.id], () =>
      replaces.map((each) =>
        entry(each, each === replace, () => hold(each.id === held?.replace.id ? null : each, each.steps[0])),
      ),
    );
    const starts = steps.map(({ start }) => start).sort((a, b) => a - b);
    refill(hours, [replace?.id, starts, step?.start], () =>
      starts.map((start) => {
        const click = () =>
          hold(
            replace,
            steps.find((each) => each.start === start),
          );
        return html("button", { type: "button", "aria-pressed": String(start === step.start), click }, moment(start));
      }),
    );
    const nothing = replace ? "It has changed no segments." : "This router remembers no replace of this table.";
    fill(drawing, step ? drawStep(table, replace, step, Math.max(MIN_WIDTH, drawing.clientWidth)) : note(nothing));
  }

  return { element, show };
}
