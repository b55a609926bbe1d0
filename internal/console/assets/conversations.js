// The conversation list and the open thread, derived from the account's events and its outbox.

import { isAccountID, Outbox } from "./api.js";
import { Composer } from "./composer.js";
import { describeReason } from "./deliveries.js";
import { createElement, findElement, handleSubmit, runAction, setChildren, setText, showAlert, withdrawAlert } from "./dom.js";
import { hasFailed, isDisplayable, isFinished, isShown, Mailbox } from "./mailbox.js";
import { Outcomes } from "./outcomes.js";
import { ignoreNotFound, joinMembers, listMembers, normalizeName, Peers } from "./peers.js";
import { StoredValue } from "./storage.js";
import { Bubble, Thread } from "./thread.js";
import { Typing } from "./typing.js";
import { listInWindow, SeenSlices } from "./visibility.js";

const maxShownMessages = 300;
const maxCatchUpReads = 5;
const dataLossText = "The operator restarted this relay without its newest data. Recent messages may be missing.";
const resendWarningText = "If you send it again, the recipient may get it twice.";
const editWarningText = "If you edit it, the recipient may get both versions.";
const truncationText = "Only the oldest and the newest messages are loaded. Read and acknowledge the oldest to load more.";

function getText(content) {
  if (!content) return "(The text of this message was cleared, or has not been loaded.)";
  return content.body ?? `(${atob(content.body_base64).length} bytes of binary data, in base64)\n${content.body_base64}`;
}

const lacksDeliveryEvent = ({ outcome, hasDeliveryEvent }) => outcome.state === "delivered" && !hasDeliveryEvent;
const getPreview = (content) => getText(content).slice(0, 120);

function createAvatar(handle) {
  const avatar = createElement("span", { class: "avatar", "aria-hidden": true }, [...handle][0]);
  avatar.style.setProperty("--hue", [...handle].reduce((hash, character) => (hash * 31 + character.codePointAt(0)) % 360, 0));
  return avatar;
}

export class Conversations {
  #mailbox;
  #displayed = []; // { message, outcome, element } of each message in the thread, in order
  #displayedLosses = []; // the same of each data loss
  #listed = []; // { peer, messages, entries } of each row of the list
  #bubbles = new WeakMap(); // by content, message without content, or outbox entry
  #rows = new Map(); // the buttons of the list, by peer
  #thread = new Thread(() => this.#handleUserAction());
  #earlierButton = createElement("button", { id: "show-earlier", click: () => this.#showEarlierMessages() });
  #shownLimit = maxShownMessages;
  #composer;
  #outbox;
  #outcomes;
  #peers;
  #typing;
  #accountDialog;
  #stopping = new AbortController();
  #isRenderPending = false;

  constructor(account, traceRoute, accountDialog) {
    this.account = account;
    this.#accountDialog = accountDialog;
    this.#mailbox = new Mailbox(account?.name);
    this.#peers = new Peers(account?.name, (handle, id) => this.#replacePeer(handle, id));
    this.#outcomes = new Outcomes(account, this.#mailbox, (message, isQuiet) => this.#reportOutcome(message, isQuiet));
    this.#outbox = this.#openOutbox();
    this.#composer = new Composer(account?.name, (message) => {
      this.#outbox.addMessage(message);
      this.#thread.showNewest();
    });
    this.#typing = new Typing(account, () => this.#composer.peer);
    handleSubmit("#open-conversation", async ({ peer }) => {
      const name = normalizeName(peer.value.trim());
      const previousPeer = this.#composer.peer;
      peer.value = "";
      if (name) await this.#openConversation(name);
      if (name.includes(",") && this.#composer.peer === name) await this.#openGroupConversation(name, previousPeer, peer);
    });
    findElement("#trace-peer").addEventListener("click", () => runAction(() => traceRoute(this.#composer.peer, this.#peers.getName(this.#composer.peer))));
    findElement("#acknowledge").addEventListener("click", async ({ target }) => {
      target.ariaBusy = true;
      await runAction(() => this.#acknowledgeEvents());
      target.ariaBusy = false;
    });
    findElement("#show-unseen").addEventListener("click", () => this.#showNextUnseen());
    addEventListener("focus", () => this.#checkDisplayedFailures());
    for (const type of ["pointerdown", "keydown", "wheel"]) addEventListener(type, () => this.#markViewAsShown(), { capture: true, passive: true });
    addEventListener("scroll", () => this.#handleUserAction());
    addEventListener("resize", () => this.#scheduleRender());
    this.#scheduleRender();
  }

  get hasUnsentMessages() {
    return this.#outbox.entries.some(({ state }) => state !== "saved");
  }

  get hasUnconfirmedMessages() {
    return this.#outbox.entries.some(({ state, mayBeSent, isInFlight }) => state !== "saved" && (mayBeSent || isInFlight));
  }

  get hasDrafts() {
    return this.#composer.listPeers().length > 0;
  }

  stopSending() {
    this.#stopping.abort();
  }

  // Must be called periodically with the active epoch.
  async refreshPeers(epoch) {
    for (const peer of this.#listUnsavedPeers().flatMap(listMembers)) if (!isAccountID(peer)) await this.#peers.resolveName(peer).catch(ignoreNotFound);
    await this.#peers.refreshHandles(epoch);
    this.#scheduleRender();
  }

  handleEvent(event) {
    if (event.type === "ephemeral") {
      if (this.#mailbox.getPeer(event) === this.#composer.peer) this.#typing.showEvent(event);
      return;
    }
    this.#peers.recordHandle({ id: event.from_id ?? event.to_id, handle: event.from ?? event.to, epoch: event.epoch });
    event.recipient_ids?.forEach((id, index) => this.#peers.recordHandle({ id, handle: event.recipients[index], epoch: event.epoch }));
    const message = this.#mailbox.addEvent(event);
    if (message?.type === "data_loss") showAlert(dataLossText);
    else if (event.type === "sent") this.#outbox.handleSentEvent(event);
    else if (message && event.type !== message.type) this.#outcomes.applyEvent(message, event);
    if (message?.missedNotice) this.#outcomes.requestStatus(message);
    if (!this.#composer.peer && message?.peer && isDisplayable(message)) this.#composer.selectPeer(message.peer);
    this.#scheduleRender();
  }

  handleEvents(events) {
    for (const event of events) this.handleEvent(event);
    this.#accountDialog?.handleEvents(events);
  }

  // Asks for the outcomes that were among the skipped events.
  handleGap() {
    showAlert("Another tab or device with this token has cleared messages that this tab has not shown.");
    this.#mailbox.forgetCursors();
    for (const message of this.#mailbox.messages.filter(({ type }) => type === "sent")) this.#outcomes.requestStatus(message);
  }

  // Returns the peers that need no event to be listed.
  #listUnsavedPeers() {
    return [...new Set([this.#composer.peer, ...this.#composer.listPeers(), ...this.#outbox.entries.map(({ message }) => this.#mailbox.getPeer(message))])].filter(Boolean);
  }

  #replacePeer(handle, id) {
    if (handle !== id) {
      this.#composer.replacePeer(handle, id);
      if (isAccountID(id)) this.#outbox.replaceRecipient(handle, id);
    }
    this.#scheduleRender();
  }

  // The conversation opens before the lookup, because the user's next keys belong in its draft.
  // The last known holder may have lost the handle, so it opens only to continue its draft, and only during the lookup.
  async #openConversation(name) {
    const holder = this.#peers.findPeer(name), peer = this.#composer.getDraftText(holder) ? holder : name;
    this.#selectPeer(peer);
    const draftText = this.#composer.getDraftText(peer);
    const id = await this.#peers.resolveName(name).catch(() => name); // a send reports the error
    if (peer !== id && this.#composer.peer === id) {
      this.#renderAll();
      this.#checkDisplayedFailures();
    }
    if (id === peer || this.#composer.peer !== peer) return;
    if (this.#composer.getDraftText(peer) === draftText) this.#selectPeer(id);
    else if (id === name) throw new Error(`The handle ${name} could not be looked up. This conversation is with its last known holder.`);
    else throw new Error(`The handle ${name} has passed to another account. This conversation is with its former holder.`);
  }

  // text is a list of names, unless it is a handle. If a name is unknown, text returns to field.
  async #openGroupConversation(text, previousPeer, field) {
    if (await this.#peers.resolveName(text).catch(ignoreNotFound)) return;
    const names = text.split(",").map((name) => normalizeName(name.trim())).filter(Boolean);
    const ids = await Promise.all(names.map((name) => this.#peers.resolveName(name).catch(ignoreNotFound)));
    const unknownNames = names.filter((_, index) => !ids[index]);
    if (unknownNames.length > 0) {
      if (this.#composer.peer === text && !this.#composer.getDraftText(text)) this.#selectPeer(previousPeer);
      field.value ||= text;
      throw new Error(`No account is named ${unknownNames.join(" or ")}. Correct the list.`);
    }
    if (ids.length > 0) this.#replacePeer(text, joinMembers(ids, this.account.name));
  }

  #addSaved(entry) {
    const message = this.#mailbox.addEvent({ ...entry.message, type: "sent", id: entry.id, sent_at: Date.now() });
    if (entry.mayBeSent) this.#outcomes.requestStatus(message); // its events may have been acknowledged
  }

  #reportEntry(entry) {
    if (entry?.error) showAlert(`Your message to ${this.#peers.getName(this.#mailbox.getPeer(entry.message))} is not confirmed${entry.state === "sending" ? " yet" : ""}. ${entry.error}`, entry);
    else if (entry) withdrawAlert(entry);
    this.#scheduleRender();
  }

  #reportOutcome(message, isQuiet) {
    const { state, reason, retryUntil, missedText } = message.outcome;
    if (missedText && !isQuiet) showAlert(`Your message has not reached all its recipients. ${missedText}`, message);
    else if (state === "failed" && !isQuiet) showAlert(`Your message to ${this.#peers.getName(message.peer)} ${retryUntil ? "has not arrived yet, and your relay keeps trying" : "failed"}. ${describeReason(reason)}`, message);
    else if (state !== "checking") withdrawAlert(message);
    this.#outbox.releaseSavedEntries();
    this.#scheduleRender();
  }

  // Another tab or device may have retried them.
  #checkDisplayedFailures() {
    for (const message of this.#displayed.map(({ message }) => message).filter(hasFailed)) this.#outcomes.requestStatus(message);
  }

  #listDisplayedInWindow() {
    return [...this.#displayedLosses, ...listInWindow(this.#displayed, ({ element }) => element)];
  }

  #findUnseenOffset({ message, outcome, element }) {
    return (message.seenSlices ??= new SeenSlices()).findUnseenOffset(element, outcome);
  }

  // A message counts as shown once each part of it has been in view while the user acted. One that only passed through the thread does not.
  #markViewAsShown() {
    for (const displayed of this.#listDisplayedInWindow()) {
      const { message, outcome, element } = displayed;
      if (message.shownOutcome === outcome) continue;
      if (this.#findUnseenOffset(displayed) === undefined) message.shownOutcome = outcome;
      else message.seenSlices.recordView(element, outcome);
    }
  }

  #handleUserAction() {
    this.#markViewAsShown();
    this.#renderList();
  }

  #showNextUnseen() {
    this.#markViewAsShown();
    const isNext = (message) => message.peer === this.#composer.peer && !isShown(message), next = this.#mailbox.messages.find(isNext);
    if (!this.#displayed.some(({ message }) => message === next)) this.#shownLimit = Infinity;
    this.#renderAll();
    const displayed = this.#displayed.find(({ message }) => message === next);
    if (displayed) this.#thread.showPosition(displayed.element, this.#findUnseenOffset(displayed) ?? 0);
    this.#handleUserAction();
  }

  #selectPeer(peer) {
    this.#markViewAsShown();
    if (peer !== this.#composer.peer) this.#typing.hideEvent();
    this.#composer.selectPeer(peer);
    this.#shownLimit = maxShownMessages;
    this.#renderAll();
    this.#thread.showNewest();
    this.#composer.focusField();
    this.#renderList();
    this.#checkDisplayedFailures();
  }

  #showEarlierMessages() {
    this.#shownLimit = Infinity;
    this.#renderAll();
    this.#thread.showOldest();
    this.#handleUserAction();
  }

  // A status can report a delivery before the stream does. An acknowledgement at the stream's cursor would keep that message.
  async #fetchDeliveryEvents() {
    for (let readCount = 0; readCount < maxCatchUpReads && this.#mailbox.messages.some(lacksDeliveryEvent); readCount++) {
      const events = await this.account.events.fetchNext();
      if (events?.length === 0) return; // another client has acknowledged the event
      this.handleEvents(events ?? []);
    }
  }

  // A cursor acknowledges every earlier event, so this stops before the first one that must stay.
  async #acknowledgeEvents() {
    this.#markViewAsShown();
    if (this.#mailbox.messages.some(lacksDeliveryEvent)) await this.#fetchDeliveryEvents();
    const failures = this.#mailbox.messages.filter((message) => hasFailed(message) && isShown(message));
    if (failures.length > 0) await this.#outcomes.refreshOutcomes(failures); // another client may have retried them
    if (this.#accountDialog?.hasStrangers) await this.#accountDialog.refreshRequests();
    const hasNotice = (message) => this.#accountDialog?.needsEvent(message.type === "token_created" ? message.id : message.content?.from_id);
    const isClearable = (message) => isShown(message) && isFinished(message) && !hasNotice(message);
    const { cursor, blocker } = this.#mailbox.findAcknowledgeable(isClearable);
    if (cursor) {
      if (!confirm("The relay will delete the messages that you have been shown. Continue?")) return;
      await this.account.events.acknowledge(cursor);
    }
    this.#mailbox.removeAcknowledged(cursor, isClearable);
    if (this.#mailbox.needsReload) {
      this.#mailbox.removeAll();
      this.account.events.restart();
    }
    this.#scheduleRender();
    if (blocker?.type === "data_loss") throw new Error("The notice of a data loss has not been in view. It and all later messages are kept.");
    if (blocker?.type === "token_created") throw new Error('"Account" has a warning about a new token. Until you dismiss it, all later messages are kept.');
    if (blocker && isShown(blocker) && hasNotice(blocker)) throw new Error(`"Account" has a request of ${this.#peers.getName(blocker.content.from_id)}. Until you decide it, it and all later messages are kept.`);
    const unseen = blocker?.type === "sent" ? "a message of yours that has not been in view" : "an unread message";
    if (blocker && !isShown(blocker)) throw new Error(`The conversation with ${this.#peers.getName(blocker.peer)} has ${unseen}. It and all later messages are kept.`);
    if (blocker) throw new Error(`Your message to ${this.#peers.getName(blocker.peer)} is still being tried. It and all later messages are kept.`);
  }

  #scheduleRender() {
    if (!this.#isRenderPending) requestAnimationFrame(() => this.#renderAll());
    this.#isRenderPending = true;
  }

  #renderAll() {
    this.#isRenderPending = false;
    const { peer } = this.#composer;
    const messagesByPeer = Map.groupBy(this.#mailbox.messages.filter(isDisplayable), (message) => message.peer);
    const dataLosses = messagesByPeer.get(undefined) ?? [], messages = messagesByPeer.get(peer) ?? [];
    messagesByPeer.delete(undefined);
    const entriesByPeer = Map.groupBy(this.#outbox.entries.filter(({ state }) => state !== "saved"), (entry) => this.#mailbox.getPeer(entry.message));
    const displayed = messages.filter((message, index) => index >= messages.length - this.#shownLimit || hasFailed(message) || !isFinished(message));
    this.#displayed = displayed.map((message) => ({ message, outcome: message.outcome, element: this.#renderMessage(message) }));
    this.#displayedLosses = dataLosses.map((message) => ({ message, outcome: message.outcome, element: findElement("#mailbox-notice") }));
    const newestFirst = this.#mailbox.messages.map((message) => message.peer).reverse().filter((other) => messagesByPeer.has(other));
    const peers = new Set([...entriesByPeer.keys(), ...newestFirst, ...this.#composer.listPeers(), ...(peer ? [peer] : [])]);
    this.#listed = [...peers].map((other) => ({ peer: other, messages: messagesByPeer.get(other) ?? [], entries: entriesByPeer.get(other) ?? [] }));
    setText(findElement("#mailbox-notice"), [dataLosses.length > 0 && dataLossText, this.#mailbox.isTruncated && truncationText].filter(Boolean).join(" "));
    setText(findElement("#thread-title"), this.#peers.getName(peer) ?? "No conversation yet");
    findElement("#composer textarea").placeholder = `Message to ${this.#peers.getName(peer)}`;
    this.#peers.saveHandles(this.#listUnsavedPeers());
    findElement("#trace-peer").hidden = !peer || listMembers(peer).length > 1;
    const earlierCount = messages.length - displayed.length;
    setText(this.#earlierButton, `Show ${earlierCount} earlier ${earlierCount === 1 ? "message" : "messages"}`);
    this.#thread.setElements([
      ...(earlierCount > 0 ? [this.#earlierButton] : []),
      ...this.#displayed.map(({ element }) => element),
      ...(entriesByPeer.get(peer) ?? []).map((entry) => this.#renderEntry(entry)),
    ]);
    this.#renderList();
  }

  // What is in view now counts as read here, and is recorded at the user's next action.
  #renderList() {
    const inView = this.#listDisplayedInWindow().filter((displayed) => !isShown(displayed.message) && this.#findUnseenOffset(displayed) === undefined);
    const outcomesInView = new Map(inView.map(({ message, outcome }) => [message, outcome]));
    const isUnseen = (message) => !isShown(message, outcomesInView.get(message));
    this.#rows = new Map(this.#listed.map((listed) => [listed.peer, this.#renderRow(listed, isUnseen)]));
    setChildren(findElement("#conversations"), [...this.#rows.values()]);
    findElement("#show-unseen").hidden = !this.#listed.find(({ peer }) => peer === this.#composer.peer)?.messages.some(isUnseen);
  }

  #renderRow({ peer, messages, entries }, isUnseen) {
    const name = this.#peers.getName(peer), previousRow = this.#rows.get(peer);
    const row = previousRow?.querySelector("b").textContent === name ? previousRow : createElement("button", { click: () => this.#selectPeer(peer) },
      createAvatar(name), createElement("b", {}, name), createElement("span", { class: "unread" }), createElement("span", {}));
    const failureCount = messages.filter(hasFailed).length + entries.filter(({ state }) => state === "unsent").length;
    const unreadCount = messages.filter((message) => message.type === "message" && isUnseen(message)).length;
    const draft = peer === this.#composer.peer ? "" : this.#composer.getDraftText(peer);
    let summary = entries.length + messages.length > 0 ? getPreview(entries.at(-1)?.message ?? messages.at(-1).content) : "New conversation";
    if (draft) summary = `Draft: ${getPreview({ body: draft })}`;
    if (failureCount) summary = `${failureCount} failed`;
    row.setAttribute("aria-current", peer === this.#composer.peer);
    setText(row.querySelector(".unread"), unreadCount > 0 ? `${unreadCount} unread` : "");
    row.lastChild.className = failureCount ? "hint warning" : "hint";
    setText(row.lastChild, summary);
    return row;
  }

  #getBubble(key, content, isOutgoing, createActions) {
    if (!this.#bubbles.has(key)) {
      const quoted = (this.#mailbox.findMessage("message", content?.reply_to) ?? this.#mailbox.findMessage("sent", content?.reply_to))?.content;
      const quote = content?.reply_to && (quoted ? getPreview(quoted) : "an earlier message");
      this.#bubbles.set(key, new Bubble({ text: getText(content), quote, sentAt: content?.sent_at && new Date(content.sent_at), isOutgoing }, createActions()));
    }
    return this.#bubbles.get(key);
  }

  // Names the recipients that have a message which others lack.
  #describeReached({ content, deliveredIDs, undeliveredIDs }) {
    const isReached = (id) => deliveredIDs?.has(id) || (undeliveredIDs && !undeliveredIDs.includes(id));
    const names = content?.recipient_ids?.filter(isReached).map((id) => this.#peers.getName(id)) ?? [];
    return names.length > 0 ? `Delivered to ${names.join(", ")}. ` : "";
  }

  #renderMessage(message) {
    const { content, outcome: { state, delivery, reason, retryUntil, missedText } } = message, isOutgoing = message.type === "sent";
    const bubble = this.#getBubble(content ?? message, content, isOutgoing, () => ({
      ...(isOutgoing && { Retry: () => runAction(() => this.#outcomes.retryMessage(message)), Cancel: () => runAction(() => this.account.cancel(message.id)) }),
      Reply: () => this.#composer.startReply({ id: message.id, preview: getPreview(content), thread: content?.thread }),
    }));
    const sender = listMembers(message.peer).length > 1 && !isOutgoing ? `from ${this.#peers.getName(content.from_id)}, ` : "";
    const details = this.#describeReached(message) + (missedText ?? describeReason(reason));
    if (!isOutgoing) return bubble.update({ status: `${sender}${content.hops} ${content.hops === 1 ? "hop" : "hops"}${content.stranger ? ", from a stranger" : ""}`, labels: ["Reply"] });
    if (state !== "failed") return bubble.update({ className: state === "delivered" ? state : "pending", status: state, reason: state === "pending" ? details : "", labels: ["Reply"] });
    if (retryUntil) return bubble.update({ className: "pending", status: `trying until ${new Date(retryUntil).toLocaleString()}`, reason: details, labels: ["Cancel", "Reply"] });
    return bubble.update({ className: state, status: delivery === "unknown" ? "failed, delivery unknown" : state, reason: details, labels: message.isSuperseded ? ["Reply"] : ["Retry", "Reply"] });
  }

  #renderEntry(entry) {
    const bubble = this.#getBubble(entry, entry.message, true, () => ({
      Retry: () => runAction(() => this.#outbox.retryEntry(entry)),
      Edit: () => runAction(() => {
        this.#outbox.withdrawEntry(entry);
        this.#composer.restoreMessage(entry.message);
      }),
      "Send again": () => runAction(() => this.#outbox.resendEntry(entry)),
      "Send now": () => runAction(() => this.#outbox.skipPredecessor(entry)),
    }));
    if (entry.state === "unsent" && entry.mayBeSent) return bubble.update({ className: "failed", status: "failed, may have been sent", reason: `${entry.error} ${resendWarningText}`, labels: ["Edit", "Send again"] });
    if (entry.state === "unsent") return bubble.update({ className: "failed", status: "failed, not sent", reason: entry.error, labels: ["Retry", "Edit"] });
    if (entry.error) return bubble.update({ className: "pending", status: "retrying", reason: entry.mayBeSent ? `${entry.error} ${editWarningText}` : entry.error, labels: ["Retry", "Edit"] });
    const predecessor = this.#outbox.findPredecessor(entry), isSkippable = predecessor?.state === "saved";
    if (predecessor?.error || isSkippable) return bubble.update({ className: "pending", status: "waiting for an earlier message", labels: isSkippable ? ["Edit", "Send now"] : ["Edit"] });
    return bubble.update({ className: "pending", status: "sending", labels: [] });
  }

  #openOutbox() {
    return new Outbox(this.account, {
      store: new StoredValue("outbox.v1", this.account?.name),
      tagsContentType: true,
      signal: this.#stopping.signal,
      resolveRecipient: (name) => this.#peers.resolveName(name),
      handleChange: (entry) => this.#reportEntry(entry),
      handleSaved: (entry) => this.#addSaved(entry),
      handleConfirmation: (_, { id, deadline }) => {
        const message = this.#mailbox.findMessage("sent", id);
        if (message) message.deadline ??= deadline;
      },
      keepsOrder: (id) => {
        const { state, retryUntil } = this.#mailbox.findMessage("sent", id)?.outcome ?? {};
        return state === "delivered" || Boolean(retryUntil);
      },
    });
  }
}
