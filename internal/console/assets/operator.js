// The operator's dialog: invitations, and the senders that no account of the relay receives from.

import { Dialog, createRow } from "./dialog.js";
import { createElement, setText } from "./dom.js";
import { resolvePathName } from "./peers.js";

export class OperatorDialog {
  #operator;
  #dialog = new Dialog("operator", "Invitations and blocks", () => this.#refreshBlocks());
  #invitation = createElement("code", { id: "invitation", hidden: "" });
  #invitationNotice = createElement("p", { class: "hint", hidden: "" });
  #blockList = createElement("ul", { id: "operator-blocks" });

  constructor(operator) {
    this.#operator = operator;
    const submit = (event) => {
      event.preventDefault();
      this.#dialog.runAction(async () => {
        await this.#setBlocked(event.target.elements.sender.value.trim(), true);
        event.target.reset();
      });
    };
    this.#dialog.append(
      createElement("button", { id: "create-invitation", click: () => this.#dialog.runAction(() => this.#createInvitation()) }, "Create an invitation"),
      this.#invitation, this.#invitationNotice,
      createElement("form", { id: "block-sender", submit },
        createElement("label", {}, "Refuse a sender for all accounts", createElement("input", { name: "sender", placeholder: "Handle or ID", required: "", autocomplete: "off", autocapitalize: "off" })),
        createElement("button", { class: "primary" }, "Block")),
      this.#blockList);
  }

  async #createInvitation() {
    const { invite, ready } = await this.#operator.createInvitation();
    setText(this.#invitation, invite);
    setText(this.#invitationNotice, `It is for one sign-up, and shown only now.${ready ? "" : ' It works once the publishers have applied the output of "hypermesh account requests".'}`);
  }

  async #setBlocked(name, isBlocked) {
    await this.#operator.setBlocked(await resolvePathName(name), isBlocked);
    await this.#refreshBlocks();
  }

  async #refreshBlocks() {
    const createBlockRow = (name) => createRow(`${name} is blocked`, { Unblock: () => this.#dialog.runAction(() => this.#setBlocked(name, false)) });
    this.#blockList.replaceChildren(...(await this.#operator.listBlocked()).map(createBlockRow));
  }
}
