// Edits a new table's definition, starting from the fields of a sample.

import { grid, html } from "./dom.js";

const TYPES = ["string", "long", "decimal(18,6)", "decimal(18,2)", "double", "boolean", "timestamp", "json"];
const FORMATS = ["iso", "seconds", "millis", "micros", "nanos"];
const LEFT_OUT = "leave out";
const NAMED_LIKE_A_TIME = /time|date|^ts$|_ts$|_at$/i;

function choice(attributes, options, chosen) {
  const all = options.map((text) => html("option", {}, text));
  const select = html("select", attributes, all);
  select.selectedIndex = Math.max(0, options.indexOf(chosen));
  return select;
}

/** The first option stands for no field. */
function fieldChoice(attributes, none, fields, chosen) {
  const select = choice(attributes, [none, ...fields.map((each) => each.name)]);
  select.selectedIndex = fields.indexOf(chosen) + 1;
  return { select, field: () => fields[select.selectedIndex - 1] };
}

/** A number that could be a time is suggested only by its name, since an id looks the same. */
function likeliestTime(fields) {
  const times = fields.filter((each) => each.timeFormat);
  return times.find((each) => NAMED_LIKE_A_TIME.test(each.name)) ?? times.find((each) => each.type === "timestamp");
}

export function columnEditor(fields, changed) {
  const guess = likeliestTime(fields);
  const format = choice({ id: "time-format", change }, FORMATS, guess?.timeFormat);
  const time = fieldChoice({ id: "time-field", change: timeChosen }, "none: a dimension table", fields, guess);
  const key = fieldChoice({ id: "key-field", change }, "none", fields);
  const keyLabel = html("span");
  const types = new Map(
    fields.map((each) => [
      each,
      choice({ "aria-label": `Type of ${each.name}`, change }, [...TYPES, LEFT_OUT], each.type),
    ]),
  );

  function arrange() {
    for (const [each, select] of types) select.hidden = each === time.field();
    keyLabel.textContent = time.field() ? "Queries mostly filter by" : "Key";
  }

  function change() {
    arrange();
    changed();
  }

  function timeChosen() {
    format.value = time.field()?.timeFormat ?? "iso";
    change();
  }

  function read() {
    const columns = fields
      .filter((each) => each !== time.field() && types.get(each).value !== LEFT_OUT)
      .map((each) => ({ name: each.name, type: types.get(each).value }));
    const keys = key.field() ? [key.field().name] : [];
    if (time.field()) return { time: { field: time.field().name, format: format.value }, columns, clusterBy: keys };
    if (keys.length === 0) throw new Error("Choose the field that has each row's time, or else a key.");
    return { time: { format: format.value }, key: keys, columns };
  }

  arrange();
  const choices = html(
    "div",
    { class: "controls" },
    html("label", {}, "Time", time.select),
    html("label", {}, "Written in", format),
    html("label", {}, keyLabel, key.select),
  );
  const list = grid(
    [
      ["Field", (each) => each.name],
      ["Type", (each) => types.get(each)],
    ],
    fields,
  );
  return { element: html("div", {}, choices, list), read };
}
