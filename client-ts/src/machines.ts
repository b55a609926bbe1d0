import { captureError } from "./errors.js";
import type { Home } from "./types.js";

const maxTimeoutFactor = 16;
const maxTimerMillis = 2 ** 31 - 1;

/** When the response to a request is late. */
export interface ResponseTiming {
  /** How long the relay may hold the request by design. */
  waitMillis?: number | undefined;
  /**
   * Is set by a caller that repeats the request, to the number of consecutive attempts that have had no response.
   * Behind a group's load balancer, the request is then aborted after two probe intervals, which each such attempt doubles.
   */
  failureCount?: number | undefined;
}

/** One period in which a MachineSet uses a URL, and the requests that are open there. */
interface Machine {
  url: string;
  requests: Set<AbortController>;
}

/**
 * Sends requests to one machine of a relay. If the relay is a group, a machine is probed when a request to it has failed
 * or is late. It is replaced, and its requests are aborted, if it does not answer or knows no leader while another does.
 * A probe of a load balancer says nothing about the machine that has a request, so a late request is aborted there.
 */
export class MachineSet {
  readonly #givenURLs: string[];
  readonly #probeIntervalMillis: number;
  readonly #fetchHome: (url: string, timeoutMillis: number) => Promise<Home>;
  #current: Machine;
  #isGroup: boolean;
  #home: Home | undefined; // the latest answer to a probe
  #hasSeenLeader = false; // until then a given URL may have another relay_id than #home, because a removed machine has one of its own
  #listChecksum: string | undefined; // at the start of a review
  #review: Promise<void> | undefined;

  constructor(url: string, otherURLs: string[], probeIntervalMillis: number, fetchHome: (url: string, timeoutMillis: number) => Promise<Home>) {
    this.#givenURLs = [url, ...otherURLs];
    this.#probeIntervalMillis = probeIntervalMillis;
    this.#fetchHome = fetchHome;
    this.#current = { url, requests: new Set() };
    this.#isGroup = otherURLs.length > 0;
  }

  /** The URL of the current machine. */
  get url(): string {
    return this.#current.url;
  }

  get isGroup(): boolean {
    return this.#isGroup;
  }

  /** Must be called when a response says that the relay is a group. listChecksum changes with the URLs of its machines. */
  markAsGroup(listChecksum: string | null): void {
    const isChanged = listChecksum !== null && listChecksum !== this.#listChecksum && !this.#review;
    this.#isGroup = true;
    if (isChanged) this.#listChecksum = listChecksum;
    if (!this.#home || isChanged) void this.#startReview(this.#current);
  }

  /** Calls exchange with the URL of the current machine, and a function to call when the response starts. controller aborts it. */
  async runRequest<T>(controller: AbortController, timing: ResponseTiming, exchange: (url: string, handleResponse: () => void) => Promise<T>): Promise<T> {
    const machine = this.#current, { waitMillis = 0, failureCount } = timing, intervalMillis = this.#getIntervalMillis();
    let lateIntervalCount = 0, hasResponse = false;
    const checkRequest = () => {
      timer = setTimeout(checkRequest, intervalMillis);
      const isOverdue = !hasResponse && failureCount !== undefined && ++lateIntervalCount >= 2 ** (failureCount + 1);
      if (isOverdue && this.#isSharedURL(machine.url)) controller.abort();
      void this.#startReview(machine);
    };
    let timer = setTimeout(checkRequest, Math.min(waitMillis + intervalMillis, maxTimerMillis));
    machine.requests.add(controller);
    const [result, error] = await captureError(exchange(machine.url, () => { hasResponse = true; }));
    machine.requests.delete(controller);
    clearTimeout(timer);
    if (!error) return result;
    if ((error.status ?? 502) >= 502 && !controller.signal.aborted) await this.#startReview(machine);
    throw error;
  }

  #getIntervalMillis(): number {
    return this.#probeIntervalMillis * Math.min(Math.max(this.#home?.timeout_factor ?? 1, 1), maxTimeoutFactor);
  }

  /** Reports whether url may lead to several machines of a group. */
  #isSharedURL(url: string): boolean {
    return this.#isGroup && this.#home?.urls.filter((listedURL) => listedURL === url).length !== 1;
  }

  #startReview(machine: Machine): Promise<void> | undefined {
    if (this.#isGroup && machine === this.#current) this.#review ??= this.#reviewMachine(machine).finally(() => (this.#review = undefined));
    return this.#review;
  }

  async #reviewMachine(machine: Machine): Promise<void> {
    if (await this.#probeMachine(machine.url).catch(() => undefined)) return;
    const requiresTLS = this.#givenURLs[0]?.startsWith("https:");
    const listedURLs = this.#home?.urls.filter((url) => !requiresTLS || url.startsWith("https:")) ?? [];
    const candidates = [...new Set([...this.#givenURLs, ...listedURLs])].filter((url) => url !== machine.url);
    const url = await Promise.any(candidates.map((candidate) => this.#probeMachine(candidate))).catch(() => undefined);
    if (!url) return;
    this.#current = { url, requests: new Set() };
    for (const request of machine.requests) request.abort();
  }

  /** Resolves to url if that is a machine of the same relay, and knows a leader. A probe carries no token. */
  async #probeMachine(url: string): Promise<string> {
    const home = await this.#fetchHome(url, this.#getIntervalMillis());
    if (home.relay_id !== this.#home?.relay_id && (this.#hasSeenLeader || !this.#givenURLs.includes(url))) throw new Error(`${url} belongs to another relay`);
    this.#home = home;
    if (!home.leader_url) throw new Error(`${url} knows no leader`);
    this.#hasSeenLeader = true;
    return url;
  }
}
