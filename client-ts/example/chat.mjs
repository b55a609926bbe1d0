// A chat in the terminal: node chat.mjs RECIPIENT, with HYPERMESH_URL and HYPERMESH_TOKEN. Each line of input is one message.

import { createInterface } from "node:readline";
import { Relay } from "hypermesh-client";

const relay = new Relay(process.env.HYPERMESH_URL);
const account = await relay.signIn(process.env.HYPERMESH_TOKEN);
const recipient = await relay.getAddress(process.argv[2]);
const stopping = new AbortController();

const following = account.events.follow({
  signal: stopping.signal,
  async handleEvents(events) {
    for (const event of events) {
      // JSON.stringify escapes the control characters of other users' text.
      if (event.type === "message") console.log(JSON.stringify(event.from), JSON.stringify(event.body));
      if (event.type === "failed") console.log("not delivered:", event.reason);
    }
    if (events.length > 0) await account.events.acknowledge(events.at(-1).cursor).catch(() => {}); // a later one covers these too
  },
});

const sends = [];
for await (const body of createInterface({ input: process.stdin })) {
  sends.push(account.send({ to: recipient.id, body }).catch((error) => console.log("not confirmed:", error.message)));
}
await Promise.all(sends);
stopping.abort();
await following;
