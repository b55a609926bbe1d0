// The conversations that the relay keeps for the account's history_days.

import { describeReason, describeUndelivered } from "./deliveries.js";
import { createElement, setText } from "./dom.js";

const endTexts = { disabled: "no history was kept", expired: "they have expired", storage: "they did not fit the relay's storage", deleted: "they were deleted" };

const getText = ({ body }) => body ?? "(binary data)";
const describeConversation = ({ thread, last_event: { from, to, recipients = [] } }) => thread ?? [...new Set([from ?? to, ...recipients])].filter(Boolean).join(", ");

function describeStatus({ state, delivery, reason, retry_until, undelivered }) {
  if (undelivered?.length > 0) return describeUndelivered(undelivered);
  if (state !== "failed") return state;
  return `${retry_until ? "still trying" : delivery === "unknown" ? "failed, delivery unknown" : "failed"}. ${describeReason(reason)}`;
}

export class History {
  #account;
  #runAction;
  #view; // replaced whenever the list starts again, so that a late page of another is dropped
  #list = createElement("ul", {});
  #actions = createElement("span", {});
  #title = createElement("h2", { dir: "auto" }, "History");
  #end = createElement("p", { class: "hint" });
  #earlierButton = createElement("button", { id: "earlier-history", hidden: "", click: () => this.#runAction(() => this.#loadPage()) }, "Show earlier");
  element = createElement("section", { id: "history" }, createElement("header", {}, this.#title, this.#actions), this.#list, this.#earlierButton, this.#end);

  // runAction runs an asynchronous function, and shows its error.
  constructor(account, runAction) {
    this.#account = account;
    this.#runAction = runAction;
  }

  showConversations() {
    return this.#showView("History", [this.#createDeleteButton("all conversations", () => this.#account.deleteHistory())], async (before) => {
      const page = await this.#account.listConversations({ before });
      return { ...page, rows: page.conversations.map((conversation) => createElement("li", {},
        createElement("span", { dir: "auto" }, createElement("b", {}, describeConversation(conversation)), ` ${getText(conversation.last_event).slice(0, 120)}`),
        createElement("button", { click: () => this.#runAction(() => this.#showConversation(conversation)) }, "Open"))) };
    });
  }

  #showConversation(conversation) {
    const newerIDs = new Set();
    const back = createElement("button", { click: () => this.#runAction(() => this.showConversations()) }, "Back");
    return this.#showView(describeConversation(conversation), [back, this.#createDeleteButton("this conversation", () => this.#account.deleteConversation(conversation.id))], async (before) => {
      const page = await this.#account.readConversation(conversation.id, { before });
      return { ...page, rows: page.events.map((event) => createElement("li", {},
        createElement("span", { dir: "auto" }, createElement("b", {}, event.from ?? "You"), ` ${getText(event)}`),
        event.type === "sent" ? this.#createOutcome(event, newerIDs) : null,
        createElement("time", { class: "hint" }, new Date(event.sent_at).toLocaleString()))) };
    });
  }

  // A history has no outcomes, and a status lasts for a limited time. It describes the newest message with its id.
  #createOutcome({ id }, newerIDs) {
    const element = createElement("span", { class: "hint outcome" }, "outcome unknown");
    if (newerIDs.has(id)) return element;
    newerIDs.add(id);
    this.#account.getStatus(id).then((status) => {
      element.classList.toggle("warning", status.state === "failed");
      setText(element, describeStatus(status));
    }, () => {}); // the outcome stays unknown
    return element;
  }

  #createDeleteButton(subject, remove) {
    return createElement("button", { class: "delete", click: () => this.#runAction(async () => {
      if (!confirm(`The relay will delete ${subject} from the history, for all devices. Continue?`)) return;
      await remove();
      await this.showConversations();
    }) }, "Delete");
  }

  #showView(title, buttons, readPage) {
    this.#view = { readPage, next: undefined };
    setText(this.#title, title);
    setText(this.#end, "");
    this.#actions.replaceChildren(...buttons);
    this.#list.replaceChildren();
    this.#earlierButton.hidden = true;
    return this.#loadPage();
  }

  async #loadPage() {
    const view = this.#view, before = view.next, { rows, next, end } = await view.readPage(before);
    if (view !== this.#view || before !== view.next) return;
    view.next = next ?? null;
    this.#list.append(...rows);
    this.#earlierButton.hidden = !next;
    setText(this.#end, end ? `Messages that were acknowledged up to ${new Date(end.time).toLocaleString()} may be missing: ${endTexts[end.cause] ?? end.cause}.` : "");
  }
}
