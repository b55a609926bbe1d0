// The relay's readiness and its operator's figures.

import { relay } from "./api.js";
import { createElement, findElement, setText } from "./dom.js";

// The badge shows the first of these that is set.
const problems = { session: null, relay: "connecting", stream: null };

export function setProblem(source, text) {
  problems[source] = text;
  const problem = Object.values(problems).find(Boolean);
  setText(findElement("#readiness"), problem ?? "relay ready");
  findElement("#readiness").className = problem ? "badge" : "badge ready";
}

export async function refreshReadiness() {
  setProblem("relay", await relay.call("GET", "/readyz").then(() => null, (error) => (error.code ? error.message : "relay unreachable")));
}

let refreshedAt; // of the figures and the disk

function markFigures(staleText) {
  findElement("main").classList.toggle("stale", Boolean(staleText));
  for (const notice of document.querySelectorAll(".stale-notice")) setText(notice, staleText);
}

export function markFiguresAsFresh() {
  refreshedAt = new Date();
  markFigures("");
}

// Marks the figures by their age, which covers a relay that is down, one that hangs, and a refused token.
export function watchFigureAge(maxAgeMillis) {
  setInterval(() => Date.now() - refreshedAt > maxAgeMillis && markFigures(`Out of date: last updated ${refreshedAt.toLocaleString()}.`), 1000);
}

export function renderHealth(status) {
  const figures = {
    "Relay": status.relay_id.slice(0, 8),
    "Epoch": status.epoch,
    "Address digest": status.digest.slice(0, 8),
    "Peers": status.peers,
    "Route entries": status.route_entries,
    "Hosted accounts": status.accounts,
    "Replicas": status.replicas.length,
    "Pending messages": status.pending_messages,
    "Unacknowledged events": status.unacknowledged_events,
  };
  findElement("#figures").replaceChildren(...Object.entries(figures).map(([name, value]) =>
    createElement("div", {}, createElement("dt", {}, name), createElement("dd", {}, value.toLocaleString()))));
  findElement("#problems").replaceChildren(...status.problems.map((problem) => createElement("li", {}, problem)));
}
