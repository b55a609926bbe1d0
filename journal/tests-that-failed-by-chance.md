# Tests that failed by chance

**Problem.** CI failed on a commit that had passed it. Mesh tests are not seeded, so each run has other keys, replicas and ring order. One pass of a new test says little.

**Method.** Each new mesh test runs 30 times before it is merged, and the whole suite runs 20 to 30 times at idle priority.

| Test | Rate | Cause | Change |
|---|---|---|---|
| `TestUnsavedSendThatALaterRestoreConfirmsIsSeenOnce` | 19 of 200 | It wipes two relays, and one was the other's primary. The restore rightly waited. | It takes a pair of which neither is the other's replica. |
| `TestNewRelayIsNotReadyWhileItDependsOnItsFirstPeer` | 1 of about 340 | Inferred: it asked for readiness when only the other end of the new link was up, and a relay with one peer is ready for good. | It waits 100 ms more. Polling the relay's own status instead failed every run, because that asks too. |
| `TestMessageCancelledBeforeItsReceiptHasNoRetryUntil` | 2 of about 20 | The receipt arrived before the cancellation. | It waits for the recipient's counter, and repeats the race up to five times. A fixed delay cancelled before the confirmation, and failed every run; I merged that by mistake for five minutes. |
| `new-shard-of-ipv6-only-relay-finds-no-peer` | 4 of 120 | Its set-up kills the bootstrap relay, which can be both the gateway and the primary. The first sends then got 503 after about 12 s, instead of 202 after 2 to 4. | A second round of sends hid it for a while. It was [a bug in the choice of a gateway](bugs/network/suspected-ipv6-paths-leave-no-gateway.md), and the set-up is strict again. |
| `TestStartDoesNotWaitForTheFormerDisksOfWitnesses/old_keys` | 1 of about 950; then 3 of several thousand | It wipes two relays 150 ms apart. The first had just become the second's primary, and had not dialled it since its restart, so the second still reported the erased copy as `caught_up`. Its restore rightly waited. Choosing such pairs on purpose did not fail in 321 runs; logging both relays' links showed it. | Each relay commits a message before it is wiped, which needs a primary that really has the log. |
| `TestConsoleRepeatsNoUnconfirmedMessageWithAnotherToken` | 1 of 3 on two cores | Chromium's blocked URLs do not hold for the old page during a reload, so its retry was saved. A page that posted every millisecond got through in 8 of 12 reloads, and never between them. | `reloadPage` first replaces the old page's `fetch`. |
| `TestRelayIsNotReadyOutsideTheNetworksEpoch` | 1 of 3 on two cores | One relay loads the epoch 10 s late, and must notice within that time. On two busy cores the others' embedding, which has a low priority, left it 4.6 s. | That half is a mesh test with the same relays and delay, where computing takes no time; 150 runs passed. The boot in 1970 stays on real processes. |
| `TestShutdownUnbindsTheBacklogFromTheRecipientsKey` | 5 of 400 | It watched the backlog by reading the recipient's events. That took 3.26 s, and by then all 600 messages had arrived. It [was no timeout of the read barrier](bugs/tests/read-follows-whole-backlog.md), as first assumed. | It reads one page at a time, each within a second. |

**A second reading** found these changes as strict as before, once the scenarios' second round was limited to 503s. It restored one check in `TestNextCreationSeesNoHistory`, and left two weaknesses:

- The test of the cancellation passes, as its earlier form did, with the condition that it should guard in `send/status.go` replaced by `true`.
- The simulator's checker allows for a group's calendar skew in every send's deadline (84d0cdfe), where only a repeated send needs that. A message that was saved late can therefore skip the check of its arrival.

## A later search

CI refused another commit for [a falsification that was no violation](bugs/tests/falsification-was-no-violation.md) and [a worker that outlived its cluster](bugs/tests/epoch-worker-outlives-its-cluster.md). Every suite with real time, processes or random keys was then repeated, those with real processes on four busy cores. That found four more:

| Test | Rate | Cause | Change |
|---|---|---|---|
| `TestSearchForShardsAsksTheOperatorOnlyIfItIsInconclusive/ten_peers` | 2 of about 160 | It needs a relay with links to all 10 others. The ring gives each 8, and the rest depended on the random keys. | One relay's account follows all the others, and the test still requires 10 peers. 300 runs passed. |
| `idle-go-stream-confirms-lost-lines`, and the other script that sends an opening | 1 of 2 on busy cores; 4 of 4 with 5 ms or more between lines | The relay ends a refused stream after a second. A slow writer then got EPIPE, and never read the refusal that it requires. | It reads the response after a failed write. 38 runs with 1 to 15 ms between lines passed, and both scripts still fail on dc4c931b. |
| `TestNextLeaderInheritsThePairKeys` | 6 of at most 480 | Nine of its 40 random keys can share a set of eight. The first leader then evicts keys too, so its followers cannot have all. | The first leader exchanges messages until a round needs no agreement; in 1% of the runs that takes four rounds. The next leader must still make none. 3,288 runs passed. |
| `TestConsoleBlocksASenderAndInvitesForTheOperator` | Once, on two busy cores | Inferred: a sign-up waits 10 s for the epoch that lists its account, and the embedding has a low priority. | It and the console's other sign-up wait until the epoch is active. `cluster publish` also omits the requests of a relay that takes over 5 s to answer, which would still fail the test. |
