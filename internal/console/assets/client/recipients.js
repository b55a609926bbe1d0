import { SequenceQueue } from "./queue.js";
import { isAccountID } from "./types.js";
export const listRecipients = ({ message }) => (Array.isArray(message.to) ? message.to : [message.to]);
/** A relay takes the names with equal results for one. */
const normalizeName = (name) => (isAccountID(name) ? name.toLowerCase() : name.normalize());
export const hasHandle = (entry) => !listRecipients(entry).every(isAccountID);
/** The entries of an outbox, in one queue for each recipient. */
export class RecipientQueues {
    #sequences = new Map();
    #queues = new Map(); // by normalized name
    #entriesWithHandle = new SequenceQueue((entry) => (hasHandle(entry) ? this.#sequences.get(entry) : undefined));
    #getSequence = (entry) => this.#sequences.get(entry);
    #postedSequences = new Map(); // of the latest posted entry by recipient, while an earlier one may have a handle
    #addedCount = 0;
    listEntries() {
        return [...this.#sequences.keys()];
    }
    hasEntry(entry) {
        return this.#sequences.has(entry);
    }
    addEntry(entry) {
        this.#sequences.set(entry, this.#addedCount++);
        for (const name of listRecipients(entry))
            this.#insertEntries(name, [entry]);
        if (hasHandle(entry))
            this.#entriesWithHandle.insertItems([entry]);
    }
    removeEntry(entry) {
        this.#sequences.delete(entry);
        for (const name of listRecipients(entry).map(normalizeName))
            if (!this.#queues.get(name)?.getFirst())
                this.#queues.delete(name);
    }
    /** Returns the first entry of each recipient of entry. */
    listFirstEntries(entry) {
        return listRecipients(entry).map((name) => this.#queues.get(normalizeName(name))?.getFirst()).filter((first) => first !== undefined);
    }
    /** Returns the first entry that shares a recipient with entry, unless that is entry. */
    findPredecessor(entry) {
        const first = this.listFirstEntries(entry).reduce((a, b) => (this.#precedes(b, a) ? b : a), entry);
        return first === entry ? undefined : first;
    }
    sharesRecipient(entry) {
        return listRecipients(entry).some((name) => this.#queues.get(normalizeName(name))?.listItems().some((other) => other !== entry));
    }
    /** Reports whether entry or an earlier one names a recipient by its handle. */
    hasHandleUpTo(entry) {
        const first = this.#entriesWithHandle.getFirst();
        return first !== undefined && !this.#precedes(entry, first);
    }
    recordPost(entry) {
        if (!this.#entriesWithHandle.getFirst())
            this.#postedSequences.clear();
        if (this.hasHandleUpTo(entry))
            for (const name of listRecipients(entry))
                this.#postedSequences.set(normalizeName(name), this.#sequences.get(entry) ?? 0);
    }
    /** Returns the entries for handle that precede one which has been posted to id. */
    listOvertakenEntries(handle, id) {
        const postedSequence = this.#postedSequences.get(normalizeName(id)) ?? 0;
        return this.#queues.get(normalizeName(handle))?.listItems().filter((entry) => (this.#sequences.get(entry) ?? 0) < postedSequence) ?? [];
    }
    /** Addresses the entries for handle to id, and returns them. */
    replaceRecipient(handle, id) {
        const replacedName = normalizeName(handle), changed = this.#queues.get(replacedName)?.listItems() ?? [];
        const replaceName = (name) => (normalizeName(name) === replacedName ? id : name);
        for (const { message } of changed)
            message.to = Array.isArray(message.to) ? message.to.map(replaceName) : replaceName(message.to);
        this.#queues.delete(replacedName);
        if (changed.length > 0)
            this.#insertEntries(id, changed);
        return changed;
    }
    #precedes(a, b) {
        return (this.#sequences.get(a) ?? Infinity) < (this.#sequences.get(b) ?? Infinity);
    }
    #insertEntries(name, entries) {
        const normalized = normalizeName(name), queue = this.#queues.get(normalized) ?? new SequenceQueue(this.#getSequence);
        this.#queues.set(normalized, queue);
        queue.insertItems(entries);
    }
}
