# How a client leaves a group's failed machine

**Problem.** A group elects a leader in 0.6 s, but the Go client waited 40 s for a silent stream, and knew one URL. A frozen machine still accepts TCP
connections, so no error ever arrives.

| Option | Assessment |
|---|---|
| A keepalive each second on every stream, and a timeout in each kind of request | The first proposal. It needs a parameter on four endpoints and a rule in `Sender`, `Follower` and `Send`. It cannot tell a frozen machine from a single request that waits for an election, which has no keepalive. |
| Probe at a fixed rate | A saturated machine answers probes late although its streams flow. All its clients would then move at once, and resend. |
| Always follow the leader's URL | It saves a proxy hop with one shard, and nothing with sixteen. Moving aborts healthy requests, which a caller without retry sees as failures. |
| **Probe when a request fails, or when all open requests are silent** | Chosen |

One type, `machineSet`, lies below all requests. It aborts a machine's requests only after another machine has answered and knows a leader. Every caller then sees
a broken connection, and `Sender` and `Follower` already resend in order after one, so neither changed.

- A header marks a group's responses, so the client of a single relay makes no extra request.
- A probe has no token, a replacement must name the same relay, and an `https` client ignores `http` URLs. So a wrong `--public-url` leaks no token.
- A proxy in front of a dead process answers 502 at once and is never silent. Hence the probe after failures, and not only after dial errors.
- A dial failure has written nothing, so that request is repeated at the replacement. Commands without retry thus work when their first URL is down.

An idle stream costs two probes a second, which suits a server and not a phone. `Options.ProbeInterval` trades that against the 1.25 s in which a frozen machine is left.
