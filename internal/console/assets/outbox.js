// Messages that the user has sent and the relay has not confirmed.

import { isTemporary } from "./api.js";
import { StoredValue } from "./storage.js";

const retryTimeoutMillis = 4 * 60 * 1000; // less than the time for which a relay remembers an idempotency key
const retryDelayMillis = 1000;
const maxRetryDelayMillis = 10000; // the cause of a refusal can end before its retry_after_ms
const unassignedAccountID = "0".repeat(32); // a send to it is always refused

const generateKey = () => crypto.getRandomValues(new Uint32Array(4)).join("-");

// An entry has the request in message, and the state "sending" or "unsent". Only a recipient's first entry
// is posted, so the later ones also wait for an unsent one, until the user retries or edits it.
export class Outbox {
  entries;
  #account;
  #mailbox;
  #stored;
  #handleChange;
  #handleSaved;
  #activeRecipients = new Set();
  #postedEntries = new Set(); // those with a request in flight
  #interruptDelays = new Map(); // by recipient
  #checkedEchoes = new WeakMap(); // by entry

  // handleChange gets an entry if its error has changed. handleSaved gets an entry and the relay's response.
  constructor(account, mailbox, { handleChange, handleSaved }) {
    this.#account = account;
    this.#mailbox = mailbox;
    this.#handleChange = handleChange;
    this.#handleSaved = handleSaved;
    this.#stored = new StoredValue("outbox.v1", account?.handle);
    this.entries = this.#stored.load() ?? [];
    for (const entry of this.entries) {
      entry.mayBeSent ||= entry.state === "sending" && Boolean(entry.expiresAt); // the reload interrupted it
      queueMicrotask(() => this.#postEntries(entry.message.to));
    }
  }

  addMessage(message) {
    this.entries.push({ message: { ...message, idempotency_key: generateKey() }, state: "sending" });
    this.#saveEntries();
    this.#postEntries(message.to);
  }

  retryEntry(entry) {
    Object.assign(entry, { state: "sending", error: "", expiresAt: Date.now() + retryTimeoutMillis });
    this.#saveEntries(entry);
    this.#interruptDelays.get(entry.message.to)?.();
    this.#postEntries(entry.message.to);
  }

  withdrawEntry(entry) {
    if (this.#postedEntries.has(entry) || !this.entries.includes(entry)) throw new Error("The message is being sent, so it cannot be edited now.");
    this.#removeEntry(entry);
    this.#interruptDelays.get(entry.message.to)?.();
    this.#postEntries(entry.message.to);
  }

  // Returns the first entry of the same recipient, unless that is entry.
  findPredecessor(entry) {
    const first = this.#findFirst(entry.message.to);
    return first === entry ? undefined : first;
  }

  // Returns the sent message that is probably entry. Only the response tells its ID, so this compares the content.
  findEcho(entry) {
    if (!entry.mayBeSent && !this.#postedEntries.has(entry)) return undefined;
    return this.#listEqualMessages(entry).find(({ id }) => !entry.earlierIDs?.includes(id));
  }

  // Completes the expired entries that the relay has saved. An echo is no proof, because another client can send
  // the same text. A conflict is: the relay has the entry's idempotency key, so its repetition adds no copy.
  async resumeEchoedEntries() {
    for (const entry of this.entries.filter(({ state }) => state === "unsent")) {
      const echo = this.findEcho(entry);
      if (!echo || this.#checkedEchoes.get(entry) === echo) continue;
      this.#checkedEchoes.set(entry, echo);
      const error = await this.#account.postRequest("/messages", { ...entry.message, to: unassignedAccountID }).then(() => null, (cause) => cause);
      if (error?.code === "conflict" && this.entries.includes(entry)) this.retryEntry(entry);
      else if (error && isTemporary(error)) this.#checkedEchoes.delete(entry);
    }
  }

  #listEqualMessages({ message }) {
    return this.#mailbox.messages.filter(({ type, peer, content }) => type === "sent" && peer === message.to && content?.body === message.body && content.reply_to === message.reply_to);
  }

  #findFirst(recipient) {
    return this.entries.find((entry) => entry.message.to === recipient);
  }

  #removeEntry(entry) {
    this.entries = this.entries.filter((other) => other !== entry);
    entry.error = "";
    this.#saveEntries(entry);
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
      entry.state = "unsent";
      entry.error ||= "The relay did not confirm it.";
      return this.#saveEntries(entry);
    }
    if (!entry.mayBeSent) entry.earlierIDs = this.#listEqualMessages(entry).map(({ id }) => id);
    this.#postedEntries.add(entry);
    this.#saveEntries();
    const [saved, error] = await this.#account.postRequest("/messages", entry.message).then((result) => [result], (cause) => [null, cause]);
    this.#postedEntries.delete(entry);
    if (saved) {
      this.#handleSaved(entry, saved);
      return this.#removeEntry(entry);
    }
    const isNewError = entry.error !== error.message || !isTemporary(error);
    entry.error = error.message;
    entry.mayBeSent ||= !(error.status < 500) && error.code !== "not_ready";
    if (!isTemporary(error)) entry.state = "unsent";
    this.#saveEntries(isNewError ? entry : undefined);
    return isTemporary(error) ? Math.min(error.retryAfterMillis || retryDelayMillis, maxRetryDelayMillis) : undefined;
  }
}
