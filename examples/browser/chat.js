const { connection, message } = document.forms;
let settings;

// append() inserts text. Never assign a message body to innerHTML.
const logLine = (text) => document.getElementById("log").append(`${text}\n`);
const getAccountURL = () => `${settings.url}/v1/accounts/${encodeURIComponent(settings.account)}`;

async function postJSON(subpath, body) {
  const headers = { Authorization: `Bearer ${settings.token}`, "Content-Type": "application/json" };
  const result = await (await fetch(getAccountURL() + subpath, { method: "POST", headers, body: JSON.stringify(body) })).json();
  if (result.error) throw result.error;
  return result;
}

// EventSource cannot set headers, so it presents a short-lived ticket and never the token.
// Its built-in reconnection would reuse an expired ticket, so this function reconnects instead.
async function streamEvents(after) {
  const scheduleReconnect = () => setTimeout(streamEvents, 2000, after);
  try {
    const { ticket } = await postJSON("/events/tickets");
    const source = new EventSource(`${getAccountURL()}/events?${new URLSearchParams({ ticket, after })}`);
    source.onmessage = ({ data, lastEventId }) => {
      const event = JSON.parse(data);
      logLine(`${event.type} ${event.from ?? event.to ?? ""} ${event.body ?? event.error?.message ?? ""}`);
      after = lastEventId || after; // once events are stored, post this cursor to /events/ack
    };
    source.onerror = () => {
      source.close();
      scheduleReconnect();
    };
  } catch (error) {
    logLine(`error: ${error.message}`);
    scheduleReconnect();
  }
}

connection.onsubmit = (event) => {
  event.preventDefault();
  settings = Object.fromEntries(new FormData(connection));
  [connection.hidden, message.hidden] = [true, false];
  streamEvents("");
};

message.onsubmit = (event) => {
  event.preventDefault();
  postJSON("/messages", Object.fromEntries(new FormData(message))).catch((error) => logLine(`error: ${error.message}`));
};
