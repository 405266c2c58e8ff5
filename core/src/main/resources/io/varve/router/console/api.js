// Requests to the router that served this page.

const TOKEN = "varve-token";
const POLL_TIMEOUT_MILLIS = 15_000;

export class ApiError extends Error {
  constructor(status, message) {
    super(message);
    this.status = status;
  }
}

export const hasToken = () => sessionStorage.getItem(TOKEN) !== null;

/** Says whether the token can go in a header at all. One that can't would fail every request unsent. */
export function setToken(token) {
  const sendable = /^[ -~]+$/.test(token);
  if (sendable) sessionStorage.setItem(TOKEN, token);
  return sendable;
}

let view = new AbortController();

/** Gives up the requests of the view that is being left, which may be waiting for a quorum. */
export function leaveView() {
  view.abort();
  view = new AbortController();
}

/** A number stays text if JavaScript would change its digits, as it may with a long or a decimal. */
function exactDigits(_key, value, context) {
  return typeof value === "number" && String(value) !== context.source ? context.source : value;
}

async function send(path, options) {
  const headers = { "Content-Type": "application/json", ...options.headers };
  if (hasToken()) headers.Authorization = `Bearer ${sessionStorage.getItem(TOKEN)}`;
  // Without "omit", a 401 would open the browser's own password prompt.
  const response = await fetch(path, { ...options, headers, credentials: "omit", cache: "no-store" });
  if (response.ok) return response;
  const failure = await response.json().catch(() => ({}));
  throw new ApiError(response.status, failure.errorMessage ?? `HTTP ${response.status}`);
}

const poll = (path, ...signals) =>
  send(path, { signal: AbortSignal.any([AbortSignal.timeout(POLL_TIMEOUT_MILLIS), ...signals]) });

/** It outlasts the view. */
export const getForFrame = async (path) => (await poll(path)).json();

export const get = async (path) => (await poll(path, view.signal)).json();

/** A page's own query, whose rows are objects. */
export async function ask(text) {
  const signal = AbortSignal.any([AbortSignal.timeout(POLL_TIMEOUT_MILLIS), view.signal]);
  return (await send("/v1/sql", { method: "POST", body: JSON.stringify({ query: text }), signal })).json();
}

export const post = async (path, body) => (await send(path, { method: "POST", body: JSON.stringify(body) })).json();

export const put = (path, body, headers) => send(path, { method: "PUT", body: JSON.stringify(body), headers });

export const upload = (path, file, type) =>
  send(path, { method: "POST", body: file, headers: { "Content-Type": type } });

/** For sums, whose every digit counts. */
export const getExact = async (path) => JSON.parse(await (await poll(path, view.signal)).text(), exactDigits);

/** Aborting the signal closes the connection, which cancels the query. */
export async function query(text, context, signal) {
  const request = { query: text, context, resultFormat: "array", header: true, sqlTypesHeader: true };
  const response = await send("/v1/sql", { method: "POST", body: JSON.stringify(request), signal });
  const [names, types, ...rows] = JSON.parse(await response.text(), exactDigits);
  const keys = JSON.parse(response.headers.get("X-Varve-Keys") ?? "[]");
  return {
    columns: names.map((name, index) => ({ name, index, type: types[index], isKey: keys.includes(index) })),
    rows,
    commit: response.headers.get("X-Varve-Commit"),
    stale: response.headers.has("X-Varve-Stale"),
    partial: response.headers.has("X-Varve-Live"),
    lagging: response.headers.has("X-Varve-Lagging"),
    rejects: response.headers.has("X-Varve-Rejected"),
    age: Number(response.headers.get("X-Varve-Age") ?? "unknown"),
  };
}
