// Makes a table from a sample of a file or a topic, and then loads the file or starts the stream.

import { ApiError, post, put, upload } from "./api.js";
import { columnEditor } from "./columns.js";
import { card, fill, grid, html, note, nullable } from "./dom.js";
import { address, count } from "./format.js";
import { sampleFile, sampleTopic } from "./samples.js";
import { forgetDraft } from "./sql.js";

const STREAM_NAME = "events";

const field = (name, input) => html("label", { class: "field" }, name, input);

const problem = (error) =>
  html("p", { class: "error", role: "alert" }, error.status === 403 ? "This takes an admin's token." : error.message);

/** One setting on each line, as in Kafka's own files. */
function settingsOf(text) {
  const lines = text.split("\n").map((line) => line.trim());
  return Object.fromEntries(
    lines
      .filter((line) => line && !line.startsWith("#"))
      .map((line) => {
        const at = line.indexOf("=");
        if (at < 1) throw new Error("Give each setting as name=value, on a line of its own.");
        return [line.slice(0, at).trim(), line.slice(at + 1).trim()];
      }),
  );
}

function previewGrid({ columns, rows, count: all }) {
  const described = columns.map((name, index) => [name, (row) => nullable(row[index])]);
  return [grid(described, rows), note(`The sample gives ${count(all, "row")}.`)];
}

/** The step after a sample has been taken. */
function definitionCard(source, fields, created) {
  const name = html("input", { id: "new-name", value: source.name });
  const preview = html("div", { id: "preview" });
  const outcome = html("div", { id: "outcome" });
  const verb = source.file ? "load the file" : "start the stream";
  const button = html(
    "button",
    { type: "button", id: "create", class: "primary", click: create },
    `Create, and ${verb}`,
  );
  const editor = columnEditor(fields, showPreview);
  // A second try sends the same batch, so a lost answer doubles no row.
  const producer = `console-${crypto.getRandomValues(new BigUint64Array(1))[0]}`;
  let made = null;
  let asked = 0;

  async function showPreview() {
    const turn = ++asked;
    button.disabled = true;
    try {
      const rows = await post("/console/preview", { text: source.text, type: source.type, definition: editor.read() });
      if (turn !== asked) return;
      fill(preview, previewGrid(rows));
      button.disabled = false;
    } catch (error) {
      if (turn === asked) fill(preview, problem(error));
    }
  }

  async function create() {
    const table = name.value.trim();
    const path = `/v1/tables/${encodeURIComponent(table)}`;
    button.disabled = true;
    fill(outcome, note("Working…"));
    try {
      if (!table) throw new Error("Give the table a name.");
      await put(path, editor.read(), made === table ? {} : { "If-None-Match": "*" });
      made = table;
      if (source.file) await upload(`${path}/append?producer=${producer}&seq=0`, source.file, source.type);
      else await put(`${path}/streams/${STREAM_NAME}`, source.stream);
      forgetDraft();
      await created(table);
      location.hash = address("sql", table);
    } catch (error) {
      const empty = made === table && error instanceof ApiError && error.status < 500;
      fill(
        outcome,
        problem(error),
        empty && note(`The table ${table} exists, but has no rows. To change its columns' types, drop it first.`),
      );
    } finally {
      button.disabled = false;
    }
  }

  showPreview();
  const last = html("div", { class: "controls" }, field("Name", name), button);
  return [card("2. Check the columns", null, editor.element), card("3. Preview", null, preview, last, outcome)];
}

export function createPage(created) {
  const file = html("input", { id: "new-file", type: "file", change: () => take(() => sampleFile(file.files[0])) });
  const brokers = html("input", { id: "brokers", placeholder: "kafka:9092", input: forgetTopic });
  const topic = html("input", { id: "topic", input: forgetTopic });
  const settings = html("textarea", {
    rows: 2,
    spellcheck: "false",
    placeholder: "security.protocol=SSL",
    input: forgetTopic,
  });
  const consumer = () => ({ ...settingsOf(settings.value), "bootstrap.servers": brokers.value.trim() });
  const sample = () => take(() => sampleTopic({ topic: topic.value.trim(), consumer: consumer() }), true);
  const rest = html("div", { id: "definition" });
  let taken = 0;
  let ofTopic = false;

  /** The stream would read what was sampled, and not what the fields say now. */
  function forgetTopic() {
    if (!ofTopic) return;
    taken++;
    fill(rest);
  }

  async function take(sampling, isTopic = false) {
    const turn = ++taken;
    ofTopic = isTopic;
    fill(rest, note("Reading a sample…"));
    try {
      const source = await sampling();
      const fields = await (await upload("/console/fields", source.file ?? source.text, source.type)).json();
      const done = async (table) => {
        await created(table);
        fill(rest);
        file.value = "";
      };
      if (turn === taken) fill(rest, definitionCard(source, fields, done));
    } catch (error) {
      if (turn === taken) fill(rest, problem(error));
    }
  }

  const sources = html(
    "div",
    { class: "sources" },
    html("div", {}, html("h3", {}, "A file"), field("CSV or NDJSON, gzipped or not", file)),
    html(
      "div",
      {},
      html("h3", {}, "Or a Kafka topic of JSON"),
      html("div", { class: "controls" }, field("Brokers", brokers), field("Topic", topic)),
      field("Other settings", settings),
      html("button", { type: "button", id: "sample", click: sample }, "Read a sample"),
    ),
  );
  return { element: html("div", {}, card("1. Choose the rows of a new table", null, sources), rest), refresh() {} };
}
