/** A queue in the order of its items' sequence numbers. An item leaves it when it no longer has a number. */
export class SequenceQueue {
    #getSequence;
    #slots = [];
    #firstIndex = 0;
    constructor(getSequence) {
        this.#getSequence = getSequence;
    }
    /** Takes amortized constant time. */
    getFirst() {
        for (let slot; (slot = this.#slots[this.#firstIndex]) && this.#getSequence(slot.item) === undefined;)
            this.#firstIndex++;
        if (2 * this.#firstIndex > this.#slots.length) {
            this.#slots.splice(0, this.#firstIndex);
            this.#firstIndex = 0;
        }
        return this.#slots[this.#firstIndex]?.item;
    }
    listItems() {
        return this.#slots.map(({ item }) => item).filter((item) => this.#getSequence(item) !== undefined);
    }
    /** items must be in order. It takes time for them, and for the present items that follow their first. */
    insertItems(items) {
        const added = items.map((item) => ({ item, sequence: this.#getSequence(item) ?? 0 })), firstSequence = added[0]?.sequence ?? Infinity;
        const startIndex = Math.max(this.#firstIndex, this.#slots.findLastIndex(({ sequence }) => sequence <= firstSequence) + 1);
        const tail = startIndex < this.#slots.length ? this.#slots.splice(startIndex).concat(added).sort((a, b) => a.sequence - b.sequence) : added;
        for (const slot of tail)
            this.#slots.push(slot);
    }
}
