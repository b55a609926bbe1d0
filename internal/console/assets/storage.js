// Values that survive a reload and end with the tab.

import { showAlert } from "./dom.js";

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
