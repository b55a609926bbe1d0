// Messages that the user has sent and the event stream does not show yet.

import { isTemporary, sleep } from "./api.js";
import { StoredValue } from "./storage.js";

const retryTimeoutMillis = 4 * 60 * 1000; // less than the time for which a relay remembers an idempotency key
const retryDelayMillis = 1000;

const generateKey = () => crypto.getRandomValues(new Uint32Array(4)).join("-");

// An entry has the request in message, and a state: "sending", "saved" (it then has an id) or "unsent".
// Each recipient's entries are posted one at a time, which keeps their order.
export class Outbox {
  entries;
  #account;
  #stored;
  #handleChange;
  #activeRecipients = new Set();

  // handleChange gets an entry if its error has changed.
  constructor(account, handleChange) {
    this.#account = account;
    this.#handleChange = handleChange;
    this.#stored = new StoredValue("outbox.v1", account?.handle);
    this.entries = this.#stored.load() ?? [];
    for (const entry of this.entries) {
      entry.mayBeSent ||= entry.state === "sending" && Boolean(entry.expiresAt); // the reload interrupted it
      queueMicrotask(() => this.#postEntries(entry.message.to));
    }
  }

  get hasUnsavedEntries() {
    return this.entries.some((entry) => entry.state !== "saved");
  }

  addMessage(message) {
    this.entries.push({ message: { ...message, idempotency_key: generateKey() }, state: "sending" });
    this.#saveEntries();
    this.#postEntries(message.to);
  }

  retryEntry(entry) {
    Object.assign(entry, { state: "sending", error: "", expiresAt: null });
    this.#saveEntries(entry);
    this.#postEntries(entry.message.to);
  }

  removeEntry(entry) {
    this.entries = this.entries.filter((other) => other !== entry);
    entry.error = "";
    this.#saveEntries(entry);
  }

  // A sent event can precede the response that tells its ID, so the entry is matched by its content.
  markEchoed({ to, body }) {
    const posted = this.entries.find((entry) => entry.state === "sending" && entry.message.to === to);
    if (posted?.message.body === body) posted.isEchoed = true;
  }

  #saveEntries(changedEntry) {
    this.#stored.save(this.entries.filter((entry) => entry.state !== "saved"));
    this.#handleChange(changedEntry);
  }

  async #postEntries(recipient) {
    if (this.#activeRecipients.has(recipient)) return;
    this.#activeRecipients.add(recipient);
    const findNext = () => this.entries.find((entry) => entry.state === "sending" && entry.message.to === recipient);
    for (let entry = findNext(); entry; entry = findNext()) await this.#postEntry(entry);
    this.#activeRecipients.delete(recipient);
  }

  async #postEntry(entry) {
    entry.expiresAt ??= Date.now() + retryTimeoutMillis;
    if (Date.now() > entry.expiresAt) {
      entry.state = "unsent";
      entry.error ||= "The relay did not confirm it.";
      return this.#saveEntries(entry);
    }
    this.#saveEntries();
    try {
      const { id } = await this.#account.postRequest("/messages", entry.message);
      Object.assign(entry, { state: "saved", id, error: "" });
      this.#saveEntries(entry);
    } catch (error) {
      const isNewError = entry.error !== error.message || !isTemporary(error);
      entry.error = error.message;
      entry.mayBeSent ||= !(error.status < 500) && error.code !== "not_ready";
      if (!isTemporary(error)) entry.state = "unsent";
      this.#saveEntries(isNewError ? entry : undefined);
      if (isTemporary(error)) await sleep(error.retryAfterMillis ?? retryDelayMillis);
    }
  }
}
