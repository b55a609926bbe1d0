import type { Account } from "./account.js";
import { captureError, type RelayError } from "./errors.js";
import type { MailboxEvent, MessageStatus, Saved } from "./types.js";

const checkIntervalMillis = 1000;
// With the two checks that they need, these end within the 30 s between the default deadline and 5 minutes.
const eventTimeoutMillis = 20000;
const statusTimeoutMillis = 5000;
// A deadline may refer to a clock that has since been corrected, so none is taken to be further away than the default.
const maxRemainingMillis = 270000;
const defaultAutoRetryPeriodMillis = 7 * 24 * 3600 * 1000;
const maxRecentOutcomes = 4096;

type FailedEvent = Extract<MailboxEvent, { type: "failed" }>;

interface TrackedDelivery {
  notice: Omit<FailedEvent, "cursor">;
  /** On the clock of Date.now, as is probeAt. */
  deadline: number;
  /** Is set once deadline is seen to have passed, so that a suspend leaves the relay all of eventTimeoutMillis. */
  probeAt?: number | undefined;
}

/** Makes a failed event for each saved message whose outcome is not read in time. Only the local clock decides when. */
export class DeadlineTracker {
  readonly #account: Account;
  readonly #deliveries = new Map<string, TrackedDelivery>(); // by the IDs of the message and the recipient
  readonly #dueDeliveries = new Set<TrackedDelivery>(); // a subset
  readonly #recentOutcomes = new Map<string, number>(); // their deadlines, because an outcome can precede the response to its send
  #isRunning = false;
  #timer: ReturnType<typeof setTimeout> | undefined;
  #wakeReader: (() => void) | undefined;

  constructor(account: Account) {
    this.#account = account;
  }

  /** While it is not running, it tracks no further message and has no timer. */
  setRunning(isRunning: boolean): void {
    this.#isRunning = isRunning;
    this.#scheduleCheck();
  }

  trackMessage(saved: Saved, requestsAutoRetry = false): void {
    if (!this.#isRunning) return;
    const { id, deadline } = saved, relayDeadline = Date.parse(deadline);
    for (const [index, to_id] of (saved.recipient_ids ?? [saved.to_id ?? ""]).entries()) {
      if ((this.#recentOutcomes.get(id + to_id) ?? -Infinity) >= relayDeadline) continue;
      const to = saved.recipients?.[index] ?? saved.to ?? to_id;
      const notice: TrackedDelivery["notice"] = { type: "failed", account: this.#account.name, id, to, to_id, deadline, reason: "relay_unreachable", delivery: "unknown" };
      if (requestsAutoRetry || saved.auto_retry) notice.retry_until = new Date(relayDeadline + defaultAutoRetryPeriodMillis).toISOString();
      this.#deleteDelivery(id + to_id);
      this.#deliveries.set(id + to_id, { notice, deadline: Date.now() + Math.min(relayDeadline - this.#account.relay.getTime(), maxRemainingMillis) });
    }
    this.#scheduleCheck();
  }

  /** Ends their tracking by former. The relay gets all of eventTimeoutMillis again. */
  takeDeliveries(former: DeadlineTracker): void {
    for (const [key, { notice, deadline }] of former.#deliveries) {
      this.#deliveries.set(key, { notice, deadline });
      former.#deleteDelivery(key);
    }
    this.#scheduleCheck();
  }

  recordOutcomes(events: MailboxEvent[]): void {
    for (const event of events) {
      if (event.type !== "delivered" && event.type !== "failed") continue;
      const key = event.id + event.to_id, tracked = this.#deliveries.get(key);
      if (tracked && Date.parse(event.deadline) < Date.parse(tracked.notice.deadline)) continue; // of the send before a retry
      this.#deleteDelivery(key);
      this.#recentOutcomes.set(key, Date.parse(event.deadline));
      for (const oldest of this.#recentOutcomes.keys()) {
        if (this.#recentOutcomes.size <= maxRecentOutcomes) break;
        this.#recentOutcomes.delete(oldest);
      }
    }
  }

  /** Returns the notices that are due. They stay so until they are passed to recordOutcomes. */
  listNotices(cursor: string): FailedEvent[] {
    return [...this.#dueDeliveries].map(({ notice }) => ({ ...notice, cursor }));
  }

  /** Resolves once a notice is due, unless it is called again before. */
  waitForNotices(): Promise<undefined> {
    return new Promise((resolve) => {
      this.#wakeReader = () => { resolve(undefined); };
      if (this.#dueDeliveries.size > 0) this.#wakeReader();
    });
  }

  #deleteDelivery(key: string): void {
    const tracked = this.#deliveries.get(key);
    if (tracked) this.#dueDeliveries.delete(tracked);
    this.#deliveries.delete(key);
  }

  #scheduleCheck(): void {
    if (this.#isRunning && this.#deliveries.size > 0) {
      this.#timer ??= setTimeout(() => { this.#checkDeadlines(); }, checkIntervalMillis);
      return;
    }
    clearTimeout(this.#timer);
    this.#timer = undefined;
  }

  #checkDeadlines(): void {
    const now = Date.now(), overdue: TrackedDelivery[] = [];
    for (const tracked of this.#deliveries.values()) {
      if (now > tracked.deadline) tracked.probeAt ??= now + eventTimeoutMillis;
      if (now < (tracked.probeAt ?? Infinity)) continue;
      tracked.probeAt = Infinity;
      overdue.push(tracked);
    }
    this.#timer = undefined;
    this.#scheduleCheck();
    void this.#probeDeliveries(overdue);
  }

  /**
   * All requests share one timeout, and a delivery without a status by then has an unknown outcome. Each status that makes a notice
   * unnecessary restarts it, because a healthy relay can lack any number of outcomes, as after repeated idempotency keys.
   */
  async #probeDeliveries(overdue: TrackedDelivery[]): Promise<void> {
    const { relay, path, token } = this.#account;
    let endsAt = Date.now() + statusTimeoutMillis, requestedID = "", whole: MessageStatus | undefined, error: RelayError | undefined;
    for (const tracked of overdue) {
      const { notice } = tracked, key = notice.id + notice.to_id, timeoutMillis = endsAt - Date.now();
      if (this.#deliveries.get(key) !== tracked) continue;
      if (requestedID !== notice.id) { // one status has all recipients
        requestedID = notice.id;
        [whole, error] = timeoutMillis > 0 ? await captureError(relay.call<MessageStatus>("GET", `${path}/messages/${notice.id}`, token, undefined, { timeoutMillis, isIdempotent: false })) : [];
      }
      const status = whole?.recipient_count ? whole.undelivered?.find(({ to_id }) => to_id === notice.to_id) ?? { state: "delivered" as const } : whole;
      if (this.#deliveries.get(key) !== tracked) continue;
      if (status?.state === "pending") {
        tracked.probeAt = undefined;
      } else if (status?.state === "delivered" || error?.code === "not_found") {
        this.#deleteDelivery(key);
        endsAt = Date.now() + statusTimeoutMillis;
      } else {
        if (status) Object.assign(notice, { reason: status.reason, delivery: status.delivery, retry_until: status.retry_until });
        this.#dueDeliveries.add(tracked);
        this.#wakeReader?.();
      }
    }
  }
}
