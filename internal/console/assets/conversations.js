// The conversation list and the open thread, both derived from the account's event stream.

import { createElement, findElement, handleSubmit, runAction, showAlert } from "./dom.js";

const maxRetainedMessages = 5000;
const maxShownMessages = 300;

const getText = (message) => message.body ?? `(${atob(message.body_base64).length} bytes of binary data)`;
const getPreview = (message) => getText(message).slice(0, 120);
const generateKey = () => crypto.getRandomValues(new Uint32Array(4)).join("-");

function setBounded(map, key, value) {
  if (map.set(key, value).size > maxRetainedMessages) map.delete(map.keys().next().value);
}

// A delivery is final, even if a restarted relay then reports the message as failed.
function mergeOutcome(earlier, { type, delivery, reason }) {
  const isDelivered = earlier?.state === "delivered" || type === "delivered" || delivery === "yes";
  return isDelivered ? { state: "delivered", reason: "" } : { state: "failed", delivery, reason };
}

function createAvatar(handle) {
  const avatar = createElement("span", { class: "avatar", "aria-hidden": true }, [...handle][0]);
  avatar.style.setProperty("--hue", [...handle].reduce((hash, character) => (hash * 31 + character.codePointAt(0)) % 360, 0));
  return avatar;
}

export class Conversations {
  #messages = new Map(); // by "TYPE ID" in arrival order; a message to oneself is both sent and received
  #earlyOutcomes = new Map(); // by ID; a notice can overtake its sent event
  #peer = null;
  #replyTo = null;
  #cursor = "";
  #unconfirmedSend = null;
  #isRenderPending = false;

  constructor(account, traceRoute) {
    this.account = account;
    handleSubmit("#open-conversation", ({ peer }) => {
      this.#selectPeer(peer.value.trim());
      peer.value = "";
    });
    handleSubmit("#composer", (fields) => this.#sendMessage(fields));
    findElement("#composer textarea").addEventListener("keydown", (event) => {
      if (event.key !== "Enter" || event.shiftKey || event.isComposing) return;
      event.preventDefault();
      event.target.form.elements.send.click();
    });
    findElement("#trace-peer").addEventListener("click", () => runAction(() => traceRoute(this.#peer)));
    findElement("#acknowledge").addEventListener("click", () => runAction(() => this.#acknowledgeEvents()));
  }

  handleEvent(event) {
    this.#cursor = event.cursor;
    const key = `${event.type === "message" ? "message" : "sent"} ${event.id}`;
    if (event.type === "message" || event.type === "sent") {
      setBounded(this.#messages, key, { ...event, peer: event.from ?? event.to, state: "pending", ...this.#earlyOutcomes.get(event.id) });
      this.#peer ??= event.from ?? event.to;
    } else if (event.type === "data_loss") {
      showAlert("The operator restarted this relay without its newest data. Recent messages may be missing.");
    } else if (this.#messages.has(key)) {
      this.#updateMessage(this.#messages.get(key), mergeOutcome(this.#messages.get(key), event));
    } else {
      setBounded(this.#earlyOutcomes, event.id, mergeOutcome(this.#earlyOutcomes.get(event.id), event));
      if (event.type === "failed") showAlert(`Message ${event.id} to ${event.to} failed: ${event.reason}.`);
    }
    this.#scheduleRender();
  }

  #updateMessage(message, changes) {
    Object.assign(message, changes, { element: null });
    this.#scheduleRender();
  }

  #selectPeer(peer, replyTo = null) {
    this.#peer = peer;
    this.#replyTo = replyTo;
    this.#renderAll();
    findElement("#composer textarea").focus();
  }

  async #sendMessage({ body, send }) {
    const message = { to: this.#peer, body: body.value, reply_to: this.#replyTo?.id };
    // Sending the same draft after an error reuses the key, so the recipient sees it once.
    const draft = JSON.stringify(message);
    if (this.#unconfirmedSend?.draft !== draft) this.#unconfirmedSend = { draft, key: generateKey() };
    send.disabled = body.readOnly = true;
    try {
      await this.account.postRequest("/messages", { ...message, idempotency_key: this.#unconfirmedSend.key });
    } finally {
      send.disabled = body.readOnly = false;
    }
    body.value = "";
    this.#unconfirmedSend = this.#replyTo = null;
    this.#scheduleRender();
  }

  async #retryMessage(message) {
    this.#updateMessage(message, { state: "pending" }); // first, because the outcome can precede the response
    try {
      await this.account.postRequest(`/messages/${message.id}/retry`);
    } catch (error) {
      if (message.state === "pending") this.#updateMessage(message, { state: "failed" });
      throw error;
    }
  }

  async #acknowledgeEvents() {
    if (!this.#cursor || !confirm("The relay will delete all events so far, including older ones that are not shown. Continue?")) return;
    const finished = [...this.#messages].filter(([, message]) => message.type === "message" || message.state !== "pending");
    await this.account.postRequest("/events/ack", { cursor: this.#cursor });
    for (const [key] of finished) this.#messages.delete(key);
    this.#scheduleRender();
  }

  #scheduleRender() {
    if (!this.#isRenderPending) requestAnimationFrame(() => this.#renderAll());
    this.#isRenderPending = true;
  }

  #renderAll() {
    this.#isRenderPending = false;
    const byPeer = Map.groupBy([...this.#messages.values()].reverse(), (message) => message.peer);
    findElement("#conversations").replaceChildren(...[...byPeer].map(([peer, [latest]]) =>
      createElement("button", { "aria-current": peer === this.#peer, click: () => this.#selectPeer(peer) },
        createAvatar(peer), createElement("b", {}, peer), createElement("span", { class: "hint" }, getPreview(latest)))));

    const list = findElement("#messages"), title = findElement("#thread-title");
    const showsNewest = title.textContent !== this.#peer || list.scrollHeight - list.scrollTop - list.clientHeight < 40;
    const thread = (byPeer.get(this.#peer) ?? []).slice(0, maxShownMessages).reverse();
    list.replaceChildren(...thread.map((message) => (message.element ??= this.#createMessage(message))));
    title.textContent = this.#peer || "No conversation yet";
    findElement("#composer").hidden = findElement("#trace-peer").hidden = !this.#peer;
    Object.assign(findElement("#cancel-reply"), {
      hidden: !this.#replyTo,
      textContent: this.#replyTo && `✕  Replying to: ${getPreview(this.#replyTo)}`,
      onclick: () => this.#selectPeer(this.#peer),
    });
    if (showsNewest) list.scrollTop = list.scrollHeight;
  }

  #createMessage(message) {
    const isOutgoing = message.type === "sent";
    const quoted = this.#messages.get(`message ${message.reply_to}`) ?? this.#messages.get(`sent ${message.reply_to}`);
    const sentAt = new Date(message.sent_at);
    const stateLabel = message.state === "failed" && message.delivery === "unknown" ? "failed, delivery unknown" : message.state;
    return createElement("article", { class: isOutgoing ? "message outgoing" : "message" },
      createElement("div", { class: "content" },
        message.reply_to ? createElement("blockquote", {}, quoted ? getPreview(quoted) : "an earlier message") : null,
        createElement("p", { dir: "auto" }, getText(message))),
      createElement("footer", {},
        createElement("time", { title: sentAt.toLocaleString() }, sentAt.toLocaleTimeString([], { timeStyle: "short" })),
        isOutgoing
          ? createElement("span", { class: message.state, title: message.reason ?? "" }, stateLabel)
          : createElement("span", {}, `${message.hops} ${message.hops === 1 ? "hop" : "hops"}`),
        message.state === "failed" ? createElement("button", { click: () => runAction(() => this.#retryMessage(message)) }, "Retry") : null,
        createElement("button", { click: () => this.#selectPeer(message.peer, message) }, "Reply")));
  }
}
