// The handles of other accounts. A handle can pass to another account, so a peer is an account's ID.
// Only a typed handle that the relay has not resolved yet is a peer itself. The peer of a conversation among
// several accounts is the sorted IDs of the others, joined by commas.

import { isAccountID, relay } from "./api.js";
import { StoredValue } from "./storage.js";

export const normalizeName = (name) => (isAccountID(name) ? name.toLowerCase() : name.toWellFormed().normalize());
export const ignoreNotFound = (error) => (error.code === "not_found" ? null : Promise.reject(error));

// Returns the accounts of peer. A handle can have commas too.
export const listMembers = (peer) => (peer?.split(",").every(isAccountID) ? peer.split(",") : [peer]);

// Returns the peer of the conversation with the accounts in names.
export function joinMembers(names, ownID) {
  const others = [...new Set(names)].filter((name) => name !== ownID);
  return others.length > 0 ? others.sort().join(",") : ownID;
}

// Returns a name of the same account that can be part of a path.
export const resolvePathName = (name) => relay.resolvePathName(name.toWellFormed());

export class Peers {
  #listings = new Map(); // the newest { id, handle, epoch }, by ID
  #holders = new Map(); // the same, by handle
  #refreshedEpochs = new Map(); // by ID
  #stored;
  #handleLookup;

  // handleLookup gets a handle and the ID that the relay has resolved it to.
  constructor(owner, handleLookup) {
    this.#stored = new StoredValue("handles.v1", owner);
    this.#handleLookup = handleLookup;
    for (const listing of this.#stored.load() ?? []) this.recordHandle(listing);
  }

  getName(peer) {
    const members = listMembers(peer);
    if (members.length > 1) return members.map((member) => this.getName(member)).sort().join(", ");
    const handle = this.#listings.get(peer)?.handle;
    if (!handle) return peer;
    return this.findPeer(handle) === peer ? handle : `formerly ${handle}`;
  }

  findPeer(name) {
    return this.#holders.get(name)?.id ?? name;
  }

  recordHandle({ id, handle, epoch = 0 }) {
    const previous = this.#listings.get(id), listing = { id, handle, epoch };
    if (!id || !handle || previous?.epoch > epoch) return;
    if (previous && this.findPeer(previous.handle) === id) this.#holders.delete(previous.handle);
    this.#listings.set(id, listing);
    if (!(this.#holders.get(handle)?.epoch > epoch)) this.#holders.set(handle, listing);
  }

  // Returns the ID of the account that has name in the active epoch.
  async resolveName(name) {
    const { id, account: handle, epoch } = await relay.getAddress(name);
    this.recordHandle({ id, handle, epoch });
    this.#handleLookup(isAccountID(name) ? handle : name, id);
    return id;
  }

  // Looks up each handle that is known only from an epoch before activeEpoch, once.
  async refreshHandles(activeEpoch) {
    for (const { id, epoch } of this.#listings.values()) {
      if (epoch >= activeEpoch || this.#refreshedEpochs.get(id) >= activeEpoch) continue;
      this.#refreshedEpochs.set(id, activeEpoch);
      await this.resolveName(id).catch(ignoreNotFound).catch(() => this.#refreshedEpochs.delete(id));
    }
  }

  // Keeps the handles of peers, which may have no event, for a reload.
  saveHandles(peers) {
    this.#stored.save(peers.flatMap(listMembers).map((peer) => this.#listings.get(peer)).filter(Boolean));
  }
}
