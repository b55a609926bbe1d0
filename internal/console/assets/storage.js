// Values that survive a reload and end with the tab.

import { showAlert } from "./dom.js";

let isErased = false;

// Deletes all values. The page runs on until it is replaced, and can store none in that time.
export function eraseValues() {
  isErased = true;
  sessionStorage.clear();
}

// Moves the values of previousOwner to owner, unless that has its own.
export function transferValues(previousOwner, owner) {
  for (const name of ["drafts.v1", "outbox.v1"]) {
    const previous = new StoredValue(name, previousOwner), current = new StoredValue(name, owner);
    const value = previous.load();
    if (!value || current.load()) continue;
    previous.remove();
    current.save(value);
  }
}

export class StoredValue {
  #key;

  // The name includes the format's version.
  constructor(name, owner = "") {
    this.#key = `hypermesh.${name}${owner && `.${owner}`}`;
  }

  load() {
    return JSON.parse(sessionStorage.getItem(this.#key));
  }

  save(value) {
    if (isErased) return;
    try {
      sessionStorage.setItem(this.#key, JSON.stringify(value));
    } catch {
      showAlert("The browser's storage is full, so a reload would lose what you have not sent.");
    }
  }

  remove() {
    sessionStorage.removeItem(this.#key);
  }
}
