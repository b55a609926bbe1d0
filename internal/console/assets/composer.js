// The text field, and each conversation's draft.

import { findElement, handleSubmit, setText } from "./dom.js";
import { listMembers } from "./peers.js";
import { StoredValue } from "./storage.js";

const maxBodySize = 16384;

// The field always shows the draft of peer, and is never disabled.
export class Composer {
  peer;
  #drafts; // by peer: { text, replyTo: { id, preview, thread } }
  #autoRetryPeers; // those for which "Keep trying" is checked
  #stored;
  #field = findElement("#composer textarea");

  // handleMessage takes over a message synchronously.
  constructor(owner, handleMessage) {
    this.#stored = new StoredValue("drafts.v1", owner);
    const { peer = null, drafts = [], autoRetryPeers = [] } = this.#stored.load() ?? {};
    this.#autoRetryPeers = new Set(autoRetryPeers);
    this.#drafts = new Map(drafts);
    this.selectPeer(peer);
    this.#field.addEventListener("input", () => this.#updateDraft({ text: this.#field.value }));
    this.#field.form.autoRetry.addEventListener("change", ({ target }) => this.#setAutoRetry(target.checked));
    this.#field.addEventListener("keydown", (event) => {
      if (event.key !== "Enter" || event.shiftKey || event.isComposing) return;
      event.preventDefault();
      this.#field.form.requestSubmit();
    });
    findElement("#cancel-reply").addEventListener("click", () => this.startReply(null));
    handleSubmit("#composer", () => {
      const body = this.#field.value, size = new TextEncoder().encode(body).length;
      if (size > maxBodySize) throw new Error(`The message has ${size} bytes, and the limit is ${maxBodySize}. Shorten it or send it in parts.`);
      const members = listMembers(this.peer), replyTo = this.#drafts.get(this.peer)?.replyTo;
      handleMessage({ to: members.length > 1 ? members : this.peer, body, reply_to: replyTo?.id, thread: replyTo?.thread, auto_retry: this.#field.form.autoRetry.checked || undefined });
      this.#updateDraft({ text: "", replyTo: null });
      this.focusField();
    });
  }

  listPeers() {
    return [...this.#drafts.keys()];
  }

  getDraftText(peer) {
    return this.#drafts.get(peer)?.text ?? "";
  }

  selectPeer(peer) {
    if (this.peer) this.#updateDraft({ text: this.#field.value });
    this.peer = peer;
    this.#field.form.hidden = !peer;
    this.#updateDraft({});
  }

  // Joins the draft of handle to that of the account id.
  replacePeer(handle, id) {
    if (this.#autoRetryPeers.delete(handle)) this.#autoRetryPeers.add(id);
    if (this.peer !== handle && !this.#drafts.has(handle)) return;
    const drafts = [id, handle].map((peer) => this.#drafts.get(peer)).filter(Boolean);
    this.#drafts.delete(handle);
    if (drafts.length > 0) this.#drafts.set(id, { ...drafts[0], text: drafts.map(({ text }) => text).filter(Boolean).join("\n") });
    if (this.peer === handle) this.peer = id;
    this.#updateDraft({});
  }

  startReply(replyTo) {
    this.#updateDraft({ text: this.#field.value, replyTo });
    this.focusField();
  }

  // Puts the text of an unsent message before the current draft.
  restoreMessage({ body, auto_retry }) {
    if (auto_retry) this.#setAutoRetry(true);
    this.#updateDraft({ text: [body, this.#field.value].filter(Boolean).join("\n") });
    this.focusField();
  }

  focusField() {
    this.#field.focus();
  }

  #setAutoRetry(isChecked) {
    if (isChecked) this.#autoRetryPeers.add(this.peer);
    else this.#autoRetryPeers.delete(this.peer);
    this.#updateDraft({ text: this.#field.value });
  }

  #updateDraft(changes) {
    const draft = { text: "", ...this.#drafts.get(this.peer), ...changes };
    if (draft.text || draft.replyTo) this.#drafts.set(this.peer, draft);
    else this.#drafts.delete(this.peer);
    this.#stored.save({ peer: this.peer, drafts: [...this.#drafts], autoRetryPeers: [...this.#autoRetryPeers] });
    this.#field.form.autoRetry.checked = this.#autoRetryPeers.has(this.peer);
    if (this.#field.value !== draft.text) this.#field.value = draft.text;
    setText(findElement("#cancel-reply"), draft.replyTo ? `✕  Replying to: ${draft.replyTo.preview}` : "");
  }
}
