import type { TestContext } from "node:test";
import { type MailboxEvent, type Message, Relay, type RelayOptions } from "../src/index.js";

export const bobID = "b".repeat(32);

export type MachineState = "serving" | "killed" | "frozen" | "leaderless" | "other relay" | "removed";

export const respond = (status: number, body: unknown) => Response.json(body, { status, headers: { "Hypermesh-Group": "true" } });
export const refuse = (status: number, code: string) => respond(status, { error: { status, code, message: code } });

/** A group of three machines behind a fetch function. It saves each idempotency key once, and shows each saved message as an event. */
export class FakeGroup {
  readonly states = new Map<string, MachineState>(); // by host; the default is "serving"
  readonly saved: Message[] = [];
  readonly hostsWithToken = new Set<string>();
  readonly requestedPaths: string[] = [];
  /** Returns the machine that gets a request for host, as a load balancer does. */
  selectMachine = (host: string): string => host;
  urls = ["https://a", "https://b", "https://c"];
  timeoutFactor: number | undefined;
  /** May replace the outcome of a send. save stores its message, and returns the usual response. */
  interceptSend = (_message: Message, save: () => Response): Response => save();

  /** May answer a request in place of a machine, whatever its state. */
  interceptRequest: (path: string) => Promise<Response> | undefined = () => undefined;

  connect(options: RelayOptions = {}): Relay {
    return new Relay("https://a", { ...options, fetch: async (url, request) => this.#addListChecksum(await this.#handleRequest(new URL(url), request)) });
  }

  #addListChecksum(response: Response): Response {
    response.headers.set("Hypermesh-Machines", this.urls.join(" "));
    return response;
  }

  async #handleRequest({ host, pathname, searchParams }: URL, request: RequestInit): Promise<Response> {
    const state = this.states.get(this.selectMachine(host)) ?? "serving";
    this.requestedPaths.push(pathname);
    const intercepted = this.interceptRequest(pathname);
    const waitForAbort = () => new Promise<never>((_, reject) => request.signal?.addEventListener("abort", () => { reject(new Error("aborted")); }));
    if (new Headers(request.headers).has("Authorization")) this.hostsWithToken.add(host);
    if (intercepted) return Promise.race([intercepted, waitForAbort()]);
    if (state === "killed") throw new TypeError("fetch failed");
    if (state === "removed") return pathname === "/v1/home" ? respond(200, { relay_id: "own", urls: [] }) : refuse(503, "not_ready");
    if (state === "frozen" || (state === "leaderless" && pathname !== "/v1/home")) return waitForAbort();
    if (pathname === "/v1/home") return respond(200, { relay_id: state === "other relay" ? "other" : "group", urls: this.urls, timeout_factor: this.timeoutFactor, leader_url: state === "leaderless" ? undefined : "https://c" });
    if (pathname === "/v1/whoami") return respond(200, { account: "alice", id: "a".repeat(32), token_id: "1" });
    if (/^\/v1\/addresses\/(c{32}|d{32})$/.test(pathname)) return respond(200, { account: pathname.slice(-3), id: pathname.slice(14) });
    if (pathname.startsWith("/v1/addresses/")) return ["bob", bobID].includes(pathname.slice(14)) ? respond(200, { account: "bob", id: bobID }) : refuse(404, "not_found");
    if (pathname.endsWith("/messages")) {
      const message = JSON.parse(request.body as string) as Message;
      return this.interceptSend(message, () => this.#saveMessage(message));
    }
    const start = Number(searchParams.get("after"));
    if (start > this.saved.length) return refuse(410, "cursor_expired");
    const waitMillis = 1000 * parseInt(searchParams.get("wait") ?? "0");
    if (start === this.saved.length && waitMillis > 0) await Promise.race([waitForAbort(), new Promise((resolve) => setTimeout(resolve, waitMillis))]);
    const events = this.saved.slice(start).map(({ body }, index) => ({ type: "sent", body, cursor: String(start + index + 1) }) as MailboxEvent);
    return respond(200, { events, cursor: String(this.saved.length) });
  }

  #saveMessage(message: Message): Response {
    if (!this.saved.some((earlier) => earlier.idempotency_key === message.idempotency_key)) this.saved.push(message);
    return respond(202, { id: message.idempotency_key, to_id: bobID, deadline: new Date(Date.now() + 270000).toISOString() });
  }
}

/** Makes the timers and the clock of a test virtual. The result runs them for a number of seconds. */
export function useVirtualTime(context: TestContext): (seconds: number) => Promise<void> {
  const stepMillis = 250;
  context.mock.timers.enable({ apis: ["setTimeout", "setInterval", "Date"] });
  return async (seconds) => {
    for (let step = 0; step <= (1000 * seconds) / stepMillis; step++) {
      await new Promise(setImmediate);
      context.mock.timers.tick(stepMillis);
    }
  };
}
