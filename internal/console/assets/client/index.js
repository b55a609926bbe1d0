// The client of a hypermesh relay, for browsers and Node.js. Start with Relay.
export { Account } from "./account.js";
export { isTemporary, RelayError, SendError } from "./errors.js";
export { Operator } from "./operator.js";
export { Outbox } from "./outbox.js";
export { Relay } from "./relay.js";
export { generateToken } from "./tokens.js";
export * from "./types.js";
