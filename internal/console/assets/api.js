// Requests to the relay that serves this page.

import { fetchFromRelay } from "./machines.js";

const requestTimeoutMillis = 15000;
const pollTimeoutMillis = 40000;
// A browser has six HTTP/1.1 connections to a relay for all its tabs, so no read of events may keep one for long.
const awaitedReason = Symbol("waitForNewestEvents has ended the long poll");
const pollWait = "2s";
const reconnectDelayMillis = 1000;

let clockOffsetMillis = 0;

// Returns the time on the relay's clock, which deadlines refer to.
export const getRelayTime = () => Date.now() + clockOffsetMillis;

export const sleep = (millis) => new Promise((resolve) => setTimeout(resolve, millis));

// A proxy can answer with these while it has no route to a stopped relay.
const noRouteStatuses = [404, 405, 408, 421];

// An error without a status means that no response arrived, and one without a code that the relay did not send it.
export const isTemporary = ({ status, code }) => !(status < 500) || status === 429 || (!code && noRouteStatuses.includes(status));

const createUnreachableError = (cause) => new Error("The relay cannot be reached. Check your connection.", { cause });

function createRefusalError({ code, message, status, retry_after_ms, notices_for }) {
  return Object.assign(new Error(`The relay answered: ${message}.`), { code, status, retryAfterMillis: retry_after_ms, mayGiveNotice: Boolean(notices_for) });
}

// Returns a successful response. A refusal is thrown as an Error with the relay's code and status.
async function fetchResponse(path, options) {
  const response = await fetchFromRelay(path, options).catch((cause) => Promise.reject(createUnreachableError(cause)));
  if (response.headers.has("Hypermesh-Time")) clockOffsetMillis = Date.parse(response.headers.get("Hypermesh-Time")) - Date.now();
  if (response.ok) return response;
  const { error } = await response.json().catch(() => ({}));
  throw error ? createRefusalError(error) : Object.assign(new Error(`A proxy answered with HTTP status ${response.status} in place of the relay.`), { status: response.status });
}

// Returns the decoded response. The timeout restarts whenever a part of it arrives. controller aborts the request. Other options replace those of fetch.
export async function callRelay(method, path, token, body, { timeoutMillis = requestTimeoutMillis, controller = new AbortController(), ...options } = {}) {
  // fetch rejects most other characters in a header with the error that it gives for a network failure.
  if (/[^!-~]/.test(token ?? "")) throw Object.assign(new Error("The token is not valid: it has a space, or a character that is not printable ASCII."), { status: 401, code: "unauthorized" });
  const headers = token ? { Authorization: `Bearer ${token}` } : {};
  const startTimer = () => setTimeout(() => controller.abort(), timeoutMillis);
  let timer = startTimer();
  const transform = (chunk, output) => {
    clearTimeout(timer);
    timer = startTimer();
    output.enqueue(chunk);
  };
  try {
    const response = await fetchResponse(path, { method, headers, body: JSON.stringify(body), cache: "no-store", signal: controller.signal, ...options });
    return await new Response(response.body?.pipeThrough(new TransformStream({ transform }))).json().catch((cause) => Promise.reject(createUnreachableError(cause)));
  } finally {
    clearTimeout(timer);
  }
}

// Reports whether one of the relay's limits may have ended a page: 1,000 events, 4 MiB of UTF-8, or 10 s.
const mayBeFull = (page, durationMillis) => page.events.length >= 1000 || JSON.stringify(page).length >= 1 << 20 || durationMillis >= 10000;

export class Account {
  backlogTime; // the relay's time at the last page of events, if more may follow it
  #position = { cursor: "" };
  #hasNewestEvents = false;
  #startedReadCount = 0;
  #handledReadNumber = 0; // reads of followEvents are numbered from 1
  #longPoll; // the AbortController of the open read of followEvents, if that waits for an event
  #readWaiters = []; // each gets the error of the next read of followEvents, if any

  // name is a handle or an ID.
  constructor(name, token, tokenID) {
    Object.assign(this, { name, token, tokenID, path: `/v1/accounts/${encodeURIComponent(name)}` });
  }

  getResource(subpath) {
    return callRelay("GET", this.path + subpath, this.token);
  }

  postRequest(subpath, body) {
    return callRelay("POST", this.path + subpath, this.token, body);
  }

  // Makes followEvents start again after the token's last acknowledgement.
  restartEvents() {
    this.#position = { cursor: "" };
    this.#hasNewestEvents = false;
  }

  // Returns once followEvents has handled every event that exists now, and rejects if a read fails first.
  async waitForNewestEvents() {
    const openReadNumber = this.#startedReadCount; // its page may be older than this call
    while (!this.#hasNewestEvents || this.#handledReadNumber <= openReadNumber) {
      this.#longPoll?.abort(awaitedReason);
      const error = await new Promise((resolve) => this.#readWaiters.push(resolve));
      if (error && error.code !== "cursor_expired") throw error;
    }
  }

  // Returns the next events ahead of followEvents, which continues after them. Returns null if that has read on meanwhile.
  async fetchEvents() {
    const position = this.#position, { cursor } = position;
    const page = await this.getResource(`/events?${new URLSearchParams({ after: cursor, wait: "0s" })}`);
    if (position !== this.#position || position.cursor !== cursor) return null;
    this.#position = { cursor: page.cursor };
    return page.events;
  }

  // Calls handleEvents for each page of events, across reconnections, and rejects on a permanent error.
  // handleConnection gets null or the error that is being retried. After handleGap, events were
  // skipped or will be repeated.
  async followEvents({ handleEvents, handleConnection, handleGap }) {
    for (let isConnected = false, isAwaited = false; ;) {
      const position = this.#position, startedAt = performance.now(), readNumber = ++this.#startedReadCount;
      const controller = new AbortController(), isLongPoll = isConnected && !isAwaited;
      this.#longPoll = isLongPoll ? controller : undefined;
      const path = `${this.path}/events?${new URLSearchParams({ after: position.cursor, wait: isLongPoll ? pollWait : "0s" })}`;
      const options = { priority: "low", timeoutMillis: pollTimeoutMillis, controller }; // a send gets the next free connection
      const [page, error] = await callRelay("GET", path, this.token, undefined, options).then((result) => [result], (cause) => [null, cause]);
      isConnected = !error;
      this.#longPoll = undefined;
      if (position !== this.#position || (error && controller.signal.reason === awaitedReason)) continue;
      this.#hasNewestEvents = Boolean(page) && !mayBeFull(page, performance.now() - startedAt);
      this.#handledReadNumber = readNumber;
      isAwaited = this.#readWaiters.length > 0;
      for (const resolve of this.#readWaiters.splice(0)) resolve(error); // they continue after handleEvents
      if (page) {
        position.cursor = page.cursor;
        this.backlogTime = this.#hasNewestEvents ? undefined : getRelayTime();
        handleConnection(null);
        handleEvents(page.events);
      } else if (error.code === "cursor_expired" && position.cursor) {
        this.restartEvents();
        handleGap();
      } else if (isTemporary(error) || error.mayGiveNotice) { // the old home of an exported account may
        handleConnection(error);
        await sleep(reconnectDelayMillis);
      } else {
        throw error;
      }
    }
  }
}
