// The relay's readiness and its operator's figures.

import { Relay, relay } from "./api.js";
import { createElement, findElement, setText } from "./dom.js";

// The badge shows the first of these that is set.
const problems = { session: null, relay: "connecting", stream: null, group: null };
const machineTimeoutMillis = 3000;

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

// A machine of a group counts only the shards that it leads, so this returns the status of each leader that answers.
async function fetchLeaderStatuses(status, adminToken) {
  const { machine, machines, shards } = status.group;
  const mayGetToken = (url) => url.startsWith("https:") || !relay.url.startsWith("https:");
  const otherLeaders = machines.filter(({ name, url }) => name !== machine && mayGetToken(url) && shards.some(({ leader }) => leader === name));
  const results = await Promise.allSettled(otherLeaders.map(async ({ url }) => {
    const leader = new Relay(url), callOnce = (path, token) => leader.call("GET", path, token, undefined, { timeoutMillis: machineTimeoutMillis, controller: new AbortController() });
    return (await callOnce("/v1/home")).relay_id === status.relay_id && callOnce("/v1/status", adminToken);
  }));
  const statuses = [status, ...results.map(({ value }) => value).filter(Boolean)];
  return [...new Map(statuses.map((other) => [other.group.machine, other])).values()];
}

export async function refreshHealth(adminToken) {
  const status = await relay.call("GET", "/v1/status", adminToken), { group } = status;
  const statuses = group ? await fetchLeaderStatuses(status, adminToken) : [status];
  const isCounted = (_, index) => statuses.some(({ group: { machine, shards } }) => shards[index].leader === machine && shards[index].serving);
  const isComplete = !group || group.shards.every(isCounted);
  const formatTotal = (field) => {
    const total = statuses.reduce((sum, other) => sum + other[field], 0);
    return isComplete ? total : total > 0 ? `at least ${total.toLocaleString()}` : "unknown";
  };
  const spareCount = group && Math.max(0, Math.min(...group.shards.map(({ spare_voters }) => spare_voters)));
  setProblem("group", spareCount === 0 ? "no machine to spare" : null);
  const figures = {
    "Relay": status.relay_id.slice(0, 8),
    "Epoch": status.epoch,
    "Address digest": status.digest.slice(0, 8),
    "Peers": Math.max(...statuses.map(({ peers }) => peers)),
    "Route entries": formatTotal("route_entries"),
    "Hosted accounts": formatTotal("accounts"),
    ...(group ? { "Machines": group.machines.length, "Spare machines": spareCount } : { "Replicas": status.replicas.length }),
    "Pending messages": formatTotal("pending_messages"),
    "Unacknowledged events": formatTotal("unacknowledged_events"),
  };
  findElement("#figures").replaceChildren(...Object.entries(figures).map(([name, value]) =>
    createElement("div", {}, createElement("dt", {}, name), createElement("dd", {}, value.toLocaleString()))));
  findElement("#problems").replaceChildren(...status.problems.map((problem) => createElement("li", {}, problem)));
}
