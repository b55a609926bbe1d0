// The messages that the event stream has reported, and how far their events may be acknowledged.

import { joinMembers } from "./peers.js";

const maxNewestMessages = 5000;
const maxOldestMessages = 1000;

// An outcome is immutable. Its state is "pending", "delivered" or "failed", or "checking" for a failure
// that a retry may have superseded. With several recipients, missedText describes the undelivered ones once any has failed.
export const pendingOutcome = { state: "pending" };

export const hasFailed = ({ outcome }) => outcome.state === "failed" && !outcome.retryUntil;

// The relay may still report a failure of an unfinished message, and the user then needs its text.
export const isFinished = (message) => message.type !== "sent" || message.outcome.state === "delivered" || hasFailed(message);

// An outcome alone is displayed, except a delivered event.
export const isDisplayable = ({ content, hasFailureEvent }) => Boolean(content || hasFailureEvent);

// shownOutcome is the outcome with which message was last displayed. A delivery need not be displayed again.
export function isShown(message, shownOutcome = message.shownOutcome) {
  return !isDisplayable(message) || shownOutcome === message.outcome || (shownOutcome?.state === "pending" && message.outcome.state === "delivered");
}

// A message has a type ("message", "sent" or "data_loss"), id, peer and outcome, and its event in content.
// That is missing if it was acknowledged earlier, or if a notice has overtaken it. eventDeadline is the deadline of its latest event.
// missedNotice means that a notice overtook its sent event, and was taken for that of an earlier message with its id.
export class Mailbox {
  messages = []; // in arrival order
  // isTruncated means that messages between the oldest and the newest were dropped, and must be read again.
  isTruncated = false;
  #messagesByKey = new Map(); // by "TYPE ID"; a message to oneself is both sent and received
  #unacknowledged = []; // { cursor, message } of consecutive events, from the token's last acknowledgement on
  #ownID;

  constructor(ownID) {
    this.#ownID = ownID;
  }

  // Takes an event, or the message of an outbox entry.
  getPeer({ from_id, to_id, to, recipient_ids }) {
    const names = [from_id, recipient_ids ?? to_id ?? to].flat().filter(Boolean);
    return names.length > 1 ? joinMembers(names, this.#ownID) : names[0];
  }

  findMessage(type, id) {
    return this.#messagesByKey.get(`${type} ${id}`);
  }

  // Returns the message that event is about. An event without a cursor is not from the relay.
  addEvent(event) {
    const type = ["delivered", "failed", "settled"].includes(event.type) ? "sent" : event.type;
    if (type === "token_created" && !this.isTruncated) this.#unacknowledged.push({ cursor: event.cursor, message: { type, id: event.token.id } });
    if (!["message", "sent", "data_loss"].includes(type)) return undefined;
    const id = event.id ?? event.cursor;
    const previous = this.findMessage(type, id);
    if (event.type === type && event.cursor) this.#selectSend(event);
    const message = this.findMessage(type, id) ?? this.#addMessage({ type, id, peer: this.getPeer(event), outcome: pendingOutcome, pendingSince: Date.now() });
    if (event.type === type && !message.content?.cursor) {
      if (!message.content) message.outcome = { ...message.outcome }; // so that it is not shown yet
      Object.assign(message, { content: event, peer: this.getPeer(event) });
    }
    if (event.deadline) {
      message.missedNotice = previous !== message && previous?.eventDeadline === event.deadline;
      message.eventDeadline = event.deadline;
    }
    message.hasAutoRetry ||= event.auto_retry;
    if (event.cursor && !this.isTruncated) this.#unacknowledged.push({ cursor: event.cursor, message });
    return message;
  }

  // Must be called when the stream starts again from the token's last acknowledgement.
  forgetCursors() {
    for (const message of this.messages) message.reportedFailure = undefined; // a skipped event may be its delivery
    this.#unacknowledged = [];
  }

  // Returns the cursor before the first event whose message fails isClearable, and that message.
  findAcknowledgeable(isClearable) {
    const index = this.#unacknowledged.findIndex(({ message }) => !isClearable(message));
    return { cursor: this.#unacknowledged[(index < 0 ? this.#unacknowledged.length : index) - 1]?.cursor, blocker: this.#unacknowledged[index]?.message };
  }

  // Removes the messages that pass isClearable and have no event after cursor.
  removeAcknowledged(cursor, isClearable) {
    const acknowledged = this.#unacknowledged.splice(0, this.#unacknowledged.findLastIndex((entry) => entry.cursor === cursor) + 1);
    const candidates = new Set(this.isTruncated ? acknowledged.map(({ message }) => message) : this.messages);
    for (const { message } of this.#unacknowledged) candidates.delete(message);
    const isRemoved = (message) => candidates.has(message) && isClearable(message);
    for (const message of this.messages.filter(isRemoved)) this.#removeKey(message);
    this.messages = this.messages.filter((message) => !isRemoved(message));
  }

  get needsReload() {
    return this.isTruncated && this.#unacknowledged.length === 0;
  }

  removeAll() {
    Object.assign(this, { messages: [], isTruncated: false });
    this.#messagesByKey.clear();
    this.forgetCursors();
  }

  // An expired idempotency key gives a new message with equal content the same id. From here on, id means the one of sent_at.
  #selectSend({ type, id, sent_at, deadline }) {
    const current = this.findMessage(type, id);
    // Only a failure can overtake its own sent event.
    if (current && !current.content && (current.hasDeliveryEvent || Date.parse(current.eventDeadline) < Date.parse(deadline))) this.#supersedeMessage(current);
    if (!current?.content?.cursor || current.content.sent_at === sent_at || (type === "sent" && current.outcome.state === "pending" && !current.reportedFailure)) return;
    const known = this.messages.find((message) => message.type === type && message.id === id && message.content?.sent_at === sent_at);
    if (known) this.#messagesByKey.set(`${type} ${id}`, known);
    else this.#supersedeMessage(current);
  }

  // Only its events give its outcome, because a status that was read before the later sent event can describe that message.
  #supersedeMessage(message) {
    this.#removeKey(message);
    message.isSuperseded = true;
    if (message.reportedFailure && !message.hasDeliveryEvent) message.outcome = message.reportedFailure;
  }

  #removeKey(message) {
    if (this.findMessage(message.type, message.id) === message) this.#messagesByKey.delete(`${message.type} ${message.id}`);
  }

  #addMessage(message) {
    this.#messagesByKey.set(`${message.type} ${message.id}`, message);
    if (this.messages.push(message) <= maxOldestMessages + maxNewestMessages) return message;
    const [dropped] = this.messages.splice(maxOldestMessages, 1);
    this.#removeKey(dropped);
    const index = this.#unacknowledged.findIndex((entry) => entry.message === dropped);
    if (index >= 0) this.#unacknowledged.length = index;
    this.isTruncated = true;
    return message;
  }
}
