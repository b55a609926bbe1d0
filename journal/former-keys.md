# What a replaced key leaves behind

## Messages for a lost key

**Problem.** A message stays in its epoch. If its recipient is deleted and created again, nobody holds that epoch's key, and the pair's later messages waited behind it
until its deadline: 146 s in one check with real processes.

| Option | Result |
|---|---|
| Fail it once an epoch lists another key and it has had no answer for some seconds | Rejected. After `rotate-key` the old key is still held, so a short outage would fail messages that can arrive. |
| Send it in the new epoch | Breaks P4. |
| Let the later message probe, and have "held" say that the predecessor cannot come | Rejected. It changes which message a probe is, in flow control. |
| **With each repetition, ask in the active epoch whether the old key is held** | Built. One small request, only while the two epochs list different keys. |

The answer only brings the deadline forward, so the notice, the settlement and the automatic retry need no new rule. The new message arrives within 10 s in the engine's tests,
on the sender's relay, the former home and a third relay.

## A forged watermark

**Problem.** A former home has the key until an epoch replaces it. One message with the highest sequence number barred the account from that correspondent for good, and
`rotate-key` did not help.

| Option | Result |
|---|---|
| A new lineage at each rotation | Rejected. It splits one order while messages of both epochs are pending, for every honest rotation. |
| Reset the pair at the first message of a later epoch with a lower number | Rejected. The attacker can wait for that message, and then use the old epoch, which lasts 15 minutes longer. |
| Ignore the old key once the new one was seen | Rejected. An honest relay can restart into the old epoch. |
| Jump over the forged number | The attacker takes the highest. |
| **The sender disowns a watermark that it never issued, and the recipient rewinds to its oldest pending message** | Built. It works whenever the forgery came, and no message fails. |

The first version only required the disowned watermark to equal the present one. An attacker could then choose a number that the sender reaches honestly soon after,
and have the rewinding request replayed at that moment, which would deliver messages twice. The request now has the time at which the sender saw the forgery, and
is ignored once the pair has seen a message that was saved later.

A relay that serves an account after an accepted data loss, although it had exported it, also sees a watermark that it never issued. So only an account with a rotated key
disowns one. If such an account has two homes, they can rewind each other; that needs the accepted loss, which the promises already exclude.

## An old epoch after a restore

A new test applies deletions, lost keys, rotations, renames, moves and erased data directories with clock steps in random order, on real sharded relays over WebSockets.
Five of its first six seeds failed, in none of the expected ways. A relay with an empty data directory got its oldest manifest first, activated it, said that it was ready, and
waited 2 s of grace before the newest. Meanwhile it answered 403 for an account that the old epoch did not list, and a client takes that as final.

Refusing all sends until the relay has caught up would cost a late relay minutes. Instead, only a refusal that says "not listed" becomes 503, while most peers use a later epoch or none has
answered. Eight seeds of twelve changes then passed.

## Messages of 748df51

A message that 748df51 or an earlier release saved names only its epoch. Once that epoch is dropped it is `forgotten`, with two
exceptions: the recipient's relay has seen the account listed in that epoch or an earlier one, or the message has `auto_retry` and
the account had received a request under that release by then.
