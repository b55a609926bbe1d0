# The last hop to a hot recipient

## Problem

One account gets 5% of all messages, and in several large runs the busiest relay forwarded 4.5 to 4.9%. That looked as if one transit relay
carried 90% of the account's 7,500 messages a second. The guess was that too few relays hold an entry for it.

## Findings

The guess was wrong. While the recipient is up, the last hop is spread over its ring neighbours on both sides.

| Measurement | Busiest transit relay's share of the account's messages |
|---|---|
| `route-eval --to-hub`, 40,000 relays, no follow entries, the four largest hubs | 34%, 31%, 32%, 32% |
| The same for the largest hub of seed 7, with 0, 128 and 256 follow entries | 27%, 15%, 5.5% |
| 200 real relays, 2,700 messages/s to the account, no follow entries; `route-eval` with the same limits | 34%; 34% |

`busiest_transit_share` covers a whole run and counts every request. The runs in which the hub paused had 4.8 and 4.9%, and those without a
pause 2.0 and 2.6%. While the account is offline, every relay probes it, and every probe must end at its nearest live neighbour. Simulated at
3.75 messages/s a relay, requests a second through the busiest relay:

| | Messages to the account | Before the pause | First 20 s | Later |
|---|---|---|---|---|
| 400 relays | 75 | 35 | 230 | 165 |
| 200 relays, a tenth offline | 34 | 23 | 101 | 52 |

The first 20 s extrapolate to 18,000 requests a second at full size, against a transit budget of 32,000. The later rate came from
one probe for each new message. These figures predate the limit on those probes.

## Decision

Routing is unchanged. A transit relay with a third of the messages does far less work than the recipient's relay, which unseals and stores all
of them. Not built:

- Looking up follow edges by hyperbolic distance, which would link hubs sooner. The hot relay would get its messages from thousands of
  peers, one a datagram, where a few busy links pack them.
- Answering `target_absent` from a cache on earlier hops. Those relays would also have to watch for the account's return.
