// Builds elements. A string only ever becomes a text node or an attribute's value, never markup.

const SVG = "http://www.w3.org/2000/svg";

const present = (value) => value !== null && value !== undefined && value !== false;

function build(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    if (typeof value === "function") element.addEventListener(name, value);
    else if (present(value)) element.setAttribute(name, value);
  }
  return fill(element, children);
}

export function fill(element, ...children) {
  element.replaceChildren(...children.flat(Infinity).filter(present));
  return element;
}

export const html = (tag, attributes = {}, ...children) => build(document.createElement(tag), attributes, children);

export const svg = (tag, attributes = {}, ...children) =>
  build(document.createElementNS(SVG, tag), attributes, children);

export const label = (x, y, text, style = "") => svg("text", { x, y, class: style }, text);

const drawnFrom = new WeakMap();

/** Redraws only if the data has changed, so that a poll disturbs no selection, click or scroll. */
export function refill(element, data, draw) {
  const key = JSON.stringify(data);
  if (drawnFrom.get(element) !== key) {
    drawnFrom.set(element, key);
    const tables = () => [...element.querySelectorAll(".scroll")];
    const scrolled = tables().map((each) => each.scrollLeft);
    fill(element, draw());
    for (const [index, each] of tables().entries()) each.scrollLeft = scrolled[index] ?? 0;
  }
}

export const pill = (text, tone) => html("span", { class: `pill ${tone}` }, text);

export const note = (text) => html("p", { class: "note" }, text);

export const card = (title, aside, ...body) =>
  html("section", { class: "card" }, html("div", { class: "head" }, html("h2", {}, title), aside), body);

export const figure = (value, name) => html("div", { class: "figure" }, html("b", {}, value), name);

export const nullable = (value) => (value === null ? html("em", { class: "dim" }, "null") : String(value));

/** Each column is [heading, the cell for a row, an optional class]. A "stacked" one wraps where it would not fit. */
export function grid(columns, rows, kind) {
  const headings = columns.map(([heading, , style]) => html("th", { class: style }, heading));
  const cells = (row) =>
    columns.map(([heading, cell, style]) => html("td", { class: style, "data-heading": heading }, cell(row)));
  const body = rows.map((row) => html("tr", {}, cells(row)));
  const table = html("table", { class: kind }, html("thead", {}, html("tr", {}, headings)), html("tbody", {}, body));
  return html("div", { class: "scroll" }, table);
}

/** Shows the nearest data-tip beside the pointer, and follows it through redraws. */
export function watchTips(tip) {
  let pointer = null;
  const show = () => {
    const under = pointer && document.elementFromPoint(pointer.x, pointer.y);
    const text = under?.closest("[data-tip]")?.dataset.tip;
    tip.hidden = !text;
    if (!text) return;
    tip.textContent = text;
    tip.style.left = `${Math.min(pointer.x + 14, innerWidth - tip.offsetWidth - 8)}px`;
    tip.style.top = `${Math.min(pointer.y + 14, innerHeight - tip.offsetHeight - 8)}px`;
  };
  // A finger that taps does not move.
  for (const kind of ["pointermove", "pointerdown"]) {
    document.addEventListener(kind, (event) => {
      pointer = { x: event.clientX, y: event.clientY };
      show();
    });
  }
  new MutationObserver(show).observe(document.querySelector("main"), { childList: true, subtree: true });
}
