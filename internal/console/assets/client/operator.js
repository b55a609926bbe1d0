/** What the admin token can do about a relay's users. Relay.call makes the other requests of an operator. */
export class Operator {
    relay;
    adminToken;
    constructor(relay, adminToken) {
        this.relay = relay;
        this.adminToken = adminToken;
    }
    /** Returns an invitation for one Relay.signUp. A repeated call creates another. */
    createInvitation() {
        return this.relay.call("POST", "/v1/admin/invites", this.adminToken);
    }
    /** The messages of a blocked sender, a handle or an ID, fail for all accounts of the relay. */
    async setBlocked(name, isBlocked) {
        await this.relay.call(isBlocked ? "PUT" : "DELETE", `/v1/admin/blocks/${encodeURIComponent(await this.relay.resolvePathName(name))}`, this.adminToken);
    }
    async listBlocked() {
        return (await this.relay.call("GET", "/v1/admin/blocks", this.adminToken)).blocked;
    }
}
