import { captureError, RelayError, SendError } from "./errors.js";
import { EventFeed } from "./events.js";
import { Outbox } from "./outbox.js";
const formatHistoryQuery = ({ before = "", limit }) => new URLSearchParams({ before, limit: limit?.toString() ?? "" }).toString();
const maxFollowedMoves = 8;
/** What one token can do. Relay.signIn returns one. */
export class Account {
    relay;
    name;
    token;
    tokenID;
    path;
    events = new EventFeed(this);
    #sends = new Map();
    #outbox = new Outbox(this, {
        handleChange: (entry, cause) => { if (entry?.state === "unsent")
            this.#failSend(entry, cause); },
        handleConfirmation: (entry, saved) => {
            this.#sends.get(entry)?.resolve(saved);
            this.#sends.delete(entry);
        },
    });
    /** name is an ID or a handle. Only an ID stays valid through a rename. */
    constructor(relay, name, token, tokenID) {
        this.relay = relay;
        this.name = name;
        this.token = token;
        this.tokenID = tokenID;
        this.path = `/v1/accounts/${encodeURIComponent(name)}`;
    }
    /**
     * Resolves once the relay has saved message. It is repeated for 4 minutes, unless it is refused for good, and then rejects with a
     * SendError. Messages to one recipient are saved in the order of the calls, which need not be awaited. An Outbox can also keep
     * them across a restart, and hold later ones behind a failure.
     */
    send(message) {
        return new Promise((resolve, reject) => this.#sends.set(this.#outbox.addMessage(message), { resolve, reject }));
    }
    /** Sends up to 1,024 bytes once, as a typing indicator. They are never stored, and reach only clients that are reading. */
    async sendEphemeral(message) {
        await this.postRequest("/messages", { ...message, ephemeral: true });
    }
    getStatus(id) {
        return this.getResource(`/messages/${encodeURIComponent(id)}`);
    }
    /** Sends a failed message again under the same ID. Each recipient still sees it once. */
    async retry(id) {
        const saved = await this.postRequest(`/messages/${encodeURIComponent(id)}/retry`);
        this.events.deadlines.trackMessage(saved);
        return saved;
    }
    /** Stops the attempts of a message, which may still have arrived. */
    cancel(id) {
        return this.postRequest(`/messages/${encodeURIComponent(id)}/cancel`);
    }
    /** Returns a page of the conversations that the account keeps for its history_days, newest first. */
    listConversations(query = {}) {
        return this.getResource(`/conversations?${formatHistoryQuery(query)}`);
    }
    /** Returns a page of one conversation, newest first. It includes the events that no token has acknowledged. */
    readConversation(id, query = {}) {
        return this.getResource(`/conversations/${encodeURIComponent(id)}/messages?${formatHistoryQuery(query)}`);
    }
    /** Deletes the conversation's events so far from the history. After an error some may remain, so repeat it. */
    async deleteConversation(id) {
        await this.relay.call("DELETE", `${this.path}/conversations/${encodeURIComponent(id)}`, this.token);
    }
    async deleteHistory() {
        await this.relay.call("DELETE", `${this.path}/conversations`, this.token);
    }
    getPreferences() {
        return this.getResource("/preferences");
    }
    /** Changes the given fields, and returns all. */
    updatePreferences(update) {
        return this.relay.call("PUT", `${this.path}/preferences`, this.token, update);
    }
    /** An allowed account is unblocked, and no stranger. false also forgets that this account has written to it. */
    async setAllowed(name, isAllowed) {
        await this.relay.call(isAllowed ? "PUT" : "DELETE", `${this.path}/allows/${encodeURIComponent(await this.relay.resolvePathName(name))}`, this.token);
    }
    async listAllowed() {
        return (await this.getResource("/allows")).allowed;
    }
    async setBlocked(name, isBlocked) {
        await this.relay.call(isBlocked ? "PUT" : "DELETE", `${this.path}/blocks/${encodeURIComponent(await this.relay.resolvePathName(name))}`, this.token);
    }
    async listBlocked() {
        return (await this.getResource("/blocks")).blocked;
    }
    /**
     * Takes an error with movedToURLs, and returns the account at its new home once that accepts the token; store its relay's url.
     * Cursors and idempotency keys stay valid, and its follow takes over the deadlines of pending messages.
     * A rejection is temporary, as before the import, so keep the old home and try again.
     */
    async followMove(error) {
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
    getResource(subpath) {
        return this.relay.call("GET", this.path + subpath, this.token);
    }
    /** Posts to a path below the account's own, without retry. */
    postRequest(subpath, body) {
        return this.relay.call("POST", this.path + subpath, this.token, body);
    }
    #failSend(entry, cause) {
        const send = this.#sends.get(entry);
        if (!this.#sends.delete(entry))
            return;
        send?.reject(new SendError(entry.error ?? "", entry.mayBeSent ? "unknown" : "no", entry.message.idempotency_key, cause));
        this.#outbox.withdrawEntry(entry);
    }
}
