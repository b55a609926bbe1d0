# Only an ID identifies a recipient

**Problem.** A handle can pass to another account with an epoch. A relay that was still in the earlier epoch had to decide whether the network had
moved on, and did so by time: its calendar, the manifest's claimed age, its peers' clocks, how long half of the peers had held the epoch, and when
one had adopted it. Each clause came from one misdelivery, and one stayed open: a fast publisher's manifest that arrives from a restarted peer
has no true age anywhere.

**Rule.** Two parts, neither of which reads a clock.

1. The relay refuses a handle that any known later snapshot takes from its account. If it cannot compare a snapshot that peers may use, it refuses all listed handles.
   "May use" is that half of them hold it, which every activation needs, or that one has adopted it.
2. The 202 names the recipient's ID, and a send may state the ID that it expects. A match is saved whatever part 1 says, and a mismatch gets 409.

## Options

| Option | Result |
|---|---|
| Estimate the activation | Misdelivers in 46 of the 100 seeds of the new property test. That harness has no peers' clocks, so the real figure was lower. |
| **Refuse throughout the lead time** | 0 of 100. `epoch` loses 100 lines and gains 45. |
| Also delete the peers' reports of renames (159 lines) | Not done. A volunteer with a slow download would refuse every handle at each epoch, from the time that half of its peers hold it. With them, an unchanged handle is never refused in 20 seeded publications, one relay of which cannot download at all. |
| Reserve a released handle for some epochs | Does not help. The platform renames before any epoch does, so even a healthy mesh is minutes behind. |
| Pin in the relay, for each pair | The relay forgets idle pairs, and cannot know that a user means the new account. |

An unlisted handle has no former account, so it keeps the test for an outdated epoch. Treating it as "cannot be compared", as I first read the rule, would
refuse `account create` during every lead time.

The Go client pins for each sender and handle, and not for each handle: on an application server, one user's old contact must not block another's first message.
A 409 keeps the pin, so that a blind retry cannot misdeliver. The history stores no recipient, but a message's ID covers it, so a repetition
finds its `to_id` by trying the accounts that the request can mean.

## Costs

- A handle that is about to change gets 503 during the lead time. Its user has already given it up on the platform.
- Every relay compares each new snapshot's handles once, in time linear in the accounts, off the driver's goroutine. Before, only late relays did. Not measured at scale.
- With two or four surveyed peers, exactly half can hold an epoch while too few can report on it. Bare handles then get 503 until the download ends.
- `to_id` adds 43 bytes to each result, and to each pinned send.

## What remains

**A bare handle can reach its former account during a partition.** A relay that hears of no epoch cannot tell a partition from publishers that
have stopped, and refusing all handles then would stop a network whose publisher is away. A send with `to_id` or to an ID is safe. A first contact by
handle is as current as the epoch that its 202 names.

A later attempt refused bare handles while at most half of a relay's former peers, with itself, were responsive. On real processes it fixed the partition of
`partitioned-relay-resolves-passed-handle`, but not that script's short pause. And with three of six relays killed, each of six sends in the next minute between two survivors got 503
instead of 202, although no epoch had changed. A relay cannot tell that from the partition, and P5 lets messages go on there, so the rule was not kept. A limit on the epoch's age was not
built: it stops a network whose publisher is away, and still misses any partition that is shorter than the limit.

**A relay with a slightly slow clock can save messages in the earlier epoch until the adoption,** after a restart without its `manifests` file or a common step. That
is no wrong answer: the 202 names the epoch, the peers hold it for 15 minutes after the adoption, the message arrives in it (P4), and the handles that
differ are refused. The two scripts now assert the arrival in that epoch, and that the relay then joins the later one.

**A healthy relay can refuse all bare handles for a round trip at an epoch change.** If one gossip round shows that half of its peers hold a
snapshot that it lacks, it requests their reports only then. At 26dbc74d, `TestLaterMessagesTakeOneHopThroughAnEpochChange` has 1 of 6,000 sends refused
that way, and any change of timing can expose it again. The 503 is safe: nothing is saved, and a retry succeeds. Two fixes were considered, and the second was built when [tentative forwarding](tentative-forwarding.md) exposed it again:

- Ignoring the holders until their reports arrive needs a timeout, during which the relay resolves handles that it knows may have passed.
- Sending the report before the inventory removes the interval. But a relay that has loaded an epoch does not compare it until a peer asks. It would have to
  compare before it lists the epoch as held, for each snapshot that a peer may have active, and peers would have to accept unrequested reports.

## Independent check

| Attempt | Result |
|---|---|
| A key is repeated with the `to_id` of another account, as by a program whose keys derive from the handle, after that has passed | **A wrong answer.** It got the 202 of the first send, and the named account got nothing, because a repetition was answered before `to_id` was compared. It now gets 409 `conflict`, like any other reuse of a key. See `TestRepeatedKeyConfirmsNoSendToAnotherRecipientID`. |
| A block and an operator's command name a passing handle in the lead time, also after the relay has lost its data directory | 503 throughout |
| A later epoch undoes the rename before it is active | The handle works again. |
| One relay, or all, restart 50 s slow just after the activation | The handle reaches its new account. `TestSlowClockResolvesNoHandleInALeftEpoch` keeps that. |

The fix costs the Go client one case: once a sender's pin has moved to the handle's new account, repeating a key of the former one gets 409, unless it states that `to_id`.
