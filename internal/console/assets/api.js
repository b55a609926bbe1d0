// Requests to the relay that serves this page.

const requestTimeoutMillis = 15000;
const reconnectDelayMillis = 1000;

// Returns the decoded response. A refusal is thrown as an Error with the relay's code and status.
export async function callRelay(method, path, token, body) {
  const response = await fetch(`..${path}`, {
    method,
    headers: token ? { Authorization: `Bearer ${token}` } : {},
    body: JSON.stringify(body),
    signal: AbortSignal.timeout(requestTimeoutMillis),
  });
  const result = await response.json();
  if (!response.ok) throw Object.assign(new Error(), result.error);
  return result;
}

export class Account {
  constructor(handle, token) {
    Object.assign(this, { handle, token, path: `/v1/accounts/${encodeURIComponent(handle)}` });
  }

  postRequest(subpath, body) {
    return callRelay("POST", this.path + subpath, this.token, body);
  }

  // Calls handleEvent once for each event, across reconnections. Rejects on a permanent error.
  async followEvents(handleEvent) {
    const position = { cursor: "" };
    for (;;) {
      try {
        await this.#readStream(position, handleEvent);
      } catch (error) {
        if (error.status < 500 && error.status !== 429) throw error;
      }
      await new Promise((resolve) => setTimeout(resolve, reconnectDelayMillis));
    }
  }

  async #readStream(position, handleEvent) {
    const { ticket } = await this.postRequest("/events/tickets");
    const source = new EventSource(`..${this.path}/events?${new URLSearchParams({ ticket, after: position.cursor })}`);
    await new Promise((resolve, reject) => {
      source.onerror = resolve;
      source.onmessage = ({ data }) => {
        const event = JSON.parse(data);
        if (event.error) return reject(event.error);
        position.cursor = event.cursor;
        handleEvent(event);
      };
    }).finally(() => source.close());
  }
}
