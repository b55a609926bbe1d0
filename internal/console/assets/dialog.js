// A modal dialog with the button that opens it.

import { createElement, findElement, setText } from "./dom.js";

// actions has the listener of each of the row's buttons, by its label.
export const createRow = (text, actions = {}) => createElement("li", {}, createElement("span", { dir: "auto" }, text),
  ...Object.entries(actions).map(([label, click]) => createElement("button", { click }, label)));

export class Dialog {
  #error = createElement("p", { class: "hint warning", role: "alert", hidden: "" });
  #element;

  // The button is #open-ID. refresh runs whenever the dialog opens.
  constructor(id, title, refresh) {
    this.#element = createElement("dialog", { id, class: "panel", "aria-label": title },
      createElement("header", {}, createElement("h2", {}, title), createElement("button", { click: () => this.#element.close() }, "Close")), this.#error);
    document.body.append(this.#element);
    this.button = findElement(`#open-${id}`);
    this.button.hidden = false;
    this.button.addEventListener("click", () => {
      this.#element.showModal();
      this.runAction(refresh);
    });
  }

  append(...children) {
    this.#element.append(...children);
  }

  // The dialog covers the page's alert, so it has its own.
  async runAction(action) {
    setText(this.#error, "");
    await action().catch((error) => setText(this.#error, error.message));
  }
}
