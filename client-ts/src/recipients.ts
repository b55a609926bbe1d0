import { SequenceQueue } from "./queue.js";
import { isAccountID, type Message } from "./types.js";

interface Entry {
  message: Pick<Message, "to">;
}

export const listRecipients = ({ message }: Entry): string[] => (Array.isArray(message.to) ? message.to : [message.to]);

/** A relay takes the names with equal results for one. */
const normalizeName = (name: string): string => (isAccountID(name) ? name.toLowerCase() : name.normalize());

export const hasHandle = (entry: Entry): boolean => !listRecipients(entry).every(isAccountID);

/** The entries of an outbox, in one queue for each recipient. */
export class RecipientQueues<T extends Entry> {
  readonly #sequences = new Map<T, number>();
  readonly #queues = new Map<string, SequenceQueue<T>>(); // by normalized name
  readonly #entriesWithHandle = new SequenceQueue<T>((entry) => (hasHandle(entry) ? this.#sequences.get(entry) : undefined));
  readonly #getSequence = (entry: T) => this.#sequences.get(entry);
  readonly #postedSequences = new Map<string, number>(); // of the latest posted entry by recipient, while an earlier one may have a handle
  #addedCount = 0;

  listEntries(): T[] {
    return [...this.#sequences.keys()];
  }

  hasEntry(entry: T): boolean {
    return this.#sequences.has(entry);
  }

  addEntry(entry: T): void {
    this.#sequences.set(entry, this.#addedCount++);
    for (const name of listRecipients(entry)) this.#insertEntries(name, [entry]);
    if (hasHandle(entry)) this.#entriesWithHandle.insertItems([entry]);
  }

  removeEntry(entry: T): void {
    this.#sequences.delete(entry);
    for (const name of listRecipients(entry).map(normalizeName)) if (!this.#queues.get(name)?.getFirst()) this.#queues.delete(name);
  }

  /** Returns the first entry of each recipient of entry. */
  listFirstEntries(entry: T): T[] {
    return listRecipients(entry).map((name) => this.#queues.get(normalizeName(name))?.getFirst()).filter((first) => first !== undefined);
  }

  /** Returns the first entry that shares a recipient with entry, unless that is entry. */
  findPredecessor(entry: T): T | undefined {
    const first = this.listFirstEntries(entry).reduce((a, b) => (this.#precedes(b, a) ? b : a), entry);
    return first === entry ? undefined : first;
  }

  sharesRecipient(entry: T): boolean {
    return listRecipients(entry).some((name) => this.#queues.get(normalizeName(name))?.listItems().some((other) => other !== entry));
  }

  /** Reports whether entry or an earlier one names a recipient by its handle. */
  hasHandleUpTo(entry: T): boolean {
    const first = this.#entriesWithHandle.getFirst();
    return first !== undefined && !this.#precedes(entry, first);
  }

  recordPost(entry: T): void {
    if (!this.#entriesWithHandle.getFirst()) this.#postedSequences.clear();
    if (this.hasHandleUpTo(entry)) for (const name of listRecipients(entry)) this.#postedSequences.set(normalizeName(name), this.#sequences.get(entry) ?? 0);
  }

  /** Returns the entries for handle that precede one which has been posted to id. */
  listOvertakenEntries(handle: string, id: string): T[] {
    const postedSequence = this.#postedSequences.get(normalizeName(id)) ?? 0;
    return this.#queues.get(normalizeName(handle))?.listItems().filter((entry) => (this.#sequences.get(entry) ?? 0) < postedSequence) ?? [];
  }

  /** Addresses the entries for handle to id, and returns them. */
  replaceRecipient(handle: string, id: string): T[] {
    const replacedName = normalizeName(handle), changed = this.#queues.get(replacedName)?.listItems() ?? [];
    const replaceName = (name: string) => (normalizeName(name) === replacedName ? id : name);
    for (const { message } of changed) message.to = Array.isArray(message.to) ? message.to.map(replaceName) : replaceName(message.to);
    this.#queues.delete(replacedName);
    if (changed.length > 0) this.#insertEntries(id, changed);
    return changed;
  }

  #precedes(a: T, b: T): boolean {
    return (this.#sequences.get(a) ?? Infinity) < (this.#sequences.get(b) ?? Infinity);
  }

  #insertEntries(name: string, entries: T[]): void {
    const normalized = normalizeName(name), queue = this.#queues.get(normalized) ?? new SequenceQueue(this.#getSequence);
    this.#queues.set(normalized, queue);
    queue.insertItems(entries);
  }
}
