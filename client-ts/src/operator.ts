import type { Relay } from "./relay.js";
import type { Invitation } from "./types.js";

/** What the admin token can do about a relay's users. Relay.call makes the other requests of an operator. */
export class Operator {
  constructor(readonly relay: Relay, readonly adminToken: string) {}

  /** Returns an invitation for one Relay.signUp. A repeated call creates another. */
  createInvitation(): Promise<Invitation> {
    return this.relay.call("POST", "/v1/admin/invites", this.adminToken);
  }

  /** The messages of a blocked sender, a handle or an ID, fail for all accounts of the relay. */
  async setBlocked(name: string, isBlocked: boolean): Promise<void> {
    await this.relay.call(isBlocked ? "PUT" : "DELETE", `/v1/admin/blocks/${encodeURIComponent(await this.relay.resolvePathName(name))}`, this.adminToken);
  }

  async listBlocked(): Promise<string[]> {
    return (await this.relay.call<{ blocked: string[] }>("GET", "/v1/admin/blocks", this.adminToken)).blocked;
  }
}
