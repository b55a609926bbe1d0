# A send arrived although it was never saved

- **Found by** the simulator, whose checker was then given an exception, and again by an independent test of clients' records.
- **Symptom.** A relay that reached no replica forwarded a send, crashed and lost its disk. The repetition of the key got a 202 with epoch 2, and the recipient's event had epoch 1.
- **Cause.** Forwarding overlapped the sender's commit, to save a round trip. An earlier fix had been dropped for its latency.
- **Fix.** No message is transmitted, or handed to a local recipient, before its record is committed. The key agreement still overlaps the commit. The checker's exception is gone.
- **Cost.** Every message takes one more commit. On real processes at 80 ms, in three alternating runs, the p50 rose from 154 to 254 ms and the p99 from 303 to 401 ms; with no added delay, from 30 to 50 and from 54 to 73 ms. CPU rose by 0 to 13%. In the simulator, at a round trip of 80 ms, the p50 of a conversation rose from 122 to 203 ms, and the p99 with syncs of 25 ms from 182 to 303 ms. The limits of those two latency tests rose by that round trip.
- **What failed.** Behind a burst on a 5 Mbit/s uplink, a message now waits for the log's backlog and then for the link. The other accounts' p99 passed its limit of 2 s in 4 of 20 seeds. Halving a sender's share of a commit did not help (3 of 20 with a backlog of 96 KiB). A minimum backlog of 64 instead of 128 KiB did: 1.2 to 1.5 s in all 20.
- **Test.** `meshtest/timing.TestSendDoesNotArriveBeforeItsCommit`, whose script failed at 748df51, and `TestUnsavedSendNeverArrivesAndItsRepetitionHasOneEpoch`. Four unit tests whose set-up needed an uncommitted message to leave were ported.

## Independent check of the ported tests

| Test | Check | Verdict |
|---|---|---|
| `TestUnsavedSendNeverArrives…` | The former case, a send that arrives unsaved, cannot occur. The new one asserts that. | Stricter |
| `TestSecondReadDiffers…` | The same notices overtake an uncommitted event, with the same assertions. | As strict |
| `TestMessageThatTheSenderForgot…` | The port left no copy at the recipient, so it no longer tested that a repetition under a new sequence number is recognised. That still happens after a data loss. | Weaker. Repaired: a second case commits the send and then loses it, with the former assertion. |
| The two tests of `newOverloadedSender` | Each of five mutations of the admission rule fails one of them. | As strict |
| `TestLossInAPipeline…` | Its wait grew by exactly the commit. Before and after, it passes with 50 ms less and fails with 80 ms less. | As strict |
| The p50 of conversations | The margin was 8.1 ms and is 7.2 ms. Without shortcuts the p50 is 244 ms, above the new limit. | As strict |
| The p99 with slow disks | The margin was 116 ms and is 77 ms. | As strict |
| Both scenarios, with the shorter wait before the crash | Each failed twice of twice on the programs of 748df51, on a loaded machine. | As strict |

The burst on a slow uplink later passed its limit again in 2 of 8 seeds, for [another cause](../delivery/backlog-fills-link-after-congestion.md).
