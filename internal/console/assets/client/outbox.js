import { captureError, isTemporary, RelayError } from "./errors.js";
import { sleep } from "./timers.js";
import { isAccountID } from "./types.js";
const retryTimeoutMillis = 4 * 60 * 1000; // less than the time for which a relay remembers an idempotency key
const eventsTimeoutMillis = 15000;
const retryDelayMillis = 1000;
const maxRetryDelayMillis = 10000; // the cause of a refusal can end before its retry_after_ms
// A relay that has lost the idempotency keys of an account also refuses its earlier tokens.
const otherTokenText = "The relay did not confirm it before you signed in with another token.";
const listRecipients = ({ message }) => [message.to].flat();
/** The entries with the same recipients form one queue. No name has a newline. */
const getQueueName = (entry) => listRecipients(entry).join("\n");
/** Returns a function that reports whether another entry has a recipient of entry. */
function matchRecipients(entry) {
    const recipients = new Set(listRecipients(entry));
    return (other) => listRecipients(other).some((name) => recipients.has(name));
}
/**
 * Sends messages in order, and repeats each under one idempotency key. An entry is posted once it is the first of each of its
 * recipients, so later ones also wait for an unsent one. It is posted only to an ID, so that no retry can reach another account.
 */
export class Outbox {
    entries;
    #account;
    #options;
    #activeQueues = new Set();
    #delays = new Map(); // by queue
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
                    void this.#postEntries(getQueueName(entry));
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
        void this.#postEntries(getQueueName(entry));
        return entry;
    }
    /** Addresses the entries for handle to id. */
    replaceRecipient(handle, id) {
        this.#replaceRecipients(new Map([[handle, id]]));
    }
    #replaceRecipients(idsByHandle) {
        const changed = this.entries.filter((entry) => listRecipients(entry).some((name) => idsByHandle.has(name)));
        const replaceName = (name) => idsByHandle.get(name) ?? name;
        for (const { message } of changed)
            message.to = Array.isArray(message.to) ? message.to.map(replaceName) : replaceName(message.to);
        if (changed.length > 0)
            this.#saveEntries();
        for (const entry of changed)
            void this.#postEntries(getQueueName(entry));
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
    /** Returns the first entry that shares a recipient with entry, unless that is entry. */
    findPredecessor(entry) {
        const first = this.entries.find(matchRecipients(entry));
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
        if (entry.hasExpired && this.entries.filter(matchRecipients(entry)).length > 1) {
            this.#saveEntries(entry);
            this.releaseSavedEntries();
        }
        else {
            this.#removeEntry(entry);
        }
    }
    /** Returns the first entry of a queue, unless it waits for one of another. */
    #findNext(queueName) {
        const first = this.entries.find((entry) => getQueueName(entry) === queueName);
        return first && !this.findPredecessor(first) ? first : undefined;
    }
    #removeEntry(entry) {
        this.entries = this.entries.filter((other) => other !== entry);
        entry.error = "";
        this.#resumeRecipient(entry);
    }
    #resumeRecipient(changedEntry) {
        this.#saveEntries(changedEntry);
        this.#delays.get(getQueueName(changedEntry))?.abort();
        for (const queueName of new Set(this.entries.filter(matchRecipients(changedEntry)).map(getQueueName)))
            void this.#postEntries(queueName);
    }
    #saveEntries(changedEntry, cause) {
        this.#options.store?.save(this.entries);
        this.#options.handleChange?.(changedEntry, cause);
    }
    async #postEntries(queueName) {
        if (this.#activeQueues.has(queueName))
            return;
        this.#activeQueues.add(queueName);
        for (let first = this.#findNext(queueName); first?.state === "sending"; first = this.#findNext(queueName)) {
            const delayMillis = await this.#postEntry(first), delay = new AbortController();
            this.#delays.set(queueName, delay);
            if (delayMillis)
                await sleep(delayMillis, delay.signal);
        }
        this.#delays.delete(queueName);
        this.#activeQueues.delete(queueName);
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
        const queueName = getQueueName(entry);
        const [, lookupError] = await captureError(this.#prepareEntry(entry));
        if (this.#findNext(queueName) !== entry || entry.state === "saved")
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
        if (!this.entries.slice(0, this.entries.indexOf(entry) + 1).flatMap(listRecipients).every(isAccountID)) {
            const names = listRecipients(entry), { resolveRecipient } = this.#options;
            await (resolveRecipient ? Promise.all(names.map((name) => resolveRecipient(name))) : this.#resolveRecipients(names));
        }
        if (!entry.isResent)
            return;
        const timer = new AbortController();
        const timeout = sleep(eventsTimeoutMillis, timer.signal).then(() => Promise.reject(new RelayError("The relay's newest events have not been loaded yet.")));
        await Promise.race([this.#account.events.waitForNewest(), timeout]).finally(() => { timer.abort(); });
    }
    async #resolveRecipients(names) {
        const idsByHandle = new Map();
        await Promise.all(names.map(async (name) => {
            const { id, account: handle } = await this.#account.relay.getAddress(name);
            for (const alias of [name, handle])
                if (alias !== id)
                    idsByHandle.set(alias, id);
        }));
        this.#replaceRecipients(idsByHandle);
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
