// The conversation list and the open thread, derived from the account's event stream and its outbox.

import { Composer } from "./composer.js";
import { createElement, findElement, handleSubmit, runAction, setChildren, setText, showAlert, withdrawAlert } from "./dom.js";
import { Outbox } from "./outbox.js";
import { Bubble, Thread } from "./thread.js";

const maxRetainedMessages = 5000;
const maxShownMessages = 300;

const getText = (message) => message.body ?? `(${atob(message.body_base64).length} bytes of binary data)`;
const getPreview = (message) => getText(message).slice(0, 120);
const describeReason = (reason) => (reason ? `Reason: ${reason.replaceAll("_", " ")}.` : "");

function setBounded(map, key, value) {
  if (map.set(key, value).size > maxRetainedMessages) map.delete(map.keys().next().value);
}

// A delivery is final, even if a restarted relay then reports the message as failed.
function mergeOutcome(earlier, { type, delivery, reason, retry_until }) {
  const isDelivered = earlier?.state === "delivered" || type === "delivered" || delivery === "yes";
  return isDelivered ? { state: "delivered", reason: "" } : { state: "failed", delivery, reason: (!earlier?.retryUntil && earlier?.reason) || reason, retryUntil: retry_until };
}

function createAvatar(handle) {
  const avatar = createElement("span", { class: "avatar", "aria-hidden": true }, [...handle][0]);
  avatar.style.setProperty("--hue", [...handle].reduce((hash, character) => (hash * 31 + character.codePointAt(0)) % 360, 0));
  return avatar;
}

export class Conversations {
  #messages = new Map(); // by "TYPE ID" in arrival order; a message to oneself is both sent and received
  #earlyOutcomes = new Map(); // by ID; a notice can overtake its sent event
  #bubbles = new WeakMap(); // by message or outbox entry
  #rows = new Map(); // the buttons of the list, by peer
  #thread = new Thread();
  #composer;
  #outbox;
  #cursor = "";
  #isRenderPending = false;

  constructor(account, traceRoute) {
    this.account = account;
    this.#outbox = new Outbox(account, (changed) => {
      if (changed?.error) showAlert(`Your message to ${changed.message.to} is not confirmed${changed.state === "sending" ? " yet" : ""}. ${changed.error}`, changed);
      else if (changed) withdrawAlert(changed);
      this.#scheduleRender();
    });
    this.#composer = new Composer(account?.handle, (message) => {
      this.#outbox.addMessage(message);
      this.#thread.showNewest();
    });
    handleSubmit("#open-conversation", ({ peer }) => {
      if (peer.value.trim()) this.#selectPeer(peer.value.trim());
      peer.value = "";
    });
    findElement("#trace-peer").addEventListener("click", () => runAction(() => traceRoute(this.#composer.peer)));
    findElement("#acknowledge").addEventListener("click", () => runAction(() => this.#acknowledgeEvents()));
    this.#scheduleRender();
  }

  get hasUnsentMessages() {
    return this.#outbox.hasUnsavedEntries;
  }

  get hasDrafts() {
    return this.#composer.listPeers().length > 0;
  }

  handleEvent(event) {
    this.#cursor = event.cursor;
    if (event.type === "message" || event.type === "sent") this.#addMessage(event);
    else if (event.type === "data_loss") showAlert("The operator restarted this relay without its newest data. Recent messages may be missing.");
    else if (["delivered", "failed", "settled"].includes(event.type)) this.#recordOutcome(event);
    this.#scheduleRender();
  }

  // Asks for the outcomes that were among the skipped events.
  async handleGap() {
    showAlert("Another tab or device with this token has cleared messages that this tab has not shown.");
    for (const entry of this.#outbox.entries.filter(({ state }) => state === "saved")) {
      this.#addMessage({ ...entry.message, type: "sent", id: entry.id, sent_at: Date.now() });
    }
    for (const { id, to } of [...this.#messages.values()].filter(({ type, state }) => type === "sent" && state === "pending")) {
      const status = await this.account.getResource(`/messages/${id}`).catch(() => ({ state: "failed", delivery: "unknown", reason: "outcome_was_cleared" }));
      if (status.state !== "pending") this.#recordOutcome({ ...status, type: status.state, id, to });
      this.#scheduleRender();
    }
  }

  #addMessage(event) {
    const key = `${event.type} ${event.id}`, peer = event.from ?? event.to;
    if (this.#messages.has(key)) return;
    setBounded(this.#messages, key, { ...event, peer, state: "pending", ...this.#earlyOutcomes.get(event.id) });
    if (event.type === "sent" && !this.#outbox.entries.some(({ id }) => id === event.id)) this.#outbox.markEchoed(event);
    if (!this.#composer.peer) this.#composer.selectPeer(peer);
  }

  #recordOutcome(event) {
    const message = this.#messages.get(`sent ${event.id}`);
    const outcome = mergeOutcome(message ?? this.#earlyOutcomes.get(event.id), event);
    if (message) Object.assign(message, outcome);
    else setBounded(this.#earlyOutcomes, event.id, outcome);
    if (event.type === "failed" && outcome.state === "failed") showAlert(`Your message to ${event.to} ${event.retry_until ? "has not arrived yet, and your relay keeps trying" : "failed"}. ${describeReason(event.reason)}`, event.id);
    if (outcome.state === "delivered") withdrawAlert(event.id);
  }

  #selectPeer(peer) {
    this.#composer.selectPeer(peer);
    this.#renderAll();
    this.#thread.showNewest();
    this.#composer.focusField();
  }

  async #retryMessage(message) {
    const { reason } = message;
    Object.assign(message, { state: "pending", reason: "" }); // first, because the outcome can precede the response
    this.#scheduleRender();
    try {
      await this.account.postRequest(`/messages/${message.id}/retry`);
    } catch (error) {
      if (message.state === "pending") Object.assign(message, { state: "failed", reason });
      this.#scheduleRender();
      throw error;
    }
  }

  async #acknowledgeEvents() {
    if (!this.#cursor || !confirm("The relay will delete all events so far, including older ones that are not shown. Continue?")) return;
    const finished = [...this.#messages].filter(([, message]) => message.type === "message" || (message.state !== "pending" && !(message.state === "failed" && message.retryUntil)));
    await this.account.postRequest("/events/ack", { cursor: this.#cursor });
    for (const [key] of finished) this.#messages.delete(key);
    this.#scheduleRender();
  }

  #scheduleRender() {
    if (!this.#isRenderPending) requestAnimationFrame(() => this.#renderAll());
    this.#isRenderPending = true;
  }

  #renderAll() {
    for (const entry of this.#outbox.entries.filter(({ id }) => this.#messages.has(`sent ${id}`))) this.#outbox.removeEntry(entry);
    this.#isRenderPending = false;
    const { peer } = this.#composer;
    const messagesByPeer = Map.groupBy([...this.#messages.values()].reverse(), (message) => message.peer);
    const entriesByPeer = Map.groupBy(this.#outbox.entries.filter((entry) => entry.error || !entry.isEchoed), (entry) => entry.message.to);
    const peers = new Set([...entriesByPeer.keys(), ...messagesByPeer.keys(), ...this.#composer.listPeers(), ...(peer ? [peer] : [])]);
    this.#rows = new Map([...peers].map((other) => [other, this.#renderRow(other, messagesByPeer.get(other), entriesByPeer.get(other))]));
    setChildren(findElement("#conversations"), [...this.#rows.values()]);
    setText(findElement("#thread-title"), peer ?? "No conversation yet");
    findElement("#trace-peer").hidden = !peer;
    const shown = (messagesByPeer.get(peer) ?? []).filter((message, index) => index < maxShownMessages || message.state === "failed");
    this.#thread.setElements([...shown.reverse().map((message) => this.#renderMessage(message)), ...(entriesByPeer.get(peer) ?? []).map((entry) => this.#renderEntry(entry))]);
  }

  // messages has the newest first.
  #renderRow(peer, messages = [], entries = []) {
    const row = this.#rows.get(peer) ?? createElement("button", { click: () => this.#selectPeer(peer) }, createAvatar(peer), createElement("b", {}, peer), createElement("span", {}));
    const failureCount = messages.filter(({ type, state }) => type === "sent" && state === "failed").length + entries.filter(({ error }) => error).length;
    const draft = peer === this.#composer.peer ? "" : this.#composer.getDraftText(peer), latest = entries.at(-1)?.message ?? messages[0];
    let summary = latest ? getPreview(latest) : "New conversation";
    if (draft) summary = `Draft: ${getPreview({ body: draft })}`;
    if (failureCount) summary = `${failureCount} failed`;
    row.setAttribute("aria-current", peer === this.#composer.peer);
    row.lastChild.className = failureCount ? "hint warning" : "hint";
    setText(row.lastChild, summary);
    return row;
  }

  #getBubble(key, message, createActions) {
    if (!this.#bubbles.has(key)) {
      const quoted = this.#messages.get(`message ${message.reply_to}`) ?? this.#messages.get(`sent ${message.reply_to}`);
      const quote = message.reply_to && (quoted ? getPreview(quoted) : "an earlier message");
      const content = { text: getText(message), quote, sentAt: message.sent_at && new Date(message.sent_at), isOutgoing: message.type !== "message" };
      this.#bubbles.set(key, new Bubble(content, createActions()));
    }
    return this.#bubbles.get(key);
  }

  #renderMessage(message) {
    const bubble = this.#getBubble(message, message, () => ({
      ...(message.type === "sent" && { Retry: () => runAction(() => this.#retryMessage(message)), Cancel: () => runAction(() => this.account.postRequest(`/messages/${message.id}/cancel`)) }),
      Reply: () => this.#composer.startReply({ id: message.id, preview: getPreview(message) }),
    }));
    if (message.type === "message") return bubble.update({ status: `${message.hops} ${message.hops === 1 ? "hop" : "hops"}`, labels: ["Reply"] });
    const hasFailed = message.state === "failed";
    if (hasFailed && message.retryUntil) {
      return bubble.update({ className: "pending", status: `trying until ${new Date(message.retryUntil).toLocaleString()}`, reason: describeReason(message.reason), labels: ["Cancel", "Reply"] });
    }
    const status = hasFailed && message.delivery === "unknown" ? "failed, delivery unknown" : message.state;
    return bubble.update({ className: message.state, status, reason: describeReason(message.reason), labels: hasFailed ? ["Retry", "Reply"] : ["Reply"] });
  }

  #renderEntry(entry) {
    const bubble = this.#getBubble(entry, entry.message, () => ({
      Retry: () => runAction(() => this.#outbox.retryEntry(entry)),
      Edit: () => runAction(() => {
        this.#composer.restoreText(entry.message.body);
        this.#outbox.removeEntry(entry);
      }),
    }));
    if (entry.state !== "unsent") return bubble.update({ className: "pending", status: entry.error ? "retrying" : entry.state, reason: entry.error, labels: [] });
    return bubble.update({ className: "failed", status: entry.mayBeSent ? "failed, may have been sent" : "failed, not sent", reason: entry.error, labels: ["Retry", "Edit"] });
  }
}
