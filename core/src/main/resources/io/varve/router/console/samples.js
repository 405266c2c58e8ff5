// Takes the first rows of a file, or the latest records of a topic.

import { post } from "./api.js";

const SAMPLE_BYTES = 128 << 10;
const MAX_FILE_BYTES = 64 << 20;
const [CSV, NDJSON] = ["text/csv", "application/x-ndjson"];
const USE_LOAD = "Create the table from a smaller CSV or NDJSON file of the same fields, and then run bin/varve load.";

const nameFor = (text) => text.replace(/\..*/, "").replace(/[^\p{L}\p{N}_]+/gu, "_");

async function beginning(stream) {
  const chunks = [];
  const reader = stream.getReader();
  for (let size = 0; size <= SAMPLE_BYTES; size += chunks.at(-1).length) {
    const { done, value } = await reader.read();
    if (done) break;
    chunks.push(value);
  }
  await reader.cancel();
  return new Uint8Array(await new Blob(chunks).slice(0, SAMPLE_BYTES + 1).arrayBuffer());
}

/** Up to the last line break that no quotes enclose, or else the last of all. */
function wholeRows(text, type) {
  let end = 0;
  let quoted = false;
  for (const { 0: mark, index } of text.matchAll(/["\r\n]/g)) {
    if (mark === '"') quoted = type === CSV && !quoted;
    else if (!quoted) end = index;
  }
  return text.slice(0, end || text.lastIndexOf("\n") + 1);
}

export async function sampleFile(file) {
  if (!file) throw new Error("No file is chosen.");
  if (file.size > MAX_FILE_BYTES) throw new Error(`The console loads up to 64 MiB. ${USE_LOAD}`);
  const [first, second] = new Uint8Array(await file.slice(0, 2).arrayBuffer());
  const zipped = first === 0x1f && second === 0x8b;
  const bytes = await beginning(zipped ? file.stream().pipeThrough(new DecompressionStream("gzip")) : file.stream());
  if (new TextDecoder().decode(bytes.subarray(0, 4)) === "PAR1")
    throw new Error(`The console reads no Parquet. ${USE_LOAD}`);
  const cut = bytes.length > SAMPLE_BYTES;
  let text;
  try {
    text = new TextDecoder("utf-8", { fatal: true }).decode(bytes, { stream: cut });
  } catch {
    throw new Error("The file is not UTF-8 text. Save it as CSV or NDJSON, in UTF-8.");
  }
  const type = /^\s*[{[]/.test(text) ? NDJSON : CSV;
  return { file, name: nameFor(file.name), type, text: cut ? wholeRows(text, type) : text };
}

export async function sampleTopic(stream) {
  const { lines } = await post("/console/topic-sample", stream);
  if (!lines.trim()) throw new Error("The topic has no records yet. Send some, and read again.");
  return { stream, name: nameFor(stream.topic.replaceAll(".", "_")), type: NDJSON, text: lines };
}
