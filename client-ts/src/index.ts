// The client of a hypermesh relay, for browsers and Node.js. Start with Relay.

export { Account } from "./account.js";
export { isTemporary, RelayError, SendError } from "./errors.js";
export type { EventFeed, FollowOptions } from "./events.js";
export { Operator } from "./operator.js";
export { Outbox, type OutboxEntry, type OutboxOptions } from "./outbox.js";
export { type CallOptions, Relay, type RelayOptions } from "./relay.js";
export { generateToken } from "./tokens.js";
export * from "./types.js";
