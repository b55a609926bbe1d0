import { captureError, isTemporary, RelayError } from "./errors.js";
import { hasHandle, listRecipients, RecipientQueues } from "./recipients.js";
import { sleep } from "./timers.js";
const retryTimeoutMillis = 4 * 60 * 1000; // less than the time for which a relay remembers an idempotency key
const eventsTimeoutMillis = 15000;
const retryDelayMillis = 1000;
const maxRetryDelayMillis = 10000; // the cause of a refusal can end before its retry_after_ms
const maxOpenAttempts = 32; // bounds the connections, and the work in one turn of the event loop
const generatedKeyPrefix = "generated_"; // as in the Go client
const absentID = "f".repeat(32); // no account has it
const overtakenText = "Its recipient has been renamed, and a later message to that account has already been sent.";
// A relay that has lost the idempotency keys of an account also refuses its earlier tokens.
const otherTokenText = "The relay did not confirm it before you signed in with another token.";
/** A relay gives these only if it has no message with the request's idempotency key. */
const unsavedKeyCodes = ["invalid_request", "too_large", "unknown_recipient", "not_enrolled"];
/**
 * Sends messages in order, and repeats each under one idempotency key. An entry is posted once it is the first of each of its
 * recipients, so later ones also wait for an unsent one. It is posted only to an ID, so that no retry can reach another account.
 * The exception is a repeated key whose handle is no longer listed: only the relay can tell whether it has saved that one.
 * An entry fails if its handle turns out to name an account to which a later one has been posted.
 */
export class Outbox {
    #account;
    #options;
    #queues = new RecipientQueues();
    #dueEntries = new Set(); // they wait for one of maxOpenAttempts
    #attemptedEntries = new Set();
    #delays = new Map();
    #failureCounts = new WeakMap(); // of consecutive requests without a response
    #keyPrefix = generatedKeyPrefix + crypto.getRandomValues(new Uint32Array(4)).join("-");
    #generatedKeyCount = 0;
    constructor(account, options = {}) {
        this.#account = account;
        this.#options = options;
        for (const entry of options.store?.load() ?? []) {
            this.#queues.addEntry(entry);
            // The restart interrupted its request. Earlier consoles did not store isInFlight.
            entry.mayBeSent ||= entry.isInFlight ?? (entry.state === "sending" && Boolean(entry.expiresAt));
            if (entry.isInFlight)
                entry.hasUncheckedKey = false;
            entry.isInFlight = false;
            if (entry.mayBeSent && entry.state === "sending" && entry.tokenID !== account.tokenID)
                Object.assign(entry, { state: "unsent", hasExpired: true, error: otherTokenText });
            queueMicrotask(() => {
                if (entry.state === "saved")
                    options.handleSaved?.(entry);
                else
                    this.#scheduleEntry(entry);
            });
        }
    }
    /** The entries, oldest first. */
    get entries() {
        return this.#queues.listEntries();
    }
    /** It copies message. One with an idempotency_key may repeat an earlier one, so it starts with mayBeSent. */
    addMessage(message) {
        const key = message.idempotency_key?.length ? message.idempotency_key : `${this.#keyPrefix}-${++this.#generatedKeyCount}`;
        const entry = { message: { ...message, to: message.to.slice(), idempotency_key: key }, state: "sending", isInFlight: false };
        if (message.idempotency_key)
            Object.assign(entry, { mayBeSent: true, hasUncheckedKey: !key.startsWith(generatedKeyPrefix), tokenID: this.#account.tokenID });
        if (this.#options.tagsContentType)
            entry.message.content_type = `${message.content_type ?? "text/plain"}; id=${key}`;
        this.#queues.addEntry(entry);
        try {
            this.#saveEntries();
        }
        catch (cause) {
            this.#queues.removeEntry(entry); // the caller takes the message as not sent
            throw cause;
        }
        this.#scheduleEntry(entry);
        return entry;
    }
    /** Addresses the entries for handle to id. */
    replaceRecipient(handle, id) {
        this.#replaceRecipients(new Map([[handle, id]]));
    }
    #replaceRecipients(idsByHandle) {
        const overtaken = [...idsByHandle].flatMap(([handle, id]) => this.#queues.listOvertakenEntries(handle, id));
        const changed = [...idsByHandle].flatMap(([handle, id]) => this.#queues.replaceRecipient(handle, id));
        if (changed.length > 0)
            this.#saveEntries();
        for (const entry of overtaken)
            if (entry.state === "sending" && !entry.isInFlight)
                this.#recordError(entry, new RelayError(overtakenText, { status: 409, code: "recipient_changed" }));
        for (const entry of changed)
            this.#scheduleEntry(entry);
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
        if (entry.isInFlight || !this.#queues.hasEntry(entry))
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
        return this.#queues.findPredecessor(entry);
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
        if (entry.hasExpired && this.#queues.sharesRecipient(entry)) {
            this.#saveEntries(entry);
            this.releaseSavedEntries();
        }
        else {
            this.#removeEntry(entry);
        }
    }
    #isNext(entry) {
        return entry.state === "sending" && this.#queues.hasEntry(entry) && !this.findPredecessor(entry) && !this.#options.signal?.aborted;
    }
    #removeEntry(entry) {
        this.#queues.removeEntry(entry);
        entry.error = "";
        this.#resumeRecipient(entry);
    }
    #resumeRecipient(changedEntry) {
        this.#saveEntries(changedEntry);
        this.#delays.get(changedEntry)?.abort();
        for (const entry of [changedEntry, ...this.#queues.listFirstEntries(changedEntry)])
            this.#scheduleEntry(entry);
    }
    #saveEntries(changedEntry, cause) {
        if (this.#options.signal?.aborted)
            return;
        this.#options.store?.save(this.entries);
        this.#options.handleChange?.(changedEntry, cause);
    }
    #scheduleEntry(entry) {
        if (this.#attemptedEntries.has(entry) || this.#delays.has(entry) || !this.#isNext(entry))
            return;
        this.#dueEntries.add(entry);
        this.#startAttempts();
    }
    #startAttempts() {
        while (this.#attemptedEntries.size < maxOpenAttempts) {
            const [entry] = this.#dueEntries;
            if (!entry)
                return;
            this.#dueEntries.delete(entry);
            if (this.#isNext(entry))
                void this.#runAttempt(entry);
        }
    }
    async #runAttempt(entry) {
        this.#attemptedEntries.add(entry);
        const delayMillis = await this.#postEntry(entry).finally(() => this.#attemptedEntries.delete(entry));
        const delay = delayMillis ? new AbortController() : undefined;
        if (delay)
            this.#delays.set(entry, delay);
        this.#startAttempts();
        if (delay)
            await sleep(delayMillis, delay.signal);
        this.#delays.delete(entry);
        this.#scheduleEntry(entry);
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
        const [, lookupError] = await captureError(this.#prepareEntry(entry));
        if (!this.#isNext(entry))
            return 0;
        if (lookupError)
            return this.#recordError(entry, lookupError);
        Object.assign(entry, { isInFlight: true, tokenID: this.#account.tokenID });
        this.#saveEntries();
        this.#queues.recordPost(entry);
        const failureCount = this.#failureCounts.get(entry) ?? 0;
        const [saved, error] = await captureError(this.#postMessage(entry.message, failureCount));
        entry.isInFlight = false;
        if (error) {
            this.#failureCounts.set(entry, error.status ? 0 : failureCount + 1);
            if (!error.isDefinite)
                Object.assign(entry, { mayBeSent: true, hasUncheckedKey: false });
            else if (entry.hasUncheckedKey && unsavedKeyCodes.includes(error.code ?? ""))
                Object.assign(entry, { mayBeSent: false, hasUncheckedKey: false });
            return entry.id ? 0 : this.#recordError(entry, error);
        }
        this.#account.events.deadlines.trackMessage(saved, entry.message.auto_retry);
        this.#confirmEntry(entry, saved.id);
        this.#options.handleConfirmation?.(entry, saved);
        return 0;
    }
    /** A message that still has a handle is only repeated, because an epoch can give that to a recipient of other entries at any time. */
    async #postMessage(message, failureCount) {
        const { relay, path, token } = this.#account, post = (body) => relay.call("POST", `${path}/messages`, token, body, { failureCount });
        if (!hasHandle({ message }))
            return post(message);
        const [saved, error] = await captureError(post({ ...message, to_id: Array.isArray(message.to) ? message.to.map(() => absentID) : absentID }));
        if (!error)
            return saved;
        if (error.code === "conflict")
            return post(message); // the relay has the key
        throw error.code === "recipient_changed" ? new RelayError("The recipient's handle has just been listed.", { status: 503, code: "not_ready" }) : error;
    }
    async #resolveEntry(entry) {
        // An ID needs a lookup too if an earlier entry may have that account's handle.
        if (!this.#queues.hasHandleUpTo(entry))
            return;
        const names = listRecipients(entry), { resolveRecipient } = this.#options;
        await (resolveRecipient ? Promise.all(names.map((name) => resolveRecipient(name))) : this.#resolveRecipients(names));
    }
    async #prepareEntry(entry) {
        const [, error] = await captureError(this.#resolveEntry(entry));
        if (error && !(entry.mayBeSent && error.code === "not_found"))
            throw error;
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
