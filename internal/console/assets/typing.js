// Typing indicators, which are ephemeral messages.

import { findElement, setText } from "./dom.js";
import { listMembers } from "./peers.js";

const sendIntervalMillis = 3000;
const displayMillis = 5000;

export class Typing {
  #sentAt = -Infinity;
  #timer;

  // getPeer returns that of the open conversation.
  constructor(account, getPeer) {
    findElement("#composer textarea").addEventListener("input", () => {
      if (!findElement("#show-typing")?.checked || performance.now() - this.#sentAt < sendIntervalMillis) return;
      this.#sentAt = performance.now();
      const members = listMembers(getPeer());
      account.sendEphemeral({ to: members.length > 1 ? members : members[0], body: "typing…" }).catch(() => {}); // no promise applies to it
    });
  }

  showEvent({ from, body }) {
    clearTimeout(this.#timer);
    setText(findElement("#ephemeral"), `${from}: ${body ?? "(binary data)"}`);
    this.#timer = setTimeout(() => this.hideEvent(), displayMillis);
  }

  hideEvent() {
    setText(findElement("#ephemeral"), "");
  }
}
