# Following a move, and the URL of an adopted relay

## The problem

After a move the old home answered 403 with 16 digits of a relay ID, which no request turns into a URL. A lookup would be a directory. `group adopt` had the same
answer, so every client of a relay was signed out at its account's turn, up to 7 minutes before the operator could change the name's address.

## A move: the export names the URLs

The old home stores them with the account's move state, under the destination's tag, so that they end with a redirect or a later move. The old home has the account's
keys, so following it discloses nothing new. What can go wrong is a stale or mistyped URL, a downgrade to plain HTTP, and the 401 of a new home that has not imported yet.
The clients therefore check `/v1/home` without a token, and keep the old URL until the new one accepts theirs. `leave` never follows: repeated, it would export the account from its new home.

## An adoption: the old relay forwards

| Option | Why not |
|---|---|
| An HTTP redirect | Clients drop `Authorization` on another host, and ours follow none. |
| Proxy each request by its account | A stream carries thousands of accounts, and for minutes only some have left. |
| Refuse temporarily until the name has changed | An account is then offline for up to the whole adoption and a DNS timeout. |
| The group's own substreams | They pass token hashes over the group's TLS, which the old relay lacks. |
| **Proxy requests of one account, and split streams by line** | Chosen |

The shard's refusal of an adopted account is temporary. So whatever is not forwarded, such as a subscription that is open at the move, is repeated by the client's
ordinary rules, and the fast path has no new check. The old relay is a plain client of the group, with its clients' tokens.

- Nothing is forwarded before the import is known, because the group would answer 401. A single request waits up to 5 s. A stream's line is refused at once,
  since waiting would hold every other account's lines while an interrupted adoption is repaired.
- Any failure of the forwarded stream ends the client's, so no line overtakes a failed one.
- `whoami` and a sign-up name no account, and a discard deletes the tokens, so an unknown token or invitation goes to the latest adopter.
- An export is refused unless the old relay has reached the group under its ID. That also excludes a URL that still leads to the old relay.

## Push subscriptions and deadlines

A push service binds a subscription to the public key that it was made with, so copying it is not enough. The device's record carries the old relay's private key for
wake-ups, which signs nothing else. A subscription that arrives through the old URL gets it too, and one that is repeated with the same endpoint keeps it.

A moved message gets a provisional notice after 20 s, because nothing proves how long its file has waited. An adoption streams the file between one operator's machines. If the
piece's time is within 2.5 s of the group's calendar, its remaining time is put on the group's clock, and survives a failover. That time must also end at the stored deadline: my first version took it as exact, but after a reboot of the
old relay it is only an upper bound, and the notice came late. Otherwise the rule of any move applies.

## Figures

`benchmarks/adoption`: one relay at 80 ms from its replicas, a group of 3 machines and 4 shards, and 32 clients that each send 5 messages a second to the old URL.

| Accounts | Machine | Time | Sends | 503s | Slowest send | Missing, repeated or reordered |
|---|---|---|---|---|---|---|
| 20,000 | busy | 18 s | 1,327 | 0 | 1.2 s | 0 |
| 600,000, at 4969a0bc | 20 shared cores, with a load average of 75 to 290 | 566 s | 55,975 | 4 | 1.9 s | 0 |

Each is one run, with empty mailboxes except for those clients'. No idle machine was measured.

## A group's backup

`hypermesh backup` of a group's machine has no accounts, and I left that: putting keys there needs a way to found a group from them, without tokens or mail. A copy of a stopped
machine already restores more, by the procedure for a lost majority, which a mesh test now shows with all three disks wiped. The command says what its file lacks.
