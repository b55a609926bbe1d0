// The account's dialog: new tokens and strangers, preferences, the allow and block lists, and the history.

import { Dialog, createRow } from "./dialog.js";
import { createElement } from "./dom.js";
import { History } from "./history.js";
import { resolvePathName } from "./peers.js";

const maxNotices = 100;
const acceptLabels = { anyone: "Accept them", requests: "Accept 10 as a request", followed: "Refuse them" };

export class AccountDialog {
  #account;
  #notices = new Map(); // the event of each stranger and new token, by its ID
  #dialog = new Dialog("account", "Account", () => this.#refreshAll());
  #noticeList = createElement("ul", { id: "notices" });
  #contactList = createElement("ul", { id: "contacts" });
  #history;
  #form;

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

  handleEvents(events) {
    const formerSize = this.#notices.size;
    for (const event of events) {
      if (event.type === "token_created") this.#notices.set(event.token.id, event);
      else if (event.type === "message" && event.stranger && this.#notices.size < maxNotices) this.#notices.set(event.from_id, event);
    }
    if (this.#notices.size > formerSize) this.#renderNotices();
  }

  async #refreshAll() {
    this.#showPreferences(await this.#account.getPreferences());
    await this.#refreshContacts();
    await this.#history.showConversations();
  }

  #showPreferences({ accept, history_days: dayCount }) {
    const { accept: acceptField, historyDays } = this.#form.elements;
    acceptField.value = accept;
    historyDays.value = historyDays.defaultValue = dayCount;
  }

  async #savePreferences() {
    const { accept, historyDays } = this.#form.elements, dayCount = Number(historyDays.value), formerCount = Number(historyDays.defaultValue);
    if (dayCount < formerCount && !confirm(`The relay will delete the history that is over ${dayCount} days old. Continue?`)) return;
    this.#showPreferences(await this.#account.updatePreferences({ accept: accept.value, ...(dayCount !== formerCount && { history_days: dayCount }) }));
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
    this.#contactList.replaceChildren(
      ...allowed.map((name) => createRow(`${name} is allowed`, { Remove: this.#createChange("setAllowed", name, false) })),
      ...blocked.map((name) => createRow(`${name} is blocked`, { Unblock: this.#createChange("setBlocked", name, false) })));
  }

  #renderNotices() {
    this.#dialog.button.textContent = this.#notices.size > 0 ? `Account (${this.#notices.size})` : "Account";
    this.#noticeList.replaceChildren(...[...this.#notices].map(([id, { token, from }]) => {
      const Dismiss = () => this.#dismissNotice(id);
      if (!token) return createRow(`${from}, a stranger, has written to you`, { Allow: this.#createChange("setAllowed", id, true), Block: this.#createChange("setBlocked", id, true), Dismiss });
      return createRow(`${token.by_operator ? "The relay's operator" : "One of your devices"} created the token ${token.id} ${token.name} at ${new Date(token.created_at).toLocaleString()}`, { Dismiss });
    }));
  }
}
