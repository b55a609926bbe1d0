import { captureError, isTemporary, RelayError } from "./errors.js";
import { sleep } from "./timers.js";
import { isAccountID } from "./types.js";
const retryTimeoutMillis = 4 * 60 * 1000; // less than the time for which a relay remembers an idempotency key
const eventsTimeoutMillis = 15000;
const retryDelayMillis = 1000;
const maxRetryDelayMillis = 10000; // the cause of a refusal can end before its retry_after_ms
// A relay that has lost the idempotency keys of an account also refuses its earlier tokens.
const otherTokenText = "The relay did not confirm it before you signed in with another token.";
/**
 * Sends messages in order, and repeats each under one idempotency key. Only a recipient's first entry is posted, so the later ones
 * also wait for an unsent one. An entry is posted only to an ID, so that no retry can reach another account.
 */
export class Outbox {
    entries;
    #account;
    #options;
    #activeRecipients = new Set();
    #delays = new Map(); // by recipient
    constructor(account, options = {}) {
        this.#account = account;
        this.#options = options;
        this.entries = options.store?.load() ?? [];
        for (const entry of this.entries) {
            // The restart interrupted its request. Earlier consoles did not store isInFlight.
            entry.mayBeSent ||= entry.isInFlight ?? (entry.state === "sending" && Boolean(entry.expiresAt));
            entry.isInFlight = false;
            if (entry.mayBeSent && entry.state === "sending" && entry.tokenID !== account.tokenID)
                Object.assign(entry, { state: "unsent", hasExpired: true, error: otherTokenText });
            queueMicrotask(() => {
                if (entry.state === "saved")
                    options.handleSaved?.(entry);
                else
                    void this.#postEntries(entry.message.to);
            });
        }
    }
    addMessage(message) {
        const key = message.idempotency_key ?? crypto.getRandomValues(new Uint32Array(4)).join("-");
        const entry = { message: { ...message, idempotency_key: key }, state: "sending", isInFlight: false };
        if (this.#options.tagsContentType)
            entry.message.content_type = `${message.content_type ?? "text/plain"}; id=${key}`;
        this.entries.push(entry);
        this.#saveEntries();
        void this.#postEntries(message.to);
        return entry;
    }
    /** Addresses the entries for handle to id. */
    replaceRecipient(handle, id) {
        if (!this.#findFirst(handle))
            return;
        for (const { message } of this.entries)
            if (message.to === handle)
                message.to = id;
        this.#saveEntries();
        void this.#postEntries(id);
    }
    /** Posts entry again, which cannot add a copy. So it does not extend the expiry of one with mayBeSent. */
    retryEntry(entry) {
        if (!entry.mayBeSent && !entry.isInFlight)
            entry.expiresAt = Date.now() + retryTimeoutMillis;
        Object.assign(entry, { state: "sending", error: "" });
        this.#resumeRecipient(entry);
    }
    /**
     * Posts an expired entry again, once the account's running follow has read all events. That adds a copy if the relay has saved it,
     * has forgotten its key, and handleSentEvent does not recognize it.
     */
    resendEntry(entry) {
        Object.assign(entry, { isResent: true, expiresAt: Date.now() + retryTimeoutMillis });
        this.retryEntry(entry);
    }
    withdrawEntry(entry) {
        if (entry.isInFlight || !this.entries.includes(entry))
            throw new Error("The message is being sent, so it cannot be edited now.");
        this.#removeEntry(entry);
    }
    /** Lets entry overtake the saved one that it waits for. */
    skipPredecessor(entry) {
        const predecessor = this.findPredecessor(entry);
        if (predecessor?.state === "saved")
            this.#removeEntry(predecessor);
    }
    /** Returns the first entry of the same recipient, unless that is entry. */
    findPredecessor(entry) {
        const first = this.#findFirst(entry.message.to);
        return first === entry ? undefined : first;
    }
    /** Confirms the entry of a sent event, whose response may be late or lost. It needs tagsContentType. */
    handleSentEvent({ id, content_type }) {
        const entry = this.#options.tagsContentType && content_type && this.entries.find(({ message }) => message.content_type === content_type);
        if (entry)
            this.#confirmEntry(entry, id);
    }
    /** Must be called when the result of keepsOrder may have changed. */
    releaseSavedEntries() {
        for (const entry of this.entries.filter(({ id }) => id && (this.#options.keepsOrder?.(id) ?? true)))
            this.#removeEntry(entry);
    }
    #confirmEntry(entry, id) {
        if (entry.id)
            return;
        Object.assign(entry, { state: "saved", id, error: "" });
        this.#options.handleSaved?.(entry);
        if (entry.hasExpired && this.entries.some((other) => other !== entry && other.message.to === entry.message.to)) {
            this.#saveEntries(entry);
            this.releaseSavedEntries();
        }
        else {
            this.#removeEntry(entry);
        }
    }
    #findFirst(recipient) {
        return this.entries.find((entry) => entry.message.to === recipient);
    }
    #removeEntry(entry) {
        this.entries = this.entries.filter((other) => other !== entry);
        entry.error = "";
        this.#resumeRecipient(entry);
    }
    #resumeRecipient(changedEntry) {
        this.#saveEntries(changedEntry);
        this.#delays.get(changedEntry.message.to)?.abort();
        void this.#postEntries(changedEntry.message.to);
    }
    #saveEntries(changedEntry, cause) {
        this.#options.store?.save(this.entries);
        this.#options.handleChange?.(changedEntry, cause);
    }
    async #postEntries(recipient) {
        if (this.#activeRecipients.has(recipient))
            return;
        this.#activeRecipients.add(recipient);
        for (let first = this.#findFirst(recipient); first?.state === "sending"; first = this.#findFirst(recipient)) {
            const delayMillis = await this.#postEntry(first), delay = new AbortController();
            this.#delays.set(recipient, delay);
            if (delayMillis)
                await sleep(delayMillis, delay.signal);
        }
        this.#delays.delete(recipient);
        this.#activeRecipients.delete(recipient);
    }
    /** Returns the delay before the next attempt, or 0. */
    async #postEntry(entry) {
        entry.expiresAt ??= Date.now() + retryTimeoutMillis;
        if (Date.now() > entry.expiresAt) {
            Object.assign(entry, { state: "unsent", hasExpired: true });
            if (!entry.error)
                entry.error = "The relay did not confirm it.";
            this.#saveEntries(entry);
            return 0;
        }
        const recipient = entry.message.to;
        const [, lookupError] = await captureError(this.#prepareEntry(entry));
        if (this.#findFirst(recipient) !== entry || entry.state === "saved")
            return 0;
        if (lookupError)
            return this.#recordError(entry, lookupError);
        Object.assign(entry, { isInFlight: true, tokenID: this.#account.tokenID });
        this.#saveEntries();
        const [saved, error] = await captureError(this.#account.postRequest("/messages", entry.message));
        entry.isInFlight = false;
        if (error) {
            entry.mayBeSent ||= !error.isDefinite;
            return entry.id ? 0 : this.#recordError(entry, error);
        }
        this.#confirmEntry(entry, saved.id);
        this.#options.handleConfirmation?.(entry, saved);
        return 0;
    }
    async #prepareEntry(entry) {
        // An ID needs a lookup too if an earlier entry may have that account's handle.
        if (!this.entries.slice(0, this.entries.indexOf(entry) + 1).every(({ message }) => isAccountID(message.to))) {
            await (this.#options.resolveRecipient?.(entry.message.to) ?? this.#resolveRecipient(entry.message.to));
        }
        if (!entry.isResent)
            return;
        const timer = new AbortController();
        const timeout = sleep(eventsTimeoutMillis, timer.signal).then(() => Promise.reject(new RelayError("The relay's newest events have not been loaded yet.")));
        await Promise.race([this.#account.events.waitForNewest(), timeout]).finally(() => { timer.abort(); });
    }
    async #resolveRecipient(name) {
        const { id, account: handle } = await this.#account.relay.getAddress(name);
        for (const alias of [name, handle])
            if (alias !== id)
                this.replaceRecipient(alias, id);
    }
    /** Returns the delay before the next attempt, or 0. */
    #recordError(entry, error) {
        const isNewError = entry.error !== error.message || !isTemporary(error);
        entry.error = error.message;
        if (!isTemporary(error))
            entry.state = "unsent";
        this.#saveEntries(isNewError ? entry : undefined, error);
        return isTemporary(error) ? Math.min(error.retryAfterMillis ?? retryDelayMillis, maxRetryDelayMillis) : 0;
    }
}
