// The elements of the open conversation.

import { createElement, findElement, setChildren, setText } from "./dom.js";

const bottomMarginPixels = 40;
const topMarginPixels = 4;

// Keeps the newest message in view until the user scrolls up.
export class Thread {
  #list = findElement("#messages");
  #showsNewest = true;
  #scrollTop = 0;

  // handleScroll is called after a scroll that this class has not caused.
  constructor(handleScroll) {
    const list = this.#list;
    list.addEventListener("scroll", () => {
      if (list.scrollHeight - list.scrollTop - list.clientHeight < bottomMarginPixels) this.#showsNewest = true;
      else if (list.scrollTop < this.#scrollTop) this.#showsNewest = false;
      if (list.scrollTop !== this.#scrollTop) handleScroll();
      this.#scrollTop = list.scrollTop;
    });
    new ResizeObserver(() => this.#keepPosition()).observe(list);
  }

  showNewest() {
    this.#showsNewest = true;
    this.#keepPosition();
  }

  showOldest() {
    this.#showsNewest = false;
    this.#list.scrollTop = this.#scrollTop = 0;
  }

  // Scrolls to the point that is offset pixels below the top of element.
  showPosition(element, offset) {
    const list = this.#list;
    list.scrollIntoView({ block: "nearest" });
    list.scrollTop += element.getBoundingClientRect().top + offset - list.getBoundingClientRect().top - topMarginPixels;
    this.#showsNewest = list.scrollHeight - list.scrollTop - list.clientHeight < 1;
    this.#scrollTop = list.scrollTop;
  }

  setElements(elements) {
    setChildren(this.#list, elements);
    this.#keepPosition();
  }

  #keepPosition() {
    if (this.#showsNewest) this.#list.scrollTop = this.#list.scrollHeight;
    this.#scrollTop = this.#list.scrollTop;
  }
}

// One message. It changes in place, so that the focus and a selection inside it stay.
export class Bubble {
  #status = createElement("span", {});
  #reason = createElement("p", { class: "reason" });
  #buttons;

  // actions maps the label of each button to its listener.
  constructor({ text, quote, sentAt, isOutgoing }, actions) {
    this.#buttons = Object.entries(actions).map(([label, click]) => createElement("button", { click }, label));
    this.element = createElement("article", { class: isOutgoing ? "message outgoing" : "message" },
      createElement("div", { class: "content" }, quote ? createElement("blockquote", {}, quote) : null, createElement("p", { dir: "auto" }, text)),
      createElement("footer", {},
        sentAt ? createElement("time", { title: sentAt.toLocaleString() }, sentAt.toLocaleTimeString([], { timeStyle: "short" })) : null,
        this.#status, ...this.#buttons),
      this.#reason);
  }

  // Shows the buttons with the given labels, and returns the element.
  update({ className = "", status, reason = "", labels }) {
    this.#status.className = className;
    setText(this.#status, status);
    setText(this.#reason, reason);
    for (const button of this.#buttons) button.hidden = !labels.includes(button.textContent);
    return this.element;
  }
}
