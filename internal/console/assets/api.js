// The client of the relay that serves this page. The directory client is compiled from client-ts: do not edit it.

import { Relay } from "./client/index.js";

export { Account, generateToken, isAccountID, isTemporary, Operator, Outbox, Relay } from "./client/index.js";
export { sleep } from "./client/timers.js";

export const relay = new Relay(new URL("..", import.meta.url).href);
