# The TypeScript client, and the console on top of it

**Problem.** A web application had to rewrite what the console already did: resend in order under one key, say whether a failed send may have been
saved, follow a cursor, and leave a group's failed machine. The console's version had taken many bug fixes, and nobody else could use it.

| Question | Options | Chosen, and why |
|---|---|---|
| What does it start from? | A port of the Go client; the console's code | The console's. Its outbox has what a user interface needs and the Go `Sender` lacks: entries that survive a reload, and a failure that holds back its successors. `send` is that outbox with a promise for each entry. |
| Transport | WebSocket; `fetch` with long polls | `fetch`. Node.js 20 has no WebSocket without a flag, a browser hides why a handshake failed, and a WebSocket would be a second path for failover. The cost is one request at a time for each recipient, about 12 a second at 80 ms, and more CPU at the relay than a socket. |
| How does the console get it? | A build step before `go build`; a bundle; the compiler's modules, committed | Committed modules, which stay readable and need no bundler. `client-ts/check` fails if they differ from the source. |

`AbortSignal.any` would have joined a request's signal with its machine's. A machine's signal lives as long as the client and would collect a dependent for every request,
so the machine keeps a set of its open requests instead.

A browser cannot tell a refused connection from a lost response. So unlike the Go client, this one reports `unknown` after any network failure of a send.

The console's tests in Chromium passed without a change. The client's own tests use a fake group in virtual time, and one run installs the packed tarball and kills its machine.
