import { captureError, RelayError, SendError } from "./errors.js";
import { EventFeed } from "./events.js";
import { Outbox, type OutboxEntry } from "./outbox.js";
import type { Relay } from "./relay.js";
import type { ConversationPage, HistoryPage, HistoryQuery, Message, MessageStatus, Preferences, Saved } from "./types.js";

const formatHistoryQuery = ({ before = "", limit }: HistoryQuery) => new URLSearchParams({ before, limit: limit?.toString() ?? "" }).toString();

const maxFollowedMoves = 8;

/** What one token can do. Relay.signIn returns one. */
export class Account {
  readonly path: string;
  readonly events: EventFeed = new EventFeed(this);
  readonly #sends = new Map<OutboxEntry, { resolve: (saved: Saved) => void; reject: (error: SendError) => void }>();
  readonly #outbox: Outbox = new Outbox(this, {
    handleChange: (entry, cause) => { if (entry?.state === "unsent") this.#failSend(entry, cause); },
    handleConfirmation: (entry, saved) => {
      this.#sends.get(entry)?.resolve(saved);
      this.#sends.delete(entry);
    },
  });

  /** name is an ID or a handle. Only an ID stays valid through a rename. */
  constructor(readonly relay: Relay, readonly name: string, readonly token: string, readonly tokenID?: string) {
    this.path = `/v1/accounts/${encodeURIComponent(name)}`;
  }

  /**
   * Resolves once the relay has saved message. It is repeated for 4 minutes, unless it is refused for good, and then rejects with a
   * SendError. Messages to one recipient are saved in the order of the calls, which need not be awaited. An Outbox can also keep
   * them across a restart, and hold later ones behind a failure.
   */
  send(message: Message): Promise<Saved> {
    return new Promise((resolve, reject) => this.#sends.set(this.#outbox.addMessage(message), { resolve, reject }));
  }

  /** Sends up to 1,024 bytes once, as a typing indicator. They are never stored, and reach only clients that are reading. */
  async sendEphemeral(message: Omit<Message, "idempotency_key" | "auto_retry">): Promise<void> {
    await this.postRequest("/messages", { ...message, ephemeral: true });
  }

  getStatus(id: string): Promise<MessageStatus> {
    return this.getResource(`/messages/${encodeURIComponent(id)}`);
  }

  /** Sends a failed message again under the same ID. Each recipient still sees it once. */
  async retry(id: string): Promise<Saved> {
    const saved = await this.postRequest<Saved>(`/messages/${encodeURIComponent(id)}/retry`);
    this.events.deadlines.trackMessage(saved);
    return saved;
  }

  /** Stops the attempts of a message, which may still have arrived. */
  cancel(id: string): Promise<MessageStatus> {
    return this.postRequest(`/messages/${encodeURIComponent(id)}/cancel`);
  }

  /** Returns a page of the conversations that the account keeps for its history_days, newest first. */
  listConversations(query: HistoryQuery = {}): Promise<ConversationPage> {
    return this.getResource(`/conversations?${formatHistoryQuery(query)}`);
  }

  /** Returns a page of one conversation, newest first. It includes the events that no token has acknowledged. */
  readConversation(id: string, query: HistoryQuery = {}): Promise<HistoryPage> {
    return this.getResource(`/conversations/${encodeURIComponent(id)}/messages?${formatHistoryQuery(query)}`);
  }

  /** Deletes the conversation's events so far from the history. After an error some may remain, so repeat it. */
  async deleteConversation(id: string): Promise<void> {
    await this.relay.call("DELETE", `${this.path}/conversations/${encodeURIComponent(id)}`, this.token);
  }

  async deleteHistory(): Promise<void> {
    await this.relay.call("DELETE", `${this.path}/conversations`, this.token);
  }

  getPreferences(): Promise<Preferences> {
    return this.getResource("/preferences");
  }

  /** Changes the given fields, and returns all. */
  updatePreferences(update: Partial<Preferences>): Promise<Preferences> {
    return this.relay.call("PUT", `${this.path}/preferences`, this.token, update);
  }

  /** An allowed account is unblocked, and no stranger. false also forgets that this account has written to it. */
  async setAllowed(name: string, isAllowed: boolean): Promise<void> {
    await this.relay.call(isAllowed ? "PUT" : "DELETE", `${this.path}/allows/${encodeURIComponent(await this.relay.resolvePathName(name))}`, this.token);
  }

  async listAllowed(): Promise<string[]> {
    return (await this.getResource<{ allowed: string[] }>("/allows")).allowed;
  }

  async setBlocked(name: string, isBlocked: boolean): Promise<void> {
    await this.relay.call(isBlocked ? "PUT" : "DELETE", `${this.path}/blocks/${encodeURIComponent(await this.relay.resolvePathName(name))}`, this.token);
  }

  async listBlocked(): Promise<string[]> {
    return (await this.getResource<{ blocked: string[] }>("/blocks")).blocked;
  }

  /**
   * Takes an error with movedToURLs, and returns the account at its new home once that accepts the token; store its relay's url.
   * Cursors and idempotency keys stay valid, and its follow takes over the deadlines of pending messages.
   * A rejection is temporary, as before the import, so keep the old home and try again.
   */
  async followMove(error: RelayError): Promise<Account> {
    for (let moveCount = 0, relay = this.relay; error.movedToURLs.length > 0 && moveCount < maxFollowedMoves; moveCount++) {
      relay = await relay.connectNewHome(error);
      const moved = new Account(relay, this.name, this.token, this.tokenID);
      const [, refusal] = await captureError(moved.getResource("/preferences"));
      if (!refusal) {
        moved.events.deadlines.takeDeliveries(this.events.deadlines);
        return moved;
      }
      error = refusal;
    }
    throw new RelayError("No new home serves the account, perhaps not yet.", {}, error);
  }

  /** Reads a path below the account's own. */
  getResource<T>(subpath: string): Promise<T> {
    return this.relay.call("GET", this.path + subpath, this.token);
  }

  /** Posts to a path below the account's own, without retry. */
  postRequest<T>(subpath: string, body?: unknown): Promise<T> {
    return this.relay.call("POST", this.path + subpath, this.token, body);
  }

  #failSend(entry: OutboxEntry, cause: RelayError | undefined): void {
    const send = this.#sends.get(entry);
    if (!this.#sends.delete(entry)) return;
    send?.reject(new SendError(entry.error ?? "", entry.mayBeSent ? "unknown" : "no", entry.message.idempotency_key, cause));
    this.#outbox.withdrawEntry(entry);
  }
}
