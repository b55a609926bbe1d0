// The outcomes of sent messages. A retry has no event, so only a status request can tell whether a failure still holds.

import { isTemporary, relay, sleep } from "./api.js";
import { describeUndelivered } from "./deliveries.js";
import { pendingOutcome } from "./mailbox.js";
import { ignoreNotFound } from "./peers.js";

const retryDelayMillis = 5000;
const deadlineCheckIntervalMillis = 1000;
const probeIntervalMillis = 10000;
// A deadline may refer to a clock that has since been corrected. With a request's timeout, this is under 5 minutes.
const maxOutcomeWaitMillis = 270 * 1000;
const autoRetryPeriodMillis = 7 * 24 * 60 * 60 * 1000; // the relay's default
const deliveredOutcome = { state: "delivered" };
const clearedStatus = { state: "failed", delivery: "unknown", reason: "outcome_was_cleared" };

// Returns how many outcomes message has. Without its content, only those of the events so far are known.
const countRecipients = ({ content, reportedIDs }) => Math.max(reportedIDs.size, (content?.recipient_ids ?? [content?.to].flat()).length);
const parseDeadline = ({ deadline, eventDeadline }) => Date.parse(deadline ?? eventDeadline);
const exceedsMaxWait = (message) => Date.now() > message.pendingSince + maxOutcomeWaitMillis;
const isOverdue = (message) => relay.getTime() > parseDeadline(message) || exceedsMaxWait(message);

export class Outcomes {
  #account;
  #mailbox;
  #handleChange;
  #isChecking = false;

  // handleChange gets each message whose outcome has changed.
  constructor(account, mailbox, handleChange) {
    this.#account = account;
    this.#mailbox = mailbox;
    this.#handleChange = handleChange;
    this.#watchDeadlines();
  }

  applyEvent(message, { type, delivery, reason, deadline, retry_until, to_id }) {
    const isDelivery = type === "delivered" || delivery === "yes";
    message.hasFailureEvent ||= type !== "delivered";
    (message.reportedIDs ??= new Set()).add(to_id);
    message.deliveredIDs ??= new Set();
    if (isDelivery) message.deliveredIDs.add(to_id);
    const isComplete = message.deliveredIDs.size >= countRecipients(message);
    if (message.hasDeliveryEvent && !isComplete) message.outcome = pendingOutcome; // it has another recipient
    message.hasDeliveryEvent = isComplete;
    if (isDelivery && isComplete) return this.#setOutcome(message, deliveredOutcome);
    if (isDelivery) return message.hasFailureEvent && this.requestStatus(message); // that failure may now be the outcome
    message.reportedFailure = retry_until ? undefined : { state: "failed", delivery, reason: reason ?? message.outcome.reason };
    const isAboutEarlierSend = Date.parse(deadline) < Date.parse(message.deadline);
    if (!isAboutEarlierSend) this.#setOutcome(message, { state: "checking", delivery, reason: reason ?? message.outcome.reason, retryUntil: retry_until });
    this.requestStatus(message); // also for an earlier send, because correcting a clock changes a deadline
  }

  requestStatus(message) {
    message.needsStatus = message.outcome.state !== "delivered";
    queueMicrotask(() => this.#checkStatuses()); // after the other events of the page
  }

  // Returns once each of messages has its current outcome, and rejects if the relay cannot tell.
  async refreshOutcomes(messages) {
    for (const message of messages) {
      const { outcome } = message;
      const status = await this.#fetchStatus(message).catch(ignoreNotFound);
      if (status && (status.state !== "failed" || status.retry_until) && message.outcome === outcome) this.#applyStatus(message, status);
    }
  }

  async retryMessage(message) {
    const { outcome } = message;
    message.isRetrying = true;
    this.#setOutcome(message, pendingOutcome); // first, because the outcome can precede the response
    try {
      ({ deadline: message.deadline } = await this.#account.retry(message.id));
    } catch (error) {
      if (message.outcome === pendingOutcome) this.#setOutcome(message, { ...outcome, delivery: error.isDefinite ? outcome.delivery : "unknown" }, true);
      throw error;
    } finally {
      message.isRetrying = false;
      this.requestStatus(message);
    }
  }

  // The status of a superseded message's id describes the later message. One with an unknown deadline is
  // about such a message or a retry, and only the remaining events tell which.
  async #fetchStatus(message) {
    const status = await this.#account.getStatus(message.id);
    if (![message.deadline, message.eventDeadline].includes(status.deadline)) await this.#account.events.waitForNewest();
    if (message.isSuperseded) throw Object.assign(new Error(`A later message has the id ${message.id}.`), { code: "not_found", status: 404 });
    if (status.state === "pending") message.hasAutoRetry = status.auto_retry;
    return status;
  }

  // A delivery is final, even if a restarted relay then reports the message as failed.
  #setOutcome(message, outcome, isQuiet = false) {
    const isUnchanged = ["state", "delivery", "reason", "retryUntil", "missedText"].every((field) => message.outcome[field] === outcome[field]);
    if (isUnchanged || message.outcome.state === "delivered") return;
    Object.assign(message, { outcome, pendingSince: Date.now(), nextProbeAt: undefined });
    this.#handleChange(message, isQuiet);
  }

  #listPending() {
    return this.#mailbox.messages.filter(({ type, outcome, isRetrying }) => type === "sent" && outcome.state === "pending" && !isRetrying);
  }

  // Asks for each missing deadline, and checks that the relay answers once one has passed.
  async #watchDeadlines() {
    for (; ; await sleep(deadlineCheckIntervalMillis)) {
      try {
        for (const message of this.#listPending()) await this.#probeMessage(message);
      } catch {
        for (const message of this.#listPending()) if (this.#needsNotice(message)) this.#reportOverdue(message);
      }
    }
  }

  // If the relay served a full page after the deadline, the outcome is on an unread page.
  #needsNotice(message) {
    return parseDeadline(message) < this.#account.events.backlogTime ? exceedsMaxWait(message) : isOverdue(message);
  }

  // A relay that answers has the outcome in the event stream.
  async #probeMessage(message) {
    const { outcome } = message;
    if (outcome.state !== "pending" || (message.deadline && !isOverdue(message)) || Date.now() < message.nextProbeAt) return;
    const status = await this.#fetchStatus(message).catch(ignoreNotFound);
    if (message.outcome !== outcome) return;
    message.deadline = status?.deadline ?? message.deadline;
    if (!status || isOverdue(message)) message.nextProbeAt = Date.now() + probeIntervalMillis;
  }

  // The relay's status replaces this outcome once it answers.
  #reportOverdue(message) {
    const retryUntil = message.hasAutoRetry ? (parseDeadline(message) || Date.now()) + autoRetryPeriodMillis : undefined;
    this.#setOutcome(message, { state: "failed", delivery: "unknown", reason: "relay_unreachable", retryUntil });
    this.requestStatus(message);
  }

  async #checkStatuses() {
    if (this.#isChecking) return;
    this.#isChecking = true;
    const findNext = () => this.#mailbox.messages.findLast(({ needsStatus, isRetrying }) => needsStatus && !isRetrying);
    for (let message = findNext(); message; message = findNext()) await this.#checkStatus(message);
    this.#isChecking = false;
  }

  async #checkStatus(message) {
    const { outcome } = message;
    message.needsStatus = false;
    if (outcome.state === "delivered") return;
    const [status, error] = await this.#fetchStatus(message).then((result) => [result], (cause) => [null, cause]);
    if (error && isTemporary(error)) {
      message.needsStatus = true;
      for (const unchecked of this.#mailbox.messages) this.#acceptFailure(unchecked); // a notice must not wait for the relay
      return sleep(retryDelayMillis);
    }
    message.needsStatus ||= message.outcome !== outcome || message.isRetrying;
    if (message.needsStatus) return; // the response is outdated
    if (status) this.#applyStatus(message, status);
    else if (error.code === "not_found" && outcome.state === "pending") this.#applyStatus(message, clearedStatus);
    else this.#acceptFailure(message);
  }

  #applyStatus(message, { state, delivery, reason, deadline, retry_until, undelivered }) {
    message.deadline = deadline;
    const missedText = undelivered?.some((status) => status.state === "failed") ? describeUndelivered(undelivered) : undefined;
    message.undeliveredIDs = undelivered?.map(({ to_id }) => to_id);
    this.#setOutcome(message, state === "failed" ? { state, delivery, reason, retryUntil: retry_until, missedText } : { state, missedText });
  }

  #acceptFailure(message) {
    if (message.outcome.state === "checking") this.#setOutcome(message, { ...message.outcome, state: "failed" });
  }
}
