// The nodes by role, and the metadata quorum.

import { card, html, pill, refill } from "./dom.js";

const ROLES = { meta: "Metadata replicas", router: "Routers", writer: "Writers", store: "Stores", worker: "Workers" };

function state(node, { leader, quorum }) {
  if (!node.alive) return pill("down", "bad");
  if (node.name === leader) return pill("leader", "good");
  if (!quorum && node.role !== "meta") return pill("last seen up", "plain");
  return node.draining ? pill("draining", "warn") : pill("up", "good");
}

function tile(node, status) {
  return html(
    "div",
    { class: node.alive ? "node" : "node dead" },
    html("b", {}, node.name),
    state(node, status),
    node.http && html("span", { class: "dim" }, node.http),
    node.problem && html("span", { class: "error" }, node.problem),
  );
}

function group(role, title, status) {
  const nodes = status.nodes
    .filter((node) => node.role === role)
    .sort((a, b) => a.name.localeCompare(b.name, "en", { numeric: true }));
  const alive = nodes.filter((node) => node.alive).length;
  const needed = role === "meta" ? `, and a quorum is ${Math.floor(nodes.length / 2) + 1}` : "";
  const tiles = nodes.map((node) => tile(node, status));
  return card(
    [title, html("small", {}, `${alive} of ${nodes.length} up${needed}`)],
    null,
    html("div", { class: "nodes" }, tiles),
  );
}

export function nodesPage() {
  const element = html("div");

  function refresh({ status }) {
    const groups = () => Object.entries(ROLES).map(([role, title]) => group(role, title, status));
    refill(element, [status.nodes, status.leader], groups);
  }

  return { element, refresh };
}
