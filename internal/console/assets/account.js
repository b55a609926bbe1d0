// The account's dialog: new tokens and strangers, preferences, the allow and block lists, and the history.

import { Dialog, createRow } from "./dialog.js";
import { createElement } from "./dom.js";
import { History } from "./history.js";
import { resolvePathName } from "./peers.js";

const maxShownNotices = 100;
const acceptLabels = { anyone: "Accept them", requests: "Accept 10 as a request", followed: "Refuse them" };

export class AccountDialog {
  #account;
  #notices = new Map(); // the event of each stranger and new token, by its ID
  #dialog = new Dialog("account", "Account", () => this.#refreshAll());
  #noticeList = createElement("ul", { id: "notices" });
  #contactList = createElement("ul", { id: "contacts" });
  #history;
  #form;
  #preferences; // the latest that the relay has returned

  constructor(account) {
    this.#account = account;
    this.#history = new History(account, (action) => this.#dialog.runAction(action));
    this.#form = createElement("form", { id: "preferences", submit: (event) => { event.preventDefault(); this.#dialog.runAction(() => this.#savePreferences()); } },
      createElement("label", {}, "Strangers' messages", createElement("select", { name: "accept" },
        ...Object.entries(acceptLabels).map(([value, label]) => createElement("option", { value }, label)))),
      createElement("label", {}, "Days of history", createElement("input", { name: "historyDays", type: "number", min: 0, max: 36500, required: "" })),
      createElement("button", { class: "primary" }, "Save"));
    this.#dialog.append(this.#noticeList, this.#form,
      createElement("label", { class: "hint" }, createElement("input", { id: "show-typing", type: "checkbox" }), "Tell the recipient while I type in this tab"),
      this.#contactList, this.#history.element);
  }

  get hasStrangers() {
    return [...this.#notices.values()].some(({ token }) => !token);
  }

  // Reports whether the events about the token or account with that id must stay, because only they bring back an undecided notice.
  needsEvent(id) {
    const event = this.#notices.get(id);
    return Boolean(event) && (Boolean(event.token) || (this.#preferences?.accept ?? "requests") === "requests");
  }

  // Loads what decides whether a stranger's message is an open request.
  async refreshRequests() {
    this.#showPreferences(await this.#account.getPreferences());
    await this.#refreshContacts();
  }

  handleEvents(events) {
    let hasNewStranger = false;
    for (const event of events) {
      if (event.type === "token_created") this.#notices.set(event.token.id, event);
      if (event.type === "sent") for (const id of event.recipient_ids ?? [event.to_id]) this.#notices.delete(id); // an answer allows a stranger
      if (event.type !== "message" || !event.stranger) continue;
      hasNewStranger ||= !this.#notices.has(event.from_id);
      this.#notices.set(event.from_id, event);
    }
    if (hasNewStranger) this.#refreshContacts().catch(() => {}); // the dialog repeats it when it opens
    if (events.some(({ type, stranger }) => stranger || type === "sent" || type === "token_created")) this.#renderNotices();
  }

  async #refreshAll() {
    for (const field of this.#form.elements) field.disabled = true;
    await this.refreshRequests();
    await this.#history.showConversations();
  }

  #showPreferences(preferences) {
    const { accept, historyDays } = this.#form.elements;
    this.#preferences = preferences;
    accept.value = preferences.accept;
    historyDays.value = preferences.history_days;
    for (const field of this.#form.elements) field.disabled = false;
  }

  // Sends only the changed fields, because another device may have changed the others.
  async #savePreferences() {
    const { accept, historyDays } = this.#form.elements, values = { accept: accept.value, history_days: Number(historyDays.value) };
    if (accept.disabled) return;
    const changes = Object.fromEntries(Object.entries(values).filter(([name, value]) => value !== this.#preferences[name]));
    if (changes.history_days < this.#preferences.history_days && !confirm(`The relay will delete the history that is over ${changes.history_days} days old. Continue?`)) return;
    this.#showPreferences(await this.#account.updatePreferences(changes));
    await this.#history.showConversations();
  }

  // Returns the listener of a button that calls method, setAllowed or setBlocked, for the account with that name.
  #createChange(method, name, isMember) {
    return () => this.#dialog.runAction(async () => {
      await this.#account[method](await resolvePathName(name), isMember);
      this.#dismissNotice(name);
      await this.#refreshContacts();
    });
  }

  #dismissNotice(id) {
    this.#notices.delete(id);
    this.#renderNotices();
  }

  async #refreshContacts() {
    const [allowed, blocked] = await Promise.all([this.#account.listAllowed(), this.#account.listBlocked()]);
    const decidedNames = new Set([...allowed, ...blocked]);
    for (const [id, { token, from }] of this.#notices) if (!token && (decidedNames.has(from) || decidedNames.has(id))) this.#notices.delete(id);
    this.#renderNotices();
    this.#contactList.replaceChildren(
      ...allowed.map((name) => createRow(`${name} is allowed`, { Remove: this.#createChange("setAllowed", name, false) })),
      ...blocked.map((name) => createRow(`${name} is blocked`, { Unblock: this.#createChange("setBlocked", name, false) })));
  }

  #renderNotices() {
    this.#dialog.button.textContent = this.#notices.size > 0 ? `Account (${this.#notices.size})` : "Account";
    this.#noticeList.replaceChildren(...[...this.#notices].slice(0, maxShownNotices).map(([id, { token, from }]) => {
      const Dismiss = () => this.#dismissNotice(id);
      if (!token) return createRow(`${from}, a stranger, has written to you`, { Allow: this.#createChange("setAllowed", id, true), Block: this.#createChange("setBlocked", id, true), Dismiss });
      return createRow(`${token.by_operator ? "The relay's operator" : "One of your devices"} created the token ${token.id} ${token.name} at ${new Date(token.created_at).toLocaleString()}`, { Dismiss });
    }));
  }
}
