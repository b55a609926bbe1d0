// Requests to the relay that serves this page.

const requestTimeoutMillis = 15000;
const silenceTimeoutMillis = 40000; // more than two keepalive intervals
const reconnectDelayMillis = 1000;

export const sleep = (millis) => new Promise((resolve) => setTimeout(resolve, millis));

// An error without a status means that no response arrived.
export const isTemporary = ({ status }) => !(status < 500) || status === 429;

const createUnreachableError = (cause) => new Error("The relay cannot be reached. Check your connection.", { cause });

function createRefusalError({ code, message, status, retry_after_ms }) {
  return Object.assign(new Error(`The relay answered: ${message}.`), { code, status, retryAfterMillis: retry_after_ms });
}

// Returns a successful response. A refusal is thrown as an Error with the relay's code and status.
async function fetchResponse(path, options) {
  const response = await fetch(`..${path}`, options).catch((cause) => Promise.reject(createUnreachableError(cause)));
  if (response.ok) return response;
  const { error } = await response.json().catch(() => ({}));
  throw error ? createRefusalError(error) : Object.assign(new Error(`A proxy answered with HTTP status ${response.status} in place of the relay.`), { status: response.status });
}

// Returns the decoded response.
export async function callRelay(method, path, token, body) {
  const headers = token ? { Authorization: `Bearer ${token}` } : {};
  const response = await fetchResponse(path, { method, headers, body: JSON.stringify(body), signal: AbortSignal.timeout(requestTimeoutMillis) });
  return response.json().catch((cause) => Promise.reject(createUnreachableError(cause)));
}

// Yields the lines of a response, and calls handleChunk whenever bytes arrive.
async function* readLines(response, handleChunk) {
  const reader = response.body.pipeThrough(new TextDecoderStream()).getReader();
  for (let rest = ""; ;) {
    const { value, done } = await reader.read().catch((cause) => Promise.reject(createUnreachableError(cause)));
    if (done) throw createUnreachableError();
    handleChunk();
    const lines = (rest + value).split("\n");
    rest = lines.pop();
    yield* lines;
  }
}

export class Account {
  #cursor = "";

  constructor(handle, token) {
    Object.assign(this, { handle, token, path: `/v1/accounts/${encodeURIComponent(handle)}` });
  }

  getResource(subpath) {
    return callRelay("GET", this.path + subpath, this.token);
  }

  postRequest(subpath, body) {
    return callRelay("POST", this.path + subpath, this.token, body);
  }

  // Calls handleEvent for each event, across reconnections, and rejects on a permanent error.
  // handleConnection gets null or the error that is being retried. After handleGap, events were
  // skipped or will be repeated.
  async followEvents({ handleEvent, handleConnection, handleGap }) {
    for (;;) {
      const error = await this.#readStream(handleEvent, handleConnection).catch((cause) => cause);
      if (error.code === "cursor_expired" && this.#cursor) {
        this.#cursor = "";
        handleGap();
        continue;
      }
      if (!isTemporary(error)) throw error;
      handleConnection(error);
      await sleep(reconnectDelayMillis);
    }
  }

  // Reads server-sent events until it rejects. EventSource would hide the status and the keepalives.
  async #readStream(handleEvent, handleConnection) {
    const controller = new AbortController();
    let watchdog;
    const restartWatchdog = () => {
      clearTimeout(watchdog);
      watchdog = setTimeout(() => controller.abort(), silenceTimeoutMillis);
    };
    restartWatchdog();
    try {
      const headers = { Authorization: `Bearer ${this.token}`, Accept: "text/event-stream" };
      const response = await fetchResponse(`${this.path}/events?${new URLSearchParams({ after: this.#cursor })}`, { headers, signal: controller.signal });
      handleConnection(null);
      for await (const line of readLines(response, restartWatchdog)) {
        if (!line.startsWith("data: ")) continue;
        const event = JSON.parse(line.slice("data: ".length));
        if (event.error) throw createRefusalError(event.error);
        this.#cursor = event.cursor;
        handleEvent(event);
      }
    } finally {
      clearTimeout(watchdog);
      controller.abort();
    }
  }
}
