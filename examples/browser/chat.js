const { connection, message } = document.forms;
const retryDelayMillis = 2000;
const requestTimeoutMillis = 15000;
const idsWithOutcome = new Set();
let settings;
let isAccepted = false; // the relay has accepted settings.account with settings.token
let clockOffsetMillis = 0; // the relay's clock, which deadlines refer to, minus the browser's
let previousSend = Promise.resolve();

// Each entry is an element of its own, with the body in a separate block, so that a body cannot
// pose as another message. append() inserts text; never assign a body to innerHTML.
function logEntry(heading, body = "") {
  const entry = document.createElement("li"), block = document.createElement("blockquote");
  block.append(body);
  entry.append(`${heading} `, block);
  document.getElementById("log").append(entry);
}

const isTemporary = ({ status }) => !(status < 500) || status === 429; // no status means no response

// The timeout restarts whenever a part of the response arrives, because a page of events can have 4 MiB.
async function fetchJSON(method, path, body) {
  const headers = { Authorization: `Bearer ${settings.token}`, "Content-Type": "application/json" };
  const controller = new AbortController(), startTimer = () => setTimeout(() => controller.abort(), requestTimeoutMillis);
  let timer = startTimer();
  const transform = (chunk, output) => {
    clearTimeout(timer);
    timer = startTimer();
    output.enqueue(chunk);
  };
  const response = await fetch(settings.url + path, { method, headers, body: JSON.stringify(body), signal: controller.signal });
  if (response.headers.has("Hypermesh-Time")) clockOffsetMillis = Date.parse(response.headers.get("Hypermesh-Time")) - Date.now();
  const result = await new Response(response.body.pipeThrough(new TransformStream({ transform }))).json();
  clearTimeout(timer);
  if (result.error) throw result.error;
  return result;
}

// A former handle gets 403. The account's ID outlives a rename.
async function callRelay(method, subpath, body) {
  const { account } = settings;
  try {
    const result = await fetchJSON(method, `/v1/accounts/${encodeURIComponent(account)}${subpath}`, body);
    isAccepted = true;
    return result;
  } catch (error) {
    if (error.code !== "forbidden" || !isAccepted) throw error;
    settings.account = (await fetchJSON("GET", "/v1/whoami")).id;
    if (settings.account === account) throw error;
    return callRelay(method, subpath, body);
  }
}

// A long poll returns as soon as there is an event after the cursor.
async function followEvents() {
  for (let after = ""; ;) {
    try {
      const page = await callRelay("GET", `/events?${new URLSearchParams({ after, wait: "10s" })}`);
      for (const event of page.events) logEntry(`${event.type} ${event.from ?? event.to ?? ""} ${event.reason ?? ""}`.trim(), event.body);
      for (const { type, id } of page.events) if (type === "delivered" || type === "failed") idsWithOutcome.add(id);
      after = page.cursor; // once events are stored, post this cursor to /events/ack
    } catch (error) {
      logEntry(`error: ${error.message}`);
      if (error.code === "cursor_expired") after = "";
      else if (!isTemporary(error)) return;
      await new Promise((resolve) => setTimeout(resolve, retryDelayMillis));
    }
  }
}

// A relay that is down gives no notice, so the passed deadline stands for it.
function watchDeadline({ id, deadline }, { to, body }) {
  setTimeout(() => idsWithOutcome.delete(id) || logEntry(`failed ${to}: no outcome by the deadline, so it may still arrive`, body), Date.parse(deadline) - clockOffsetMillis - Date.now());
}

// Every attempt has the same idempotency key, so the recipient sees the message once.
async function sendMessage({ to, body }) {
  const request = { to, body, idempotency_key: crypto.getRandomValues(new Uint32Array(4)).join("-") };
  for (const deadline = Date.now() + 60000; ;) {
    const error = await callRelay("POST", "/messages", request).then((saved) => watchDeadline(saved, request), (cause) => cause);
    if (!error) return;
    if (!isTemporary(error) || Date.now() > deadline) return logEntry(`error: no confirmation for the message to ${to}: ${error.message}`, body);
    await new Promise((resolve) => setTimeout(resolve, retryDelayMillis));
  }
}

connection.onsubmit = (event) => {
  event.preventDefault();
  settings = Object.fromEntries(new FormData(connection));
  [connection.hidden, message.hidden] = [true, false];
  followEvents();
};

message.onsubmit = (event) => {
  event.preventDefault();
  const fields = Object.fromEntries(new FormData(message));
  message.elements.body.value = ""; // the field is required, so a double click sends once
  previousSend = previousSend.then(() => sendMessage(fields)); // one at a time keeps the order
};
