/** A queue in the order of its items' sequence numbers. An item leaves it when it no longer has a number. */
export class SequenceQueue<T> {
  readonly #getSequence: (item: T) => number | undefined;
  readonly #slots: { item: T; sequence: number }[] = [];
  #firstIndex = 0;

  constructor(getSequence: (item: T) => number | undefined) {
    this.#getSequence = getSequence;
  }

  /** Takes amortized constant time. */
  getFirst(): T | undefined {
    for (let slot; (slot = this.#slots[this.#firstIndex]) && this.#getSequence(slot.item) === undefined; ) this.#firstIndex++;
    if (2 * this.#firstIndex > this.#slots.length) {
      this.#slots.splice(0, this.#firstIndex);
      this.#firstIndex = 0;
    }
    return this.#slots[this.#firstIndex]?.item;
  }

  listItems(): T[] {
    return this.#slots.map(({ item }) => item).filter((item) => this.#getSequence(item) !== undefined);
  }

  /** items must be in order. It takes time for them, and for the present items that follow their first. */
  insertItems(items: T[]): void {
    const added = items.map((item) => ({ item, sequence: this.#getSequence(item) ?? 0 })), firstSequence = added[0]?.sequence ?? Infinity;
    const startIndex = Math.max(this.#firstIndex, this.#slots.findLastIndex(({ sequence }) => sequence <= firstSequence) + 1);
    const tail = startIndex < this.#slots.length ? this.#slots.splice(startIndex).concat(added).sort((a, b) => a.sequence - b.sequence) : added;
    for (const slot of tail) this.#slots.push(slot);
  }
}
