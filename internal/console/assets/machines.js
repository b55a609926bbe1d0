// The machine that the console talks to. If the relay is a group, it leaves one that fails, by the rule of the Go client.

const probeDelayMillis = 1000; // after the start of a request without a response, and between probes
const probeTimeoutMillis = 1000;

let current = { url: "..", controller: new AbortController() };
let isGroup = false;
let home; // the latest answer to a probe
let review; // the promise of the running reviewMachine

// Resolves to url if that is a machine of the same relay which knows a leader.
async function probeMachine(url) {
  const answer = await (await fetch(`${url}/v1/home`, { cache: "no-store", signal: AbortSignal.timeout(probeTimeoutMillis) })).json();
  if (answer.relay_id !== (home ?? answer).relay_id || !answer.urls) throw new Error(`${url} is not a machine of this relay`);
  home = answer;
  if (!answer.leader_url) throw new Error(`${url} knows no leader`);
  return url;
}

// Aborts the requests to machine if it has failed and another serves.
async function reviewMachine(machine) {
  if (await probeMachine(machine.url).catch(() => null)) return;
  const url = await Promise.any((home?.urls ?? []).filter((other) => other !== machine.url).map(probeMachine)).catch(() => null);
  if (!url) return;
  current = { url, controller: new AbortController() };
  machine.controller.abort();
}

function startReview(machine) {
  if (isGroup && machine === current) review ??= reviewMachine(machine).finally(() => (review = undefined));
  return review;
}

// Like fetch, for a path of the relay's API.
export async function fetchFromRelay(path, options) {
  const machine = current;
  const timer = setInterval(() => startReview(machine), probeDelayMillis);
  try {
    const response = await fetch(machine.url + path, { ...options, signal: AbortSignal.any([options.signal, machine.controller.signal]) });
    isGroup ||= response.headers.has("Hypermesh-Group");
    if (!home || response.status >= 502) startReview(machine);
    return response;
  } catch (error) {
    if (!options.signal.aborted) await startReview(machine);
    throw error;
  } finally {
    clearInterval(timer);
  }
}
