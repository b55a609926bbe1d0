// Messages that the user has sent and the relay has not confirmed.

import { isTemporary, sleep } from "./api.js";
import { isAccountID } from "./peers.js";
import { StoredValue } from "./storage.js";

const retryTimeoutMillis = 4 * 60 * 1000; // less than the time for which a relay remembers an idempotency key
const eventsTimeoutMillis = 15000;
const retryDelayMillis = 1000;
const maxRetryDelayMillis = 10000; // the cause of a refusal can end before its retry_after_ms

// A relay that has lost the idempotency keys of an account also refuses its earlier tokens.
const otherTokenText = "The relay did not confirm it before you signed in with another token.";

const generateKey = () => crypto.getRandomValues(new Uint32Array(4)).join("-");

// An entry has the request in message, and the state "sending" or "unsent". Only a recipient's first entry
// is posted, so the later ones also wait for an unsent one, until the user retries or edits it.
// An entry that turns out to be saved after it has expired may have failed at the relay too. It stays,
// with the state "saved" and an id, until the later ones cannot overtake it.
// An entry is posted only to an ID, so that no retry can reach another account.
// Only a request to send it can set mayBeSent, and its idempotency key holds only with the token of that request.
export class Outbox {
  entries;
  #account;
  #mailbox;
  #peers;
  #stored;
  #handleChange;
  #handleSaved;
  #activeRecipients = new Set();
  #interruptDelays = new Map(); // by recipient

  // handleChange gets an entry if its error has changed. handleSaved gets an entry that has an id.
  constructor(account, mailbox, peers, { handleChange, handleSaved }) {
    this.#account = account;
    this.#mailbox = mailbox;
    this.#peers = peers;
    this.#handleChange = handleChange;
    this.#handleSaved = handleSaved;
    this.#stored = new StoredValue("outbox.v1", account?.name);
    this.entries = this.#stored.load() ?? [];
    for (const entry of this.entries) {
      entry.mayBeSent ||= entry.isInFlight ?? (entry.state === "sending" && Boolean(entry.expiresAt)); // the reload interrupted it; earlier versions did not store isInFlight
      entry.isInFlight = false;
      if (entry.mayBeSent && entry.state === "sending" && entry.tokenID !== account.tokenID) Object.assign(entry, { state: "unsent", hasExpired: true, error: otherTokenText });
      queueMicrotask(() => (entry.state === "saved" ? handleSaved(entry) : this.#postEntries(entry.message.to)));
    }
  }

  // A sent event lacks the idempotency key, so content_type repeats it.
  addMessage(message) {
    const key = generateKey();
    this.entries.push({ message: { ...message, idempotency_key: key, content_type: `text/plain; id=${key}` }, state: "sending", isInFlight: false });
    this.#saveEntries();
    this.#postEntries(message.to);
  }

  replaceRecipient(handle, id) {
    if (!this.#findFirst(handle)) return;
    for (const { message } of this.entries) if (message.to === handle) message.to = id;
    this.#saveEntries();
    this.#postEntries(id);
  }

  // The relay may forget the key of an entry with mayBeSent after expiresAt, so only resendEntry extends that.
  retryEntry(entry) {
    if (!entry.mayBeSent && !entry.isInFlight) entry.expiresAt = Date.now() + retryTimeoutMillis;
    Object.assign(entry, { state: "sending", error: "" });
    this.#saveEntries(entry);
    this.#interruptDelays.get(entry.message.to)?.();
    this.#postEntries(entry.message.to);
  }

  // Adds a copy if the relay has saved entry, has forgotten its key, and no longer has its sent event.
  resendEntry(entry) {
    Object.assign(entry, { isResent: true, expiresAt: Date.now() + retryTimeoutMillis });
    this.retryEntry(entry);
  }

  withdrawEntry(entry) {
    if (entry.isInFlight || !this.entries.includes(entry)) throw new Error("The message is being sent, so it cannot be edited now.");
    this.#removeEntry(entry);
  }

  // Lets entry overtake the saved one that it waits for.
  skipPredecessor(entry) {
    const predecessor = this.findPredecessor(entry);
    if (predecessor?.state === "saved") this.#removeEntry(predecessor);
  }

  // Returns the first entry of the same recipient, unless that is entry.
  findPredecessor(entry) {
    const first = this.#findFirst(entry.message.to);
    return first === entry ? undefined : first;
  }

  // A sent event confirms an entry whose response is late or lost.
  handleSentEvent({ id, content_type }) {
    const entry = content_type && this.entries.find(({ message }) => message.content_type === content_type);
    if (entry) this.#confirmEntry(entry, id);
  }

  // Must be called when an outcome has changed.
  releaseSavedEntries() {
    for (const entry of this.entries.filter(({ state }) => state === "saved")) {
      const { state, retryUntil } = this.#mailbox.findMessage("sent", entry.id)?.outcome ?? {};
      if (state === "delivered" || retryUntil) this.#removeEntry(entry);
    }
  }

  #confirmEntry(entry, id) {
    if (entry.id) return;
    Object.assign(entry, { state: "saved", id, error: "" });
    this.#handleSaved(entry);
    const hasSuccessor = this.entries.some((other) => other !== entry && other.message.to === entry.message.to);
    if (!entry.hasExpired || !hasSuccessor) return this.#removeEntry(entry);
    this.#saveEntries(entry);
    this.releaseSavedEntries();
  }

  #findFirst(recipient) {
    return this.entries.find((entry) => entry.message.to === recipient);
  }

  #removeEntry(entry) {
    this.entries = this.entries.filter((other) => other !== entry);
    entry.error = "";
    this.#saveEntries(entry);
    this.#interruptDelays.get(entry.message.to)?.();
    this.#postEntries(entry.message.to);
  }

  #saveEntries(changedEntry) {
    this.#stored.save(this.entries);
    this.#handleChange(changedEntry);
  }

  async #postEntries(recipient) {
    if (this.#activeRecipients.has(recipient)) return;
    this.#activeRecipients.add(recipient);
    while (this.#findFirst(recipient)?.state === "sending") {
      const delayMillis = await this.#postEntry(this.#findFirst(recipient));
      if (delayMillis) await new Promise((resolve) => this.#interruptDelays.set(recipient, resolve) && setTimeout(resolve, delayMillis));
    }
    this.#interruptDelays.delete(recipient);
    this.#activeRecipients.delete(recipient);
  }

  // Returns the delay before the next attempt, if there is one.
  async #postEntry(entry) {
    entry.expiresAt ??= Date.now() + retryTimeoutMillis;
    if (Date.now() > entry.expiresAt) {
      Object.assign(entry, { state: "unsent", hasExpired: true });
      entry.error ||= "The relay did not confirm it.";
      return this.#saveEntries(entry);
    }
    const recipient = entry.message.to;
    const lookupError = await this.#resolveRecipient(entry) ?? (entry.isResent ? await this.#readSentEvents() : null);
    if (this.#findFirst(recipient) !== entry || entry.id) return undefined;
    if (lookupError) return this.#recordError(entry, lookupError);
    Object.assign(entry, { isInFlight: true, tokenID: this.#account.tokenID });
    this.#saveEntries();
    const [saved, error] = await this.#account.postRequest("/messages", entry.message).then((result) => [result], (cause) => [null, cause]);
    entry.isInFlight = false;
    entry.mayBeSent ||= !saved && !(error.status < 500) && error.code !== "not_ready";
    if (!saved) return entry.id ? undefined : this.#recordError(entry, error);
    this.#confirmEntry(entry, saved.id);
    const message = this.#mailbox.findMessage("sent", saved.id);
    if (message) message.deadline ??= saved.deadline;
    return undefined;
  }

  // Returns null once handleSentEvent has had every sent event that exists now, or else the error.
  #readSentEvents() {
    const timeout = sleep(eventsTimeoutMillis).then(() => new Error("The relay's newest events have not been loaded yet."));
    return Promise.race([this.#account.waitForNewestEvents().then(() => null, (cause) => cause), timeout]);
  }

  // Returns the error of the lookup, if any. An ID needs one too if an earlier entry may have that account's handle.
  async #resolveRecipient(entry) {
    if (this.entries.slice(0, this.entries.indexOf(entry) + 1).every(({ message }) => isAccountID(message.to))) return null;
    return this.#peers.resolveName(entry.message.to).then(() => null, (cause) => cause);
  }

  // Returns the delay before the next attempt, if there is one.
  #recordError(entry, error) {
    const isNewError = entry.error !== error.message || !isTemporary(error);
    entry.error = error.message;
    if (!isTemporary(error)) entry.state = "unsent";
    this.#saveEntries(isNewError ? entry : undefined);
    return isTemporary(error) ? Math.min(error.retryAfterMillis || retryDelayMillis, maxRetryDelayMillis) : undefined;
  }
}
