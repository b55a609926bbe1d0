import type { Account } from "./account.js";
import { DeadlineTracker } from "./deadlines.js";
import { captureError, isTemporary, type Outcome, type RelayError } from "./errors.js";
import { sleep } from "./timers.js";
import type { EventPage, MailboxEvent } from "./types.js";

const reconnectDelayMillis = 1000;
const pollSlackMillis = 38000; // a long poll times out this long after its wait
const defaultWaitSeconds = 30;
const defaultGroupWaitSeconds = 5; // a silent machine is noticed only once its response is due
const awaitedReason = Symbol("waitForNewest has ended the long poll");

export interface FollowOptions {
  /** Gets each page of events, in order. The next is read once its promise, if it returns one, has resolved. If it fails, follow rejects, and the page counts as unread. */
  handleEvents: (events: MailboxEvent[]) => void | Promise<void>;
  /** Gets null after each successful read, and otherwise the error that is being retried. */
  handleConnection?: (error: RelayError | null) => void;
  /** The cursor has expired. Reading goes on from the token's last acknowledgement, so events were skipped or will be repeated. */
  handleGap?: () => void;
  /** The cursor of the last event that the application has stored. By default reading starts after the token's last acknowledgement. */
  after?: string;
  /** How long one request waits for an event. The default is 30, or 5 with a group. A browser has six HTTP/1.1 connections to a relay for all its tabs. */
  waitSeconds?: number;
  /**
   * By default, handleEvents gets a failed event for each message that the account saves while follow runs, and whose outcome is still missing 20 s after
   * its deadline. It has the previous event's cursor, and the reason "relay_unreachable" unless the message's status shows the failure. The relay's own outcome follows.
   */
  reportsMissedDeadlines?: boolean;
  /** Makes follow return. */
  signal?: AbortSignal;
}

/** Reports whether one of the relay's limits may have ended a page: 1,000 events, 4 MiB of UTF-8, or 10 s. */
const mayBeFull = (page: EventPage, durationMillis: number) => page.events.length >= 1000 || JSON.stringify(page).length >= 1 << 20 || durationMillis >= 10000;

/** Reads an account's events, each once and in order. */
export class EventFeed {
  /** The relay's time at the last page of events, if more may follow it. */
  backlogTime: number | undefined;
  /** Gets the account's confirmed sends. */
  readonly deadlines: DeadlineTracker;
  readonly #account: Account;
  #position = { cursor: "" }; // replaced whenever an open read becomes outdated
  #hasNewestEvents = false;
  #followCount = 0;
  #startedReadCount = 0;
  #handledReadNumber = 0; // reads of follow are numbered from 1
  #longPoll: AbortController | undefined; // of the open read of follow, if that waits for an event
  readonly #readWaiters: ((error: RelayError | undefined) => void)[] = []; // each gets the result of the next read of follow

  constructor(account: Account) {
    this.#account = account;
    this.deadlines = new DeadlineTracker(account);
  }

  /** Reads until signal is aborted, across reconnections and failovers. It rejects on a permanent error. One call may run at a time. */
  async follow(options: FollowOptions): Promise<void> {
    const callNumber = ++this.#followCount;
    this.deadlines.setRunning(options.reportsMissedDeadlines ?? true);
    try {
      await this.#readPages(options);
    } finally {
      if (callNumber === this.#followCount) this.deadlines.setRunning(false); // an aborted call can end after the next has begun
    }
  }

  async #readPages({ handleEvents, handleConnection, handleGap, after, waitSeconds, signal }: FollowOptions): Promise<void> {
    this.#startAfter(after ?? "");
    for (let isConnected = false, isAwaited = false, failureCount = 0; !signal?.aborted; ) {
      const position = this.#position, startedAt = performance.now(), readNumber = ++this.#startedReadCount;
      const controller = new AbortController(), isLongPoll: boolean = isConnected && !isAwaited;
      this.#longPoll = isLongPoll ? controller : undefined;
      const pollSeconds: number = isLongPoll ? waitSeconds ?? (this.#account.relay.isGroup ? defaultGroupWaitSeconds : defaultWaitSeconds) : 0;
      const reading = captureError(this.#readPage(position.cursor, pollSeconds, failureCount, controller, signal));
      const [page, error]: Outcome<EventPage> = await this.#reportNoticesUntil(reading, controller, handleEvents);
      isConnected = !error;
      this.#longPoll = undefined;
      if (signal?.aborted || position !== this.#position || (error && controller.signal.reason === awaitedReason)) continue;
      this.#hasNewestEvents = !error && !mayBeFull(page, performance.now() - startedAt);
      failureCount = error && !error.status ? failureCount + 1 : 0;
      if (!error) {
        const { cursor } = position;
        position.cursor = page.cursor; // for a fetchNext during handleEvents
        this.backlogTime = this.#hasNewestEvents ? undefined : this.#account.relay.getTime();
        try {
          handleConnection?.(null);
          this.deadlines.recordOutcomes(page.events);
          await handleEvents(page.events);
        } catch (cause) {
          this.#startAfter(cursor);
          throw cause;
        }
      }
      this.#handledReadNumber = readNumber;
      isAwaited = this.#readWaiters.length > 0;
      for (const resolve of this.#readWaiters.splice(0)) resolve(error);
      if (error?.code === "cursor_expired" && position.cursor) {
        this.restart();
        handleGap?.();
      } else if (error) {
        if (!isTemporary(error) && !error.mayGiveNotice) throw error;
        handleConnection?.(error);
        await sleep(Math.min(error.retryAfterMillis ?? Infinity, reconnectDelayMillis), signal);
      }
    }
  }

  /** Lets the relay free the events up to cursor, which the application has stored. It costs a disk sync, so call it every few seconds. */
  async acknowledge(cursor: string): Promise<void> {
    const { relay, path, token } = this.#account;
    await relay.call("POST", `${path}/events/ack`, token, { cursor }, { isIdempotent: true });
  }

  /** Makes follow start again after the token's last acknowledgement. */
  restart(): void {
    this.#startAfter("");
  }

  /** Resolves once follow has handled every event that exists now, and rejects if a read fails first. */
  async waitForNewest(): Promise<void> {
    const openReadNumber = this.#startedReadCount; // its page may be older than this call
    while (!this.#hasNewestEvents || this.#handledReadNumber <= openReadNumber) {
      this.#longPoll?.abort(awaitedReason);
      const error = await new Promise<RelayError | undefined>((resolve) => this.#readWaiters.push(resolve));
      if (error && error.code !== "cursor_expired") throw error;
    }
  }

  /** Returns the next events ahead of follow, which continues after them. It returns null if that has read on meanwhile. */
  async fetchNext(): Promise<MailboxEvent[] | null> {
    const position = this.#position, { cursor } = position;
    const page = await this.#account.getResource<EventPage>(formatReadPath(cursor, 0));
    if (position !== this.#position || position.cursor !== cursor) return null;
    this.#position = { cursor: page.cursor };
    this.deadlines.recordOutcomes(page.events);
    return page.events;
  }

  /** Passes the notices that become due to handleEvents, so that they wait for no read, and interrupt none. */
  async #reportNoticesUntil(reading: Promise<Outcome<EventPage>>, controller: AbortController, handleEvents: FollowOptions["handleEvents"]): Promise<Outcome<EventPage>> {
    for (let result; !result; result = await Promise.race([reading, this.deadlines.waitForNotices()])) {
      const notices = this.deadlines.listNotices(this.#position.cursor);
      try {
        if (notices.length > 0) await handleEvents(notices);
      } catch (cause) {
        controller.abort();
        throw cause;
      }
      this.deadlines.recordOutcomes(notices);
    }
    return reading;
  }

  #startAfter(cursor: string): void {
    this.#position = { cursor };
    this.#hasNewestEvents = false;
  }

  async #readPage(cursor: string, waitSeconds: number, failureCount: number, controller: AbortController, signal: AbortSignal | undefined): Promise<EventPage> {
    const { relay, path, token } = this.#account;
    const abortRead = () => { controller.abort(); };
    signal?.addEventListener("abort", abortRead);
    try {
      // The low priority gives a send the next free connection.
      return await relay.call("GET", path + formatReadPath(cursor, waitSeconds), token, undefined, { priority: "low", waitMillis: 1000 * waitSeconds, timeoutMillis: 1000 * waitSeconds + pollSlackMillis, failureCount, controller });
    } finally {
      signal?.removeEventListener("abort", abortRead);
    }
  }
}

const formatReadPath = (cursor: string, waitSeconds: number) => `/events?${new URLSearchParams({ after: cursor, wait: `${waitSeconds}s` }).toString()}`;
