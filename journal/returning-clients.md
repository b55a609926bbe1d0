# Returning clients, certificates and EventSource

## Problem

Trials modelled on other systems' bug reports found that a relay works until its clients or its certificate do something ordinary.

| Event | Result at 6b503134 |
|---|---|
| 3,000 WebSocket clients return to one core with an RSA-4096 certificate | 0 connected after 120 s, and a message to one stayed pending |
| 60 of 100 connections lose their address | Their owners were refused, until the kernel gave up after about 16 minutes |
| A certificate file is half-written | Every `--dir` command failed, because it pinned that file. At a start, the relay exited. |
| A browser's `EventSource` reconnects after a minute | 401, which is final |

## Handshakes

The storm is a congestion collapse. Every handshake is runnable at once, each finishes its signature after its own 10 s deadline, and so all of the CPU buys nothing.

| Option | Verdict |
|---|---|
| Limit `Accept` | A client that connects and sends nothing holds a slot, and health checks wait in the listen queue. |
| A semaphore around the whole handshake | The same: the slot is held for the client's round trips. |
| A semaphore around the signature | Covers RSA, but not the key agreement or a resumed session. |
| Session ticket keys derived from the relay's key | Returning clients would skip the signature, but a stolen backup would then open recorded sessions' tickets. |
| **A slot from the ClientHello to the server's first write** | Chosen. The server reads nothing in between, so no client can prolong it. |

These were compared by argument, and only the last was built. Three details matter.

- **Last in, first out.** With a standing FIFO queue every handshake waits nearly the whole timeout, so a client with a shorter timeout than the server's has always left.
  A test in virtual time covers client timeouts of 2 s and 30 s.
- **A yield after admission.** A handshake never blocks between admission and its write. On one processor it would finish before the next goroutine runs, every
  handshake would find the slot free, and the scheduler's run queue would again be the real queue.
- **A fresh deadline at admission**, so that a signature is never computed for a connection that is about to time out.

There are `GOMAXPROCS` slots. A fixed half of them would leave the relay's processor scaler below its threshold, so a relay on eight cores would sign on one.

| Real processes, one run each, on a shared machine | Before | After |
|---|---|---|
| 3,000 clients, one core | 0 in 120 s (the trial's figure) | 3,000 in 40 s |
| 300 clients, a tenth of a core (`scenarios/reconnect-storm-never-ends`) | 0 in 120 s | 300 in 41 s |

The scenario throttles the relay by its measured CPU time, so it costs 4 s of CPU and a loaded machine does not change its result.
The queue costs an atomic load for each write. It has no fairness between source addresses: a flood of handshakes still takes its proportional share, but no longer stops the shards or the operator, who bypasses it.

## Vanished clients

A stream's keepalive line puts unacknowledged data on the socket, which suspends TCP keepalive. `TCP_USER_TIMEOUT` of 75 s, the existing limit for a client that does not read, covers every
protocol with one rule; WebSocket pings would cover one. All 60 clients were back after 109 s: 30 s to the next keepalive, 75 s, and the retry interval.
Evicting an account's older connection when it reconnects would be faster, but one token may have several live connections, and the relay cannot tell which is dead.

## Certificates

The operator's commands need a relay's identity, not its public certificate. So a relay also serves an Ed25519 certificate that is derived from the admin token, under a server name that is derived from it too.
Deriving it from the relay's key would make `status` read that key. A fixed name would show every stranger a public key against which to guess a weak token.
A Unix socket would be a second listener, and would fail from another container that shares only the network.

Because commands no longer depend on the files, a relay can start without them and say so. Before, a failed renewal followed by a reboot also took away a replica of other relays.

`autocert` normally orders a certificate inside the first handshake, and another for a client without ECDSA. That would hold a slot for seconds, and let strangers use up the authority's rate limits. So the relay orders at its start, and
handshakes only read the result. `autocert` hides failed renewals, so the status judges the expiry instead. Pebble 2.4.0 on loopback validated `tls-alpn-01` and issued in 2.4 s; the kept test uses a mock. No public authority was contacted.

## EventSource

A browser reconnects with its first URL, and a ticket is short-lived because URLs are logged.

| Option | Verdict |
|---|---|
| Document a wrapper that gets a new ticket | Every page must get it right, which removes the reason to use `EventSource`. |
| Long-lived tickets | A URL in a log reads the mailbox. |
| A cookie | Blocked across sites, which is the usual deployment. |
| A secret in each event's `id` | Pages use `lastEventId` as a cursor, and would put the secret in URLs. |
| **A secret in an `id` block without data after each write** | Chosen. It dispatches no event, and the browser returns it in `Last-Event-ID`. |

The first design had no expiry, since an open stream has none. But some proxies log request headers, so the secret ends 15 minutes after the stream's last write. A single-use secret would need state that a restart loses.
The ticket was only half of the fault: a restarted relay answers 503 until it is ready, which is just as final. A reconnect with a valid secret gets an empty stream instead.
Chromium passes the test. The HTML standard requires the behaviour, but no other browser was run; one that ignores such a block stops as before. A proxy's own 502 cannot be fixed here.

## Push

Apple requires a subject, and a relay knows no true one. The ACME address would reach any account that names its own endpoint, so the default is a placeholder in a reserved domain. No real service was contacted, so whether
Apple accepts that one is unknown; if not, the status now quotes the refusal. Deterministic signatures over a rounded expiry reuse a token without a cache, whose keys accounts would choose.
`Retry-After` delays one subscription and not its host, because one account could otherwise provoke a delay for everyone.
