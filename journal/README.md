# Journal

Each entry records one decision: the problem, the options with their numbers, and what failed. An entry describes the code of its time,
and a later one can overturn it. [The manual](../README.md#documentation) describes the product as it is.

## Start here

- [Every run on separate machines](scale-runs.md)
- [The baseline](baseline.md)
- [The figures of version 0.1](figures-of-0.1.md)
- [One owner for the decision to send](flow-control.md)
- [Many cores: whole nodes as shards](shards.md)
- [Replication: one named primary, not a majority](replication.md)
- [Addresses that stay where they are](stable-addresses.md)

## Addresses and epochs

- [Angles that greedy routing can use](embedding-quality.md)
- [Embedding 2,000,000 accounts quickly](embedding-speed.md)
- [The radius coefficient and the follow-link limit](radius-coefficient.md)
- [An epoch that costs what changed](revision-cost.md)
- [Snapshots and deltas](snapshots-and-deltas.md)
- [Spreading, activating and retaining epochs](epoch-lifecycle.md)
- [An epoch retires when peers have adopted its successor](epoch-adoption.md)
- [An epoch change beside a forwarding relay](epoch-change-cost.md)
- [Importing the graph](import.md)
- [Refusing ambiguous exports, and ordering keys without a clock](import-ambiguity.md)

## Overlay

- [Building the ring from a few bootstrap endpoints](overlay-joining.md)
- [One exchange for all the ring entries that two relays share](overlay-exchanges.md)
- [Relinking for a new epoch, and holding thirty](overlay-epochs.md)
- [An epoch that costs what changed](overlay-carry-over.md)
- [Checking a sample of hosting claims](overlay-claims.md)
- [Claim requests that outlast a link](claim-deadlines.md)
- [The overlay's datagrams, and its behaviour under overload](overlay-traffic.md)
- [Relinking yields to messages](overlay-yielding.md)
- [The overlay of a relay with four accounts](small-relay-overlay.md)
- [Failures and epochs among large relays](bulk-repairs.md)
- [Good routes before the follow links exist](ring-offsets.md)
- [Why large relays healed slowly](large-relay-healing.md)
- [Route table limits for small clusters](scaled-limits.md)

## Forwarding

- [A forwarder without per-message state, and a table without radius bands](forwarding.md)
- [Shortcuts for conversations](shortcuts.md)
- [Attempts blocked by their own path, and false reports of absence](first-attempts.md)
- [Routing around a relay that acknowledges and drops](dropping-relays.md)
- [Deflected probes for every absent destination](false-absence.md)
- [Retries and false route entries](false-entries.md)
- [The ring neighbour of a silent hot account](crowded-targets.md)
- [Waiting for offline recipients without polling](offline-recipients.md)
- [Hedged forwarding, and choosing next hops by round-trip time](hedging-and-proximity.md)
- [Unsealed messages between neighbours: built and reverted](direct-routes.md)
- [The last hop to a hot recipient](hot-last-hop.md)

## Flow control and admission

- [One admission rule, and a queue in front of the log](admission-rule.md)
- [One slow recipient is not overload](admission-isolation.md)
- [Retries, probes and overload](delivery-retries.md)
- [Finding the end of a partition at the sender](probe-policy.md)
- [Telling senders that a request is queued](queue-reports.md)
- [Goodput at three times the capacity](overload-goodput.md)
- [Admission in lasting overload](overload-admission.md)
- [The sends of a pause, and the end of the backlog detector](send-backlog.md)
- [Recovery from a returning backlog](overload-recovery.md)
- [A hot recipient's neighbours](hot-recipient.md)
- [The return of a paused hub](hub-return.md)
- [A saturated relay takes its peers for dead](local-health.md)
- [Restoring the tests that the new flow control had weakened](restored-flow-tests.md)

## Delivery and accounts

- [Exact deduplication in bounded memory](delivery-deduplication.md)
- [Idempotency keys for an hour on a busy shard](idempotency-for-an-hour.md)
- [Forwarding before the sender's commit](commit-before-forwarding.md)
- [Notices while the log cannot commit](late-notices.md)
- [Late notices on a saturated machine](late-notices-under-saturation.md)
- [Notices in time on a starved relay](notice-lead.md)
- [Deadlines and horizons under wrong clocks](wrong-clocks.md)
- [A night offline](automatic-retries.md)
- [Why two reads of an event stream can differ](second-reads.md)
- [Shares of the log, and how long idempotency keys last](storage-shares.md)
- [Storing 600,000 accounts](account-store.md)
- [Administering and moving accounts](account-moves.md)
- [A replaced key, and keys that outlive their backup](account-lineage.md)
- [What a replaced key leaves behind](former-keys.md)
- [A token in 10 ms, 80 ms from the replica](token-latency.md)
- [Retiring a relay with one command](retiring-a-relay.md)

## Storage and replication

- [Storage: the relay's own log, not Pebble](storage-engine.md)
- [The cost of a sync](durable-writes.md)
- [Sealing a commit's records together](log-bundles.md)
- [The log of a busy relay](busy-logs.md)
- [Pacing the commits of 1,000 relays on one disk](commit-pacing.md)
- [One rule for when a commit starts](commit-rule.md)
- [Reading old mailboxes outside the mutex](cold-reads.md)
- [A saturated machine stalls its own disk](writeback-throttling.md)
- [Replicating a large log through small links](replication-by-capacity.md)
- [What replication costs a message](second-replica.md)
- [Two copies on two machines, and what counts as a restore](two-machines.md)
- [Failovers wait for a confirmation, without a timeout](confirmed-failovers.md)

## Starts and restores

- [The first start generates the relay's key](first-start.md)
- [Old keys: wait for witnesses, not for a timeout](restore-witnesses.md)
- [A witness that stored nothing](full-witness.md)
- [Reboots: a read quorum, and why it is off by default](reboot-quorum.md)
- [A read quorum, but only after a clean shutdown](clean-shutdown.md)
- [Why partitions and power losses cannot both be cheap](quorum-trade-off.md)
- [Starting without an operator after a power loss](unattended-start.md)
- [Model-checking the rules that were built](model-of-a-start.md)
- [A starting relay forwards while it reads its logs](start-without-silence.md)
- [Power loss in virtual machines](power-loss.md)
- [Virtual machines restored with their memory](restored-memory.md)

## Transport

- [Link transport](transport.md)
- [Congestion control and the bulk stream](congestion-control.md)
- [A peer's batching is not a queue](batching-and-loss.md)
- [Handshakes on workers](handshake-workers.md)
- [36,000 handshakes at once](handshake-storms.md)
- [Tunnels for relays that cannot be dialled](tunnels.md)

## API and clients

- [Streams for application servers](api-streams.md)
- [JSON on the API's hot path](api-json.md)
- [What one client can take](api-limits.md)
- [The API in front of several shards](api-shards.md)
- [Admitting anonymous and excess clients](admission-of-clients.md)
- [Bounds for descriptors and for requests without a token](bounded-descriptors.md)
- [One connection for each user](phones.md)
- [The tail over HTTP/2](http2-tail.md)
- [Devices, wake-ups, strangers and leaving](devices-and-strangers.md)
- [A token's rights are part of the token](token-rights.md)
- [The console never locks its text field](console-drafts.md)

## CPU and memory

- [Driving the state machines: wake-ups decide the cost](relay-runtime.md)
- [Removing the driver's tuning, and three faults of its clock and generator](driver-simplification.md)
- [A batch interval without a threshold](batch-interval.md)
- [A shard's inbox: time slices and flow queues](inbox-fairness.md)
- [The CPU of a busy relay](busy-relay-cpu.md)
- [CPU and storage of the delivery state machine](delivery-cpu.md)
- [A busy relay's cold caches](cold-caches.md)
- [A large relay waits for memory](memory-latency.md)
- [Key agreements on a busy relay](key-agreements.md)
- [Tuning NATS fairly](nats-comparison.md)
- [The CPU of a quiet relay](quiet-relay-cpu.md)
- [A quiet relay after the redesign for large relays](quiet-relay-regression.md)
- [Keeping a relay within 30 MiB for weeks](resources.md)
- [CPU per message with 1,000 relays on one machine](saturated-machines.md)
- [The p99 of 1,000 relays at 30,000 messages/s](sparse-latency.md)
- [The p99 at 80 ms on a saturated machine](wide-area-batching.md)
- [An epoch change and returning hubs on one saturated machine](wide-area-epoch.md)

## Testing

- [Simulator](simulator.md)
- [Judging a run from what its clients saw](history-checker.md)
- [The launcher and the load generator](load-generator.md)
- [A benchmark on 250 machines without a control channel](sharded-benchmark.md)
- [Checking the promises under faults](fault-checks.md)
- [Second independent check](second-check.md)
- [Third independent check](third-check.md)
- [Fourth independent check](fourth-check.md)
- [Final independent check](final-check.md)
- [Fifth independent check](fifth-check.md)
- [Sixth independent check](sixth-check.md)
- [Review of the changes since 2d12b00](sixth-review.md)

## Bugs

- [/metrics is public behind a loopback proxy that leaves no trace](bugs/ambiguous-input/metrics-public-behind-proxy.md)
- [748df51 imported some exports of this version](bugs/upgrades/earlier-release-imports-later-export.md)
- [A Follower kept an invalid opener while its relay could not commit](bugs/clients/unconfirmed-refusal-stalls-follower.md)
- [A Follower lost a renamed account that was not on shard 0](bugs/clients/follower-loses-renamed-account-of-second-shard.md)
- [A Follower of many accounts never subscribed on a slow uplink](bugs/clients/subscriptions-exceed-request-timeout.md)
- [A Follower that had returned only checkpoints ended with `cursor_expired`](bugs/clients/delivered-checkpoint-expires-follower.md)
- [A Go Follower gave no checkpoints for an account that it polled](bugs/clients/polled-account-gets-no-checkpoints.md)
- [A Sender behind a proxy never sent again after a long outage](bugs/ambiguous-input/sender-never-recovers-behind-proxy.md)
- [A Sender behind nginx saved nothing on a slow uplink](bugs/ambiguous-input/sender-batch-times-out-on-slow-uplink.md)
- [A Sender no longer fell back to batches](bugs/ambiguous-input/sender-never-falls-back-to-batches.md)
- [A `submitted` time without a zone can bring back a replaced key (open)](bugs/ambiguous-input/zoneless-submitted-revives-replaced-key.md)
- [A backup that was unpacked over a new key skipped the search for shards](bugs/upgrades/upgrade-restore-over-new-key-skips-shard-search.md)
- [A backup without a membership skipped the search for shards](bugs/upgrades/upgrade-early-backup-skips-shard-search.md)
- [A blocked message failed as superseded](bugs/delivery/unblock-reports-superseded.md)
- [A cancel returned the state `pending`](bugs/delivery/cancel-returns-pending.md)
- [A cancelled message's status said that the relay still retries](bugs/delivery/cancelled-message-shows-retry-until.md)
- [A cancelled move gave a false "no"](bugs/moves/cancelled-move-gives-false-no.md)
- [A change of one field dropped a late tail's other field](bugs/late-tails/partial-change-drops-late-suspension.md)
- [A client read `settled: no` after its retry's 202, and the message then arrived](bugs/delivery/settled-no-after-retry.md)
- [A client's own failure notice hid the automatic retry](bugs/clients/unreachable-notice-hides-automatic-retry.md)
- [A client's own notice of a retry looked final, and named no recipient](bugs/clients/unreachable-notice-of-retry-hides-automatic-retry.md)
- [A clock step across a restart moved the deadline](bugs/deadlines/clock-step-delays-notice.md)
- [A clock that was corrected after a restart ended automatic retries](bugs/deadlines/corrected-clock-ends-auto-retry.md)
- [A clock that was over 68 years fast delayed the notice after a move](bugs/deadlines/clamped-clock-offset-delays-notice-after-move.md)
- [A closed standard error killed the relay](bugs/api/closed-log-pipe-kills-relay.md)
- [A co-signer without its ledger signed an epoch twice](bugs/epochs/cosigner-ignores-missing-ledger.md)
- [A compacted late tail lacked an unblocking](bugs/late-tails/compacted-tail-lacks-unblocking.md)
- [A compacted late tail lacked its revocations](bugs/late-tails/compacted-tail-lacks-revocation.md)
- [A confirmed key was on one disk only](bugs/starts/created-account-lost-with-disk.md)
- [A correct relay that kept crashing was banned](bugs/network/crashing-relay-is-banned.md)
- [A corrected reference clock delayed the notice after a reboot](bugs/deadlines/corrected-reference-delays-notice.md)
- [A correction of all clocks between export and import moved the deadline](bugs/deadlines/common-step-back-in-transit-delays-notice.md)
- [A crash keeps unsent automatic retries bound to a lost key](bugs/deduplication/crash-keeps-unsent-messages-bound.md)
- [A crash lost an epoch that had been published](bugs/epochs/published-epoch-lost-in-crash.md)
- [A cut-off gateway with two clients was never replaced](bugs/network/shared-cut-off-gateway-is-never-replaced.md)
- [A data loss lowered an account's move counter](bugs/late-tails/data-loss-resets-move-counter.md)
- [A data loss that was accepted in an outdated epoch gave a false "no"](bugs/late-tails/data-loss-in-old-epoch-gives-false-no.md)
- [A dead HTTP/2 connection stopped all wake-ups](bugs/api/dead-push-connection-stops-wake-ups.md)
- [A dead recipient filled its sender's second share once others had shrunk it](bugs/delivery/dead-recipient-fills-second-share.md)
- [A deleted account got `moved_to` with a shard of the same relay](bugs/moves/deleted-account-names-own-shard.md)
- [A deleted account's enrolment row stops the import once its handle is reused](bugs/ambiguous-input/deleted-accounts-enrolment-stops-import.md)
- [A deleted account's token opened its replacement after a late tail](bugs/late-tails/late-tail-keeps-deleted-accounts-token.md)
- [A denial on a full disk blamed the replicas](bugs/storage/denial-hides-full-disk.md)
- [A device that blocked reads hid failure notices](bugs/storage/stalled-read-hides-notice.md)
- [A device that had returned stayed dormant](bugs/api/returned-device-stays-dormant.md)
- [A discard that waited behind an export destroyed the only copy](bugs/moves/discard-races-export.md)
- [A dropped epoch blocked a pair after a key rotation](bugs/delivery/dropped-epoch-blocks-after-key-rotation.md)
- [A failed import at a former home blocked `retire` and kept its data](bugs/moves/failed-return-blocks-retire.md)
- [A filter of long incoming datagrams ended a working TCP fallback](bugs/network/one-way-filter-ends-tcp-fallback.md)
- [A filtered stream left up to 63 events unacknowledged](bugs/api/filtered-stream-holds-stranger-quota.md)
- [A finished import was accepted again](bugs/moves/finished-import-accepted-again.md)
- [A first loss's tail added a token that the second loss's tail bars](bugs/late-tails/second-tail-keeps-barred-token.md)
- [A first loss's tail deleted an account that the operator had kept](bugs/late-tails/late-first-tail-deletes-account.md)
- [A follow between the users Source and Target stopped the import](bugs/ambiguous-input/follow-between-header-names-stops-import.md)
- [A forced redirect gave a false "no" in three more ways](bugs/moves/forced-redirect-gives-false-no.md)
- [A former home served an account that had moved](bugs/late-tails/data-loss-revives-moved-account.md)
- [A former home that holds the key stops the real home](bugs/moves/former-home-stops-real-home.md)
- [A former primary's tail revived a revoked token if the failover was unknown](bugs/late-tails/unknown-failover-revives-revoked-token.md)
- [A full keys disk gave 500, and left an import's data in the log](bugs/storage/full-keys-disk-answers-500.md)
- [A gateway that could not forward was never replaced](bugs/network/cut-off-gateway-is-never-replaced.md)
- [A handle in the form of an ID defeated a redirect's check](bugs/handles/id-shaped-handle-defeats-redirect-check.md)
- [A handle in the form of an ID redirected messages and blocks](bugs/handles/id-shaped-handle.md)
- [A handover from a stalled device stopped the relay](bugs/storage/stalled-read-of-handover-hides-notice.md)
- [A home that had not imported an export barred its cancellation](bugs/moves/recreated-account-bars-cancellation.md)
- [A home that ran unseen into later epochs caused a false "no"](bugs/moves/hidden-home-of-later-epoch-gives-false-no.md)
- [A kept spool deleted a served account after a second loss](bugs/late-tails/kept-spool-deletes-account-after-second-loss.md)
- [A kept spool dropped the late messages of a second loss](bugs/late-tails/kept-spool-drops-late-message-after-move.md)
- [A kept spool left a revoked token valid at the new home](bugs/late-tails/kept-spool-drops-late-revocation-after-move.md)
- [A kept spool made a relay that was short of space refuse every send](bugs/late-tails/kept-spool-refuses-sends.md)
- [A lagging late tail's deletion destroyed the account that followed it](bugs/late-tails/lagging-deletion-destroys-recreated-account.md)
- [A lagging late tail's deletion dropped a token from after the loss](bugs/late-tails/lagging-deletion-drops-later-token.md)
- [A lagging replica's late tail ended the merge of an import's settings](bugs/late-tails/shorter-late-tail-ends-import-merge.md)
- [A lagging replica's late tail repeated an acknowledged message](bugs/late-tails/lagging-tail-repeats-acknowledged-message.md)
- [A lagging replica's late tail revived a revoked token](bugs/late-tails/lagging-tail-revives-revoked-token.md)
- [A late key handover stranded restarted relays](bugs/epochs/late-handover-strands-restarted-relay.md)
- [A late peer confirmed an epoch that a restarted relay had left](bugs/epochs/late-peer-confirms-old-epoch.md)
- [A late relay answered an invalid token with 503](bugs/handles/late-relay-answers-invalid-token-with-503.md)
- [A late relay gave 404 for an account that its peers served](bugs/handles/late-relay-answers-new-id-with-404.md)
- [A late relay resolved a passed handle just after its peers' activation](bugs/handles/late-relay-resolves-handle-just-after-activation.md)
- [A late relay took a handle for its former account](bugs/handles/late-relay-resolves-passed-handle.md)
- [A late relay with a fast clock ignored its peers' activations](bugs/handles/late-fast-clock-resolves-passed-handle.md)
- [A late relay without the snapshot refused every send to a handle](bugs/handles/late-relay-refuses-unchanged-handles.md)
- [A late tail added a token whose revocation had got 404](bugs/late-tails/late-tail-adds-token-after-refused-revocation.md)
- [A late tail deleted the messages that an imported account had received since the loss](bugs/late-tails/late-tail-deletes-messages-of-imported-account.md)
- [A late tail did not restore a created account's tokens if the keys directory was current](bugs/late-tails/late-creation-lacks-tokens-with-current-keys.md)
- [A late tail did not restore an import's tokens if the keys directory was current](bugs/late-tails/late-import-lacks-tokens-with-current-keys.md)
- [A late tail preceded its `data_loss` event](bugs/late-tails/late-tail-precedes-data-loss.md)
- [A late tail restored a suspension that was lifted after the loss](bugs/late-tails/late-tail-undoes-lifted-suspension.md)
- [A late tail restored no keys](bugs/late-tails/late-tail-restores-no-keys.md)
- [A late tail revived a deleted account](bugs/late-tails/late-tail-revives-deleted-account.md)
- [A late tail revived an account that was deleted on another shard](bugs/late-tails/late-tail-revives-account-of-other-shard.md)
- [A late tail revoked a token that was created after the loss](bugs/late-tails/late-tail-revokes-token-created-since-loss.md)
- [A late tail that ended with a move kept the backup's restriction](bugs/late-tails/late-discard-keeps-outdated-restriction.md)
- [A late tail took back an account that had moved](bugs/late-tails/late-tail-takes-back-moved-account.md)
- [A late tail undid an unblocking from after the loss](bugs/late-tails/late-tail-undoes-unblock.md)
- [A late tail was dropped after its account had moved](bugs/late-tails/late-tail-dropped-after-move.md)
- [A late tail with a recreation deleted the messages that were delivered between two losses](bugs/late-tails/late-recreation-drops-messages-between-losses.md)
- [A late tail with a recreation deletes tokens that were created since the loss](bugs/late-tails/late-recreation-drops-later-token.md)
- [A late tail with a recreation hid the messages that were delivered since the loss](bugs/late-tails/late-recreation-hides-delivered-messages.md)
- [A later header became a follow](bugs/ambiguous-input/later-header-becomes-follow.md)
- [A line that named an ID overtook a refused line that named the handle](bugs/handles/handle-and-id-reorder-on-stream.md)
- [A long poll hid an export or a revocation](bugs/moves/long-poll-hides-export.md)
- [A long poll of over 60 s got 504 behind nginx](bugs/ambiguous-input/long-wait-fails-behind-nginx.md)
- [A long poll's `Hypermesh-Time` was 45 s old](bugs/api/long-poll-skews-relay-time.md)
- [A loss that took no record withheld older tokens from every later tail](bugs/late-tails/loss-without-tail-withholds-tokens.md)
- [A lost data directory left a token that no client held](bugs/token-issue/lost-disk-leaves-unissued-token.md)
- [A lost handover could not be published again](bugs/epochs/archived-handover-cannot-be-published.md)
- [A lost snapshot and one fast peer made a relay refuse every handle](bugs/handles/lost-epoch-and-fast-peer-refuse-all-handles.md)
- [A message in a dropped epoch blocked its pair](bugs/delivery/dropped-epoch-blocks-later-messages.md)
- [A message that was read was settled as `no`, and seen twice](bugs/deduplication/unsaved-send-repeated-after-pair-drop.md)
- [A message waited for minutes after its recipient was back](bugs/delivery/backlog-waits-after-lost-hint.md)
- [A message with `delivery: "no"` arrived when its key was repeated](bugs/deduplication/evicted-failure-forgets-key.md)
- [A mistyped handle stalled every pair of a Go Sender](bugs/clients/unknown-handle-stalls-sender.md)
- [A move after a clock correction ended automatic retries](bugs/deadlines/move-after-clock-correction-ends-auto-retry.md)
- [A move away and back lifted an account's restriction](bugs/moves/return-lifts-restriction.md)
- [A network that dropped long UDP datagrams stalled a relay's links](bugs/network/lost-large-datagrams-stall-links.md)
- [A network's first relay waits for its operator after a restart](bugs/starts/launch-restart-waits-for-confirmation.md)
- [A new account refused an earlier version's automatic retries](bugs/upgrades/upgrade-old-sender-auto-retry-refused.md)
- [A new base got 5 minutes instead of 30](bugs/epochs/new-base-gets-short-lead-time.md)
- [A new relay was ready while it could not replace its first replica](bugs/starts/new-relay-depends-on-first-replica.md)
- [A new shard counted as a restore, so a kill left an unissued token](bugs/token-issue/new-shard-keeps-unissued-token.md)
- [A new shard of an IPv6-only relay found no peer while the bootstrap relay was down](bugs/network/new-shard-of-ipv6-only-relay-finds-no-peer.md)
- [A new shard of the only bootstrap relay never got a peer](bugs/network/new-shard-of-bootstrap-finds-no-peer.md)
- [A new shard without a replica blocked account commands](bugs/starts/new-shard-without-replica-blocks-accounts.md)
- [A notice in transit rewound its cursor](bugs/moves/transit-notice-rewinds-cursor.md)
- [A notice that overtook the commit woke no device, and lacked `retry_until`](bugs/api/uncommitted-receipt-gives-no-wake-up.md)
- [A padded handle took over another account](bugs/ambiguous-input/padded-handle-takes-over-account.md)
- [A partitioned relay resolves a passed handle to its former account](bugs/handles/partitioned-relay-resolves-passed-handle.md)
- [A peer answered on a closed TCP connection](bugs/network/peer-answers-on-closed-tcp-connection.md)
- [A peer's earlier pause invalidated the measurement of a reboot](bugs/deadlines/earlier-pause-voids-measured-reboot.md)
- [A peer's stepped clock dropped the epoch of a relay with an empty disk](bugs/epochs/stepped-peer-drops-epoch-of-empty-disk.md)
- [A primary with a suffix never got the whole log if it was the only peer](bugs/starts/suffix-on-only-peer-stays-partial.md)
- [A proxy's 404 failed the messages of a Sender that had used only its WebSocket](bugs/ambiguous-input/proxy-404-fails-socket-only-sender.md)
- [A proxy's 500 or 52x was final for the Go client](bugs/ambiguous-input/proxy-error-ends-go-client.md)
- [A proxy's own 404 during a restart ended a Follower](bugs/ambiguous-input/proxy-404-ends-follower.md)
- [A publication that had failed replaced the publishers' keys](bugs/epochs/failed-publish-still-hands-over.md)
- [A push retry was posted after its token was revoked](bugs/api/push-retry-outlives-revocation.md)
- [A read of cached pages blocked a shard on a stalled device](bugs/storage/cached-read-ahead-stops-relay.md)
- [A rebalance took a large account offline for minutes](bugs/moves/rebalance-takes-large-account-offline.md)
- [A rebalance without room locked accounts out](bugs/moves/rebalance-on-low-disk-locks-accounts.md)
- [A reboot with a far wrong clock failed waiting messages at once](bugs/deadlines/reboot-with-wrong-clock-fails-message-at-once.md)
- [A reboot without the reference peer failed messages early](bugs/deadlines/missing-reference-fails-messages-early.md)
- [A reboot's expiry records exhausted a full disk's reserve](bugs/storage/reboot-exhausts-full-disk-reserve.md)
- [A recreated account's owner cannot repeat an export](bugs/moves/recreated-account-cannot-repeat-export.md)
- [A recreated recipient refused automatic retries that never arrived](bugs/deduplication/restart-drops-untransmitted-auto-retries.md)
- [A redirect during a long import called the relay down](bugs/moves/redirect-during-import-calls-relay-down.md)
- [A redirect needed an existing link](bugs/moves/redirect-needs-existing-link.md)
- [A redirect stranded delivered messages](bugs/moves/redirect-strands-delivered-messages.md)
- [A refused export still moved accounts](bugs/moves/refused-export-moves-accounts.md)
- [A refused redirect barred the account's only export](bugs/moves/refused-redirect-bars-import.md)
- [A relay that `accept-data-loss` gave up cannot take over when it returns](bugs/starts/given-up-relay-cannot-replace-last-replica.md)
- [A relay that had lost its keys could not start anew](bugs/starts/lost-keys-need-missing-backup.md)
- [A relay that restarted with a dead IPv4 address found no peer](bugs/network/restart-with-dead-ipv4-finds-no-peer.md)
- [A relay that restarted without IPv4 found no peer](bugs/network/restart-without-ipv4-finds-no-peer.md)
- [A relay that started without UDP stayed on TCP](bugs/network/started-without-udp-stays-on-tcp.md)
- [A relay that was late for a rename split a pair's queue in the Go Sender](bugs/handles/late-relay-splits-sender-queue.md)
- [A relay went on advertising its old address](bugs/network/changed-address-stays-advertised.md)
- [A relay with a conflicting manifest said that it was ready](bugs/epochs/conflicting-manifest-looks-ready.md)
- [A relay with a slow clock started in an old epoch](bugs/epochs/slow-clock-starts-in-old-epoch.md)
- [A relay with a stalled disk said that it was ready](bugs/storage/stalled-disk-looks-ready.md)
- [A relay with an erased cache never loaded an epoch with the same snapshot](bugs/epochs/erased-cache-strands-relay.md)
- [A relay without UDP recovered late from a short outage](bugs/network/tcp-client-recovers-late-from-short-outage.md)
- [A relay without a lease refused the reads that would have shown a notice](bugs/api/event-stream-refused-without-lease.md)
- [A relay without the snapshot resolved a passed handle while its survey lagged](bugs/handles/late-relay-without-snapshot-resolves-passed-handle.md)
- [A rename split the queue of a pair in the Go Sender](bugs/handles/rename-splits-sender-queue.md)
- [A repeated ID before a large backlog stopped the echo bot](bugs/deduplication/repeated-id-stalls-echobot-with-backlog.md)
- [A repeated key is seen twice after both accounts were created again](bugs/deduplication/repeated-key-repeats-after-two-recreations.md)
- [A repeated key was seen twice after its sender was created again](bugs/deduplication/recreated-account-sees-duplicate.md)
- [A repeated key was seen twice after its sender's data loss](bugs/deduplication/sender-data-loss-repeats-key.md)
- [A repeated send said "not sent" of a delivered message](bugs/deduplication/rerun-says-delivered-message-was-not-sent.md)
- [A repetition that added `auto_retry` was silently ignored](bugs/deduplication/repetition-ignores-auto-retry.md)
- [A rerun of send reported a failed message as pending](bugs/clients/send-reports-failed-message-as-pending.md)
- [A restart activated an epoch that no peer held](bugs/epochs/restart-activates-unspread-epoch.md)
- [A restart between a data loss and the second import repeated keys](bugs/deduplication/restart-before-reimport-repeats-key.md)
- [A restart between the tails of two losses drops a token](bugs/late-tails/restart-between-tails-drops-token.md)
- [A restart discarded the measurement of the preceding reboot](bugs/deadlines/restart-forgets-measured-reboot.md)
- [A restart drops the tokens of a tail that is waiting for an answer](bugs/late-tails/restart-before-last-answer-drops-tokens.md)
- [A restart during a late tail's wait repeated an acknowledged message](bugs/late-tails/restart-during-late-wait-repeats-message.md)
- [A restart during a restore forgot the search for shards](bugs/upgrades/upgrade-restart-forgets-shard-search.md)
- [A restart during the lead time, with a clock behind the publisher's, resolved a passed handle](bugs/handles/restart-in-lead-time-resolves-passed-handle.md)
- [A restart forgot which key an automatic retry was first sent to](bugs/deduplication/restart-forgets-rebound-key.md)
- [A restart invalidated a ticket before its expiry](bugs/api/restart-invalidates-ticket.md)
- [A restart kept unsent automatic retries bound to a lost key](bugs/deduplication/restart-keeps-unsent-messages-bound.md)
- [A restart lost the push wake-up for a failed event](bugs/api/restart-loses-wake-up-for-failed-event.md)
- [A restart of the old home reopened the mailbox](bugs/moves/old-home-restart-reopens-mailbox.md)
- [A restart on a full disk dropped the relay's only epoch](bugs/epochs/restart-on-full-disk-drops-only-epoch.md)
- [A restart refilled `messages_per_hour`](bugs/delivery/restart-refills-send-limit.md)
- [A restart refunded the retries of `messages_per_hour`](bugs/delivery/restart-refunds-retries.md)
- [A restart revived expired failures](bugs/deduplication/restart-revives-expired-failure.md)
- [A restart with a slightly slow clock resolved handles in an epoch that the relay had left](bugs/upgrades/upgrade-restart-returns-to-left-epoch.md)
- [A restart with a slow clock just after an activation uses the earlier epoch](bugs/epochs/slow-clock-restart-before-adoption-uses-old-epoch.md)
- [A restart with one answering peer ended automatic retries](bugs/deadlines/restart-with-one-peer-ends-auto-retry.md)
- [A restart without the active epoch's snapshot returned to the earlier epoch](bugs/epochs/right-clock-restart-returns-to-left-epoch.md)
- [A restarted sender got `blocked` for a message that had arrived](bugs/delivery/restarted-sender-gets-false-blocked.md)
- [A restore at a new address lost a shard](bugs/starts/restore-on-new-address-loses-shard.md)
- [A restore from an early backup waited for a search that it did not need](bugs/starts/early-backup-behind-port-firewall-is-never-ready.md)
- [A restore of an earlier release's relay at a new address lost a shard](bugs/upgrades/upgrade-restore-on-new-address-loses-shard.md)
- [A restore with memory revoked a token that a client held](bugs/token-issue/restored-memory-revokes-issued-token.md)
- [A restored acknowledgement covered messages that arrived after the loss](bugs/late-tails/late-acknowledgement-covers-later-messages.md)
- [A restored process that was stopped before it reached a peer revoked an issued token](bugs/token-issue/stopped-restored-memory-revokes-issued-token.md)
- [A restored relay created a shard again, empty](bugs/starts/restore-recreates-shard-empty.md)
- [A restored relay's first membership hid the lost run's last failover](bugs/late-tails/unknown-failover-drops-later-token.md)
- [A resumed stream reordered a pair that was named by handle and by ID](bugs/handles/resumed-stream-reorders-handle-and-id.md)
- [A retry at a superseded home was dropped silently](bugs/moves/superseded-home-drops-retry.md)
- [A retry was seen twice after its recipient was created again](bugs/deduplication/retry-repeats-in-recreated-account.md)
- [A returning peer invalidated the measurement of a reboot](bugs/deadlines/returning-peer-voids-measured-reboot.md)
- [A returning relay blocked a followed account's message](bugs/moves/followed-sender-blocked-after-return.md)
- [A revocation during a restore got a final 404](bugs/starts/revocation-during-restore-gets-404.md)
- [A revoked token downloaded the account's key from its former home](bugs/moves/revoked-token-exports-key-at-former-home.md)
- [A revoked token exported from a former home after a key rotation](bugs/moves/revoked-token-exports-after-key-rotation.md)
- [A revoked token kept its streams and locked the owner out](bugs/api/revoked-token-locks-out-owner.md)
- [A rolled-back witness counted as one that was never told](bugs/starts/rolled-back-witness-skips-discovery.md)
- [A row with a quotation mark passed the check for ambiguous comments](bugs/ambiguous-input/multiline-row-passes-comment-check.md)
- [A running relay never fell back to TCP](bugs/network/udp-blocked-later-isolates-relay.md)
- [A running relay with a slow clock resolved a passed handle](bugs/handles/slow-clock-resolves-passed-handle.md)
- [A second `failed` event woke no device](bugs/api/committed-second-failure-gives-no-wake-up.md)
- [A second handover admitted an abandoned one](bugs/epochs/second-handover-admits-late-handover.md)
- [A second header dropped the enrolments below it](bugs/ambiguous-input/later-header-drops-enrolments.md)
- [A second header was still imported as data](bugs/ambiguous-input/later-header-swaps-ids-or-columns.md)
- [A second header with an ignored column gave wrong ids](bugs/ambiguous-input/later-header-with-ignored-column-swaps-ids.md)
- [A second header with other names was imported as data](bugs/ambiguous-input/later-header-with-other-names-swaps-ids.md)
- [A second loss's tail revived a token that the first loss's tail revokes](bugs/late-tails/second-tail-revives-revoked-token.md)
- [A second process with one key missed the first one's failover](bugs/late-tails/later-run-misses-failover.md)
- [A second replica with a stalled disk was never replaced](bugs/starts/stalled-second-replica-is-never-replaced.md)
- [A send arrived although it was never saved](bugs/deduplication/unsaved-send-arrives.md)
- [A send that never connected could report "may have been sent"](bugs/clients/ended-context-gives-unknown-delivery.md)
- [A send-only WebSocket dropped acknowledgements after a rebalance](bugs/moves/send-only-socket-drops-acks-after-rebalance.md)
- [A sender that was created again got `no` for messages that had arrived](bugs/deduplication/recreated-sender-gets-false-no.md)
- [A sender's backlog kept it from being its recipient's only replica](bugs/storage/full-replica-blocks-its-own-backlog.md)
- [A settlement showed `retry_until` again for a cancelled message](bugs/delivery/settlement-revives-retry-until.md)
- [A shard probe was named as a witness, and blocked a start](bugs/upgrades/upgrade-shard-probe-becomes-witness.md)
- [A shard was created again after a data loss](bugs/starts/late-registry-entry-ignored.md)
- [A short outage while loading made the console show delivered messages as failed](bugs/clients/console-fails-delivered-messages-while-loading.md)
- [A silent stream delayed a Follower's failure notice](bugs/clients/silent-stream-delays-follower-notice.md)
- [A slightly slow clock without its `manifests` file stays in the earlier epoch](bugs/handles/slightly-slow-clock-without-manifests-uses-old-epoch.md)
- [A stalled disk stopped the whole relay](bugs/storage/stalled-disk-hides-notice.md)
- [A stalled log reader hung the relay](bugs/storage/stalled-log-reader-hangs-relay.md)
- [A start after a power loss waited 20 s for an intact witness](bugs/starts/unannounced-witness-delays-start.md)
- [A start waited for a witness that had seen the whole outage](bugs/starts/early-power-loss-needs-operator.md)
- [A state column and a user named src still stopped the import](bugs/ambiguous-input/follow-state-looks-like-second-header.md)
- [A status showed a cancellation that a restore then undid](bugs/delivery/shown-cancellation-is-undone.md)
- [A step of the peers' clocks during a reboot moved the notice](bugs/deadlines/peer-clock-step-fails-message-early.md)
- [A stepped clock dropped an epoch that messages still needed](bugs/epochs/clock-step-drops-retained-epoch.md)
- [A stopped worker blocked all later epochs](bugs/epochs/stopped-worker-blocks-epochs.md)
- [A stored cursor skipped the messages of an account that was created again](bugs/moves/old-cursor-skips-new-mailbox.md)
- [A superseded copy on another shard took messages](bugs/moves/superseded-shard-copy-takes-messages.md)
- [A superseded home hid the notice of an expired send](bugs/moves/superseded-home-hides-expired-send.md)
- [A superseded home names a shard instead of a relay](bugs/moves/superseded-home-names-shard.md)
- [A superseded home's blocks were dropped](bugs/moves/superseded-home-drops-blocks.md)
- [A superseded home's pending sends got no notice](bugs/moves/superseded-home-gives-no-notice.md)
- [A superseded home's revocations were dropped](bugs/moves/discard-drops-superseded-revocation.md)
- [A table's ruler was imported as an account](bugs/ambiguous-input/table-ruler-becomes-account.md)
- [A user's row stopped the import as a second header](bugs/ambiguous-input/user-row-looks-like-second-header.md)
- [A virtual machine restored with its memory served old reads](bugs/starts/restored-memory-serves-old-reads.md)
- [Accepting the loss of a witness also gave up a live primary](bugs/late-tails/accepted-witness-loss-skips-live-primary.md)
- [Acknowledgements exhaust a full primary's room](bugs/storage/acks-exhaust-full-primary.md)
- [After a change of endpoint, several shards of one relay were witnesses](bugs/starts/moved-relay-is-named-twice.md)
- [After a data loss, a start waited for ever for its own save](bugs/starts/unsaved-answer-blocks-start.md)
- [After a data loss, a status said "no" of a delivered message](bugs/late-tails/data-loss-keeps-no-of-retried-message.md)
- [After a data loss, an old entry of `accounts.db` kept an aborted import](bugs/moves/data-loss-keeps-aborted-import.md)
- [After a failed rebalance, `delete` and `retire` acted on the wrong shard](bugs/moves/delete-during-failed-rebalance-keeps-account.md)
- [After a long partition, recent sends stay `unknown` for good](bugs/deduplication/long-partition-leaves-sends-forgotten.md)
- [After a lost recreation, a cancellation failed an earlier message](bugs/moves/cancellation-replaces-unified-lineage.md)
- [After a reboot, a restart took the deadline from the calendar clock again](bugs/deadlines/restart-after-reboot-trusts-calendar.md)
- [After a reload, the console's notice hid an automatic retry](bugs/clients/console-hides-automatic-retry-after-reload.md)
- [After a rename, a sharded relay refused valid tickets](bugs/handles/ticket-uses-wrong-shard-after-rename.md)
- [After a restart, a message with an expired key was delivered to no mailbox](bugs/deduplication/restart-drops-message-of-expired-key.md)
- [After a restart, a periodically reused key was dropped every time](bugs/deduplication/periodic-key-is-dropped-indefinitely.md)
- [After a restart, an old home gave notices before it had asked the new one](bugs/moves/restart-skips-probe-of-new-home.md)
- [After a restart, right clocks followed one fast clock into an epoch](bugs/handles/restart-follows-one-fast-clock.md)
- [After a restore, retire omitted rebalanced accounts](bugs/moves/retire-after-restore-omits-account.md)
- [After a start, expired epochs took every slot](bugs/epochs/restart-pins-expired-epochs.md)
- [After an abandoned rebalance, a restore took an account offline](bugs/moves/restore-revives-abandoned-rebalance.md)
- [After an upgrade on a full disk, notices block acknowledgements](bugs/upgrades/upgrade-notices-block-acks-on-full-disk.md)
- [After an upgrade, a late tail voided settings from since the loss](bugs/upgrades/upgrade-late-tail-voids-later-settings.md)
- [After an upgrade, handles were resolved in a superseded epoch](bugs/upgrades/upgrade-resumes-superseded-epoch.md)
- [After congestion, a backlog filled its link](bugs/delivery/backlog-fills-link-after-congestion.md)
- [After its gateway's kill, a relay without UDP kept a rewritten port](bugs/network/new-gateway-keeps-rewritten-port.md)
- [After two losses, the later tail hides the earlier one's settings](bugs/late-tails/later-tail-hides-settings-of-earlier-tail.md)
- [All `data_loss` events had one ID](bugs/late-tails/data-loss-events-share-one-id.md)
- [Among peers of an earlier version, a slow clock resolved a passed handle](bugs/upgrades/upgrade-slow-clock-resolves-passed-handle.md)
- [An IPv6-only relay behind a filter of long datagrams never got a tunnel](bugs/network/ipv6-only-relay-behind-size-filter.md)
- [An IPv6-only relay that restarted while its bootstrap relay was down found no peer](bugs/network/ipv6-only-restart-depends-on-bootstrap.md)
- [An IPv6-only relay without UDP was isolated once its bootstrap relay stopped](bugs/network/ipv6-only-tcp-relay-depends-on-bootstrap.md)
- [An abandoned move gave out a cursor that a restore invalidated](bugs/moves/abandoned-move-expires-cursor.md)
- [An abandoned rebalance hid an account's new home](bugs/moves/abandoned-rebalance-hides-destination.md)
- [An account created after a failed import was never served](bugs/moves/create-after-failed-import-is-unusable.md)
- [An account returned from a late tail without its tokens](bugs/late-tails/late-tail-restores-account-without-tokens.md)
- [An account that returned with a late tail got no `data_loss`](bugs/late-tails/late-account-gets-no-data-loss.md)
- [An account that was created again showed uncommitted events](bugs/delivery/recreated-account-shows-uncommitted-events.md)
- [An account whose recreation was lost could not send to its recent correspondents](bugs/late-tails/lost-recreation-fails-sends.md)
- [An account's second copy was served once the first had moved](bugs/moves/second-copy-is-served-after-move.md)
- [An acknowledged notice delayed the next wake-up](bugs/api/acknowledged-notice-delays-wake-up.md)
- [An acknowledgement during a rebalance ended a live subscription](bugs/moves/ack-during-rebalance-reports-live-subscription-ended.md)
- [An answered hello ended a working TCP fallback](bugs/network/hello-ends-working-tcp-fallback.md)
- [An automatic retry from before the upgrade was seen twice](bugs/upgrades/upgrade-auto-retry-repeats.md)
- [An automatic retry was seen twice after its recipient was created again](bugs/deduplication/auto-retry-repeats-in-recreated-account.md)
- [An earlier cancellation ended a later retry](bugs/late-tails/late-cancel-overrides-later-retry.md)
- [An earlier lineage counted as an import](bugs/upgrades/earlier-lineage-counts-as-import.md)
- [An earlier lineage's data loss broke cursors](bugs/late-tails/stale-loss-breaks-cursors.md)
- [An earlier lineage's export replaced the live account](bugs/moves/import-replaces-recreated-account.md)
- [An earlier release with a short `retention` gets a false `delivered`](bugs/deduplication/short-retention-gives-false-delivered.md)
- [An earlier version's cancellation file purged the account](bugs/upgrades/upgrade-cancellation-file-purges-account.md)
- [An early checkpoint ended a released Follower](bugs/clients/checkpoint-expires-released-follower.md)
- [An echo bot that was late answered one of two messages with the same ID](bugs/deduplication/late-echobot-skips-message-of-reused-key.md)
- [An empty disk counted as an answer for a lost run](bugs/late-tails/empty-answer-revives-revoked-token.md)
- [An erased or damaged cache stopped publishing](bugs/epochs/erased-cache-stops-publishing.md)
- [An event stream labelled two accounts' messages with one handle](bugs/handles/resubscribed-handle-gets-former-holders-messages.md)
- [An expired key failed as `forgotten` long after the upgrade](bugs/upgrades/idle-pair-forgets-key-long-after-upgrade.md)
- [An expired key was delivered to no mailbox if its sender's retention was the shorter](bugs/deduplication/shorter-retention-drops-expired-key.md)
- [An export during a restore lacked a rotated key](bugs/starts/export-during-restore-lacks-key.md)
- [An export that was repeated after a crash kept unsent automatic retries bound](bugs/moves/repeated-export-keeps-messages-bound.md)
- [An exported account's converted expiry was not recorded](bugs/deadlines/transit-restart-after-reboot-trusts-calendar.md)
- [An id in scientific notation became another account](bugs/ambiguous-input/rounded-id-changes-account.md)
- [An id with an unsigned exponent became another account](bugs/ambiguous-input/unsigned-exponent-changes-account.md)
- [An idle Follower ended with `cursor_expired`](bugs/clients/initial-cursor-expires-follower.md)
- [An idle owner kept a replica that knew of its stalled disk](bugs/starts/idle-stalled-replica-blocks-start.md)
- [An import adopted another lineage's key](bugs/moves/former-home-key-gives-false-no.md)
- [An import that did not fit stopped the shard's other accounts](bugs/moves/failed-import-fills-log.md)
- [An import that took over 30 s always failed](bugs/moves/large-import-always-times-out.md)
- [An interrupted `retire` or `account discard` could not be repeated](bugs/moves/interrupted-retire-cannot-be-repeated.md)
- [An interrupted request left a token that no client held](bugs/token-issue/killed-create-leaves-token.md)
- [An old data directory revoked tokens that clients held](bugs/token-issue/old-data-directory-revokes-issued-token.md)
- [An old log was served without `data_loss`](bugs/starts/old-log-served-without-data-loss.md)
- [An operator's revocation was dropped behind an uncommitted setting](bugs/api/revocation-waits-for-uncommitted-setting.md)
- [An outcome's `deadline` did not tell which send it was about](bugs/deadlines/outcome-names-other-deadline.md)
- [An owner cannot redirect a whole export whose destination does not answer](bugs/moves/owner-cannot-redirect-mistyped-export.md)
- [An unenrolled account was not found by its handle after a restore](bugs/starts/restored-account-lacks-handle.md)
- [An unknown outcome waited behind an automatic retry for an unlisted account](bugs/delivery/unknown-waits-behind-unlisted-auto-retry.md)
- [An unnamed column corrupted the handles of an accounts file](bugs/ambiguous-input/unnamed-column-corrupts-handles.md)
- [An unreadable sector in the epoch cache kept a relay down](bugs/epochs/bad-cache-sector-is-never-repaired.md)
- [An unreleased earlier build refused every flagged send](bugs/upgrades/earlier-recipient-refuses-flagged-sends.md)
- [An upgrade on a full disk refused every acknowledgement](bugs/upgrades/upgrade-on-full-disk-refuses-acks.md)
- [An upgraded recipient repeated a send that an earlier release had forwarded without saving](bugs/upgrades/earlier-release-key-repeats-after-outage.md)
- [Anonymous clients kept a new relay from getting the snapshot](bugs/api/anonymous-clients-hold-upload-slots.md)
- [Anonymous connections kept relays without UDP from joining](bugs/network/anonymous-connections-block-tcp-fallback.md)
- [Another home's export was imported as a cancellation](bugs/moves/returning-export-imported-as-cancellation.md)
- [Automatic retries behind a full mailbox ended as forgotten](bugs/deduplication/bound-auto-retries-are-forgotten.md)
- [Behind Caddy, a chunked send stream confirmed lines that were never sent](bugs/ambiguous-input/chunked-stream-behind-caddy-confirms-lost-lines.md)
- [Behind a half-duplex proxy without forwarding headers, a send stream confirms lost lines](bugs/ambiguous-input/chunked-stream-behind-headerless-proxy-confirms-lost-lines.md)
- [Behind nginx, a console on a slow downlink never loaded its mailbox](bugs/ambiguous-input/console-page-times-out-behind-nginx.md)
- [Busy links stalled after a change of gateway](bugs/network/new-gateway-stalls-busy-links.md)
- [Cancelled messages throttled a backlog](bugs/delivery/cancelled-messages-throttle-backlog.md)
- [Cancelled moves exhausted a Go Follower's streams](bugs/moves/cancelled-moves-exhaust-follower-streams.md)
- [Cancelling a move lifted a suspension](bugs/moves/cancelled-move-lifts-suspension.md)
- [Cancelling a move with a truncated file destroyed the account](bugs/moves/truncated-cancel-destroys-account.md)
- [Clients compared a deadline with the browser's or a proxy's clock](bugs/deadlines/clients-convert-deadline-with-wrong-clock.md)
- [Clients missed a notice between export and import](bugs/moves/clients-miss-notice-in-transit.md)
- [Commands timed out while a start verified a large log](bugs/api/commands-time-out-behind-log-verification.md)
- [Commands with `--dir` refused their relay after a certificate's renewal](bugs/api/commands-refuse-renewed-certificate.md)
- [Compaction stopped commits when the replicas were nearly full](bugs/storage/compaction-deadlocks-at-held-limit.md)
- [Concurrent repetitions of exports got 403 from a healthy destination](bugs/moves/concurrent-repeated-exports-are-refused.md)
- [Deleting a failed import left the account without a home](bugs/moves/delete-after-failed-import-bars-export.md)
- [Delivery could take 17 s after a network-wide outage](bugs/network/network-wide-outage-recovers-late.md)
- [Failure notices exhausted a full disk's reserve](bugs/storage/notices-exhaust-full-disk-reserve.md)
- [Failure notices filled the storage of other accounts](bugs/storage/outcome-events-overrun-storage.md)
- [False queue reports stalled busy pairs](bugs/network/false-queue-report-stalls-busy-pair.md)
- [Fault tests and a checker had been eased](bugs/tests/eased-fault-tests.md)
- [Foreign delimiters became part of handles](bugs/ambiguous-input/foreign-delimiters-enter-handles.md)
- [Four statements for clients contradicted others](bugs/clients/client-docs-contradict.md)
- [Goodput dips at the start of an overload](bugs/tests/overload-test-fails.md)
- [Many reads from a stalled device stopped a shard](bugs/storage/many-stalled-reads-stop-relay.md)
- [Many revocations barred every token of a late tail](bugs/late-tails/many-revocations-drop-late-token.md)
- [No notice came between export and import](bugs/moves/no-notice-between-export-and-import.md)
- [Notices and settings exhausted a full primary's room](bugs/storage/notices-exhaust-full-primary.md)
- [Notices are late on a relay with almost no CPU time](bugs/deadlines/starved-relay-notice-is-late.md)
- [Notices without a reserve kept a relay from starting](bugs/upgrades/upgrade-notices-exceed-full-disk.md)
- [On a full disk, compaction used up the reserve for acknowledgements](bugs/storage/compaction-exhausts-full-disk-reserve.md)
- [On a full disk, three revocations blocked acknowledgements](bugs/storage/revocations-exhaust-full-disk-reserve.md)
- [One account came to exist on two shards](bugs/starts/create-after-restore-splits-account.md)
- [One answer activated an unspread epoch after a restart](bugs/epochs/first-answer-activates-unspread-epoch.md)
- [One blank line before a batch still lost lines behind Caddy](bugs/ambiguous-input/keepalive-before-batch-confirms-lost-lines.md)
- [One dead recipient caused refusals in its sender's other conversations](bugs/delivery/dead-recipient-refuses-other-conversations.md)
- [One large message from each of many small accounts filled the log](bugs/storage/small-accounts-overrun-storage.md)
- [One listed user hid a second header](bugs/ambiguous-input/listed-handle-hides-second-header.md)
- [One renewal let two wrong clocks replace a majority of right ones](bugs/deadlines/renewal-follows-two-wrong-clocks.md)
- [One silent push service delayed the wake-ups of every other](bugs/api/silent-push-service-delays-other-accounts.md)
- [One stalled upload stopped a Follower, or failed all of a Sender's messages](bugs/api/stalled-upload-is-a-permanent-error.md)
- [One unresolved message blocked a long backlog](bugs/delivery/unsettled-message-blocks-backlog.md)
- [One user's revocation or move stopped a Sender for all accounts](bugs/clients/revoked-opener-stops-sender.md)
- [Open: a common step back before the send fails a moved message early](bugs/deadlines/common-step-back-before-send-fails-message-early.md)
- [Open: a late tail repeats or reorders messages](bugs/late-tails/late-tail-reorders-messages.md)
- [Open: a late tail's token rarely stays lost](bugs/late-tails/late-token-rarely-stays-lost.md)
- [Open: a manifest from a restarted peer resolves a passed handle](bugs/handles/manifest-from-restarted-peer-resolves-passed-handle.md)
- [Open: a restore with memory and a lost data directory revoke an issued token](bugs/token-issue/restored-memory-without-data-revokes-issued-token.md)
- [Open: a superseded account drops a late tail's key](bugs/late-tails/superseded-account-drops-late-key.md)
- [Open: an echo bot that is killed between two messages with the same ID skips the second](bugs/deduplication/killed-echobot-skips-message-of-reused-key.md)
- [Open: samples of departed relays delay the notice after a move](bugs/deadlines/departed-peers-delay-notice-after-move.md)
- [Open: the new home's restart after a common step back delays the notice](bugs/deadlines/restart-after-common-step-back-delays-notice.md)
- [Peers took a translated port for one that they could dial](bugs/network/translated-port-is-advertised.md)
- [Queued sends got 401 during `rebalance`](bugs/moves/rebalance-answers-401.md)
- [Reading a backlog from a stalled device stopped the relay](bugs/storage/stalled-read-of-backlog-stops-relay.md)
- [Reads showed changes that a restore then undid](bugs/api/listed-revocation-is-undone.md)
- [Relays behind one gateway counted as shards of one relay](bugs/starts/gateway-and-client-count-as-one-replica.md)
- [Relays behind one router could not deliver to each other](bugs/network/relays-behind-one-router-cannot-deliver.md)
- [Relays beyond the tunnel limit were ready but cut off](bugs/network/relays-beyond-max-tunnels-deliver.md)
- [Relays without accounts never carried a message](bugs/network/one-blocked-pair-is-not-routed-around.md)
- [Replicas did not find a relay at a new address](bugs/network/replicas-miss-relay-at-new-address.md)
- [Restarts gave the notices' room to acknowledgements](bugs/storage/restarts-exhaust-full-disk-reserve.md)
- [Retry during a request extended a message's expiry](bugs/deduplication/console-retry-in-flight-repeats-after-key-expiry.md)
- [Revoking a token of a lost account does not keep it from returning](bugs/late-tails/lost-accounts-revoked-token-returns.md)
- [Shards of an earlier release behind a gateway counted as several relays](bugs/upgrades/earlier-release-shards-count-as-several-relays.md)
- [Six simulator seeds failed](bugs/tests/failing-simulator-seeds.md)
- [Slow backlogs, and relays that wait for departed peers](bugs/delivery/slow-backlogs-and-starts.md)
- [Small replicas barred an import for good](bugs/moves/small-replicas-bar-import.md)
- [Stale samples of the peers' clocks delayed the notice after a move](bugs/deadlines/stale-clock-samples-delay-notice-after-move.md)
- [Steady traffic and slow commits suppressed wake-ups](bugs/api/slow-commits-starve-wake-ups.md)
- [The Event of a SocketEvent had no Deadline](bugs/api/socket-event-lacks-deadline.md)
- [The Follower gave no notice for a retry on a released relay](bugs/upgrades/upgrade-client-misses-retry-notice.md)
- [The Go Follower dropped a renamed account that had had no event](bugs/clients/follower-loses-idle-renamed-account.md)
- [The Go Follower missed a notice while the old home rebooted](bugs/clients/follower-ends-during-old-home-restart.md)
- [The Go Follower raised no notice for a retry](bugs/clients/follower-misses-retry-deadline.md)
- [The Go Follower raised no notice for a reused idempotency key](bugs/deduplication/follower-misses-notice-of-reused-key.md)
- [The Go Follower raised no notice for a send on a stream or socket](bugs/clients/follower-ignores-stream-sends.md)
- [The Go Follower replaced a cursor with an older one](bugs/clients/follower-keeps-older-cursor.md)
- [The Go Follower silently stopped acknowledging](bugs/clients/follower-drops-acks.md)
- [The Go Sender reordered a pair that was named by handle and by ID](bugs/handles/sender-reorders-handle-and-id.md)
- [The Go client could retry a send after a long suspend](bugs/deadlines/send-timeout-ignores-suspend.md)
- [The Go client ignored a lifted rate limit](bugs/clients/sender-ignores-lifted-rate-limit.md)
- [The JSON of inbox omitted an empty body](bugs/clients/inbox-json-omits-empty-body.md)
- [The SIGHUP test hung under nohup](bugs/tests/hangup-test-hangs.md)
- [The console acknowledged messages that it had not shown](bugs/clients/console-acknowledges-unshown-messages.md)
- [The console could not send after a rate limit, or in six tabs](bugs/clients/console-cannot-send.md)
- [The console could not send to the handles `.` and `..`](bugs/clients/console-cannot-send-to-dot-handle.md)
- [The console could not sign in as, or trace, the handles `.` and `..`](bugs/clients/console-cannot-sign-in-as-dot-handle.md)
- [The console did not clear a message that it showed as delivered](bugs/clients/console-keeps-acknowledged-delivery.md)
- [The console gave no notice while its relay was down](bugs/clients/console-gives-no-notice-while-relay-is-down.md)
- [The console joined a reused key to the earlier message's lone outcome](bugs/deduplication/console-merges-reused-key-after-partial-ack.md)
- [The console lost a pending message after an acknowledgement and a reload](bugs/clients/console-loses-pending-message.md)
- [The console lost drafts and unsent messages when its account was renamed](bugs/clients/console-rename-drops-unsent-text.md)
- [The console reordered messages after a long outage](bugs/clients/console-reorders-after-outage.md)
- [The console sent to a handle's former holder after a failed lookup](bugs/handles/console-uses-cached-holder.md)
- [The console showed a failed message as delivered after its key was reused](bugs/clients/console-shows-failed-send-as-delivered.md)
- [The console showed a failed message as delivered if its key was reused during a status request](bugs/deduplication/console-mislabels-key-reused-during-request.md)
- [The console showed a pending message as failed, or one message twice](bugs/clients/console-shows-pending-as-failed.md)
- [The console showed two messages with one ID as one](bugs/deduplication/console-merges-messages-of-reused-key.md)
- [The console stopped receiving after a proxy's 404](bugs/ambiguous-input/console-ends-at-proxy-404.md)
- [The console waited for a long poll for each retried message](bugs/clients/console-waits-per-retried-message.md)
- [The console's Retry added a copy after the key had expired](bugs/deduplication/console-retry-repeats-after-key-expiry.md)
- [The console's notice hid an automatic retry if no status had arrived](bugs/clients/console-hides-automatic-retry-without-status.md)
- [The console's reply reached the next holder of a handle](bugs/handles/console-reply-reaches-other-account.md)
- [The correction of a mistyped ID in `retire` took an account that had moved](bugs/moves/retire-redirect-takes-departed-account.md)
- [The echo bot acknowledged messages without a reply after its rename](bugs/clients/echobot-drops-messages-after-rename.md)
- [The echo bot replied twice after a long absence](bugs/deduplication/echobot-repeats-reply-after-retention.md)
- [The echo bot skipped a new message with a reused key](bugs/deduplication/echobot-skips-message-of-reused-key.md)
- [The first answer ended the catch-up of a relay with a slow clock](bugs/epochs/first-answer-keeps-slow-clock-in-old-epoch.md)
- [The former handle of a moved account got no `moved_to`](bugs/handles/former-handle-gets-no-moved-to.md)
- [The handle `/` got 404 in every path](bugs/api/slash-handle-gets-404.md)
- [The importer skipped a row whose extra first column starts with `#`](bugs/ambiguous-input/extra-first-column-drops-rows.md)
- [The largest value of a limit refused sends](bugs/api/maximal-limits-overflow.md)
- [The manual advised storing a token that then filled the mailbox](bugs/api/stored-owner-token-fills-mailbox.md)
- [The model test missed an outcome at seed 2956](bugs/tests/failing-delivery-seed.md)
- [The release of a tunnel made links time out](bugs/network/released-tunnel-loses-links.md)
- [The rename of a Sender's opener failed the messages of all its accounts](bugs/clients/renamed-opener-stops-sender.md)
- [The repetition of a delivered send was refused after a rename](bugs/handles/repeated-key-refused-after-rename.md)
- [The report of a disk stall's start or end could be lost](bugs/delivery/refused-frame-loses-end-of-stall.md)
- [The retry of an earlier version's message was seen twice](bugs/upgrades/upgrade-retry-repeats-in-recreated-account.md)
- [The search for shards misses one whose replicas and witnesses are down](bugs/starts/silent-peers-hide-shard.md)
- [The test of a saturated machine was eased](bugs/tests/saturation-test-was-eased.md)
- [The unstarted original of a copied keys directory served an empty log](bugs/starts/unstarted-original-serves-empty-log.md)
- [Two fault tests timed out with -full](bugs/tests/full-fault-tests-time-out.md)
- [Two homes shared a move counter after a forced redirect](bugs/moves/forced-redirect-shares-move-counter.md)
- [Two interrupted starts made the keys look rolled back](bugs/starts/interrupted-restore-distrusts-keys.md)
- [Two new relays with one `data_dir` both started](bugs/starts/shared-data-directory-overwrites-log.md)
- [Two peers' filters kept a healthy relay off UDP](bugs/network/filtered-peers-disable-udp.md)
- [Two quotation marks in an unquoted TSV hid the rows between them](bugs/ambiguous-input/unquoted-tsv-swallows-rows.md)
- [Two shards of one relay became both replicas](bugs/starts/two-shards-become-both-replicas.md)
- [Two submissions in one second stopped publishing](bugs/ambiguous-input/tied-enrolments-stop-publishing.md)
- [Under a former handle, `notices_for` asked for a poll that never returned the notice](bugs/moves/former-handle-poll-never-gets-notice.md)
- [Unknown outcomes were dropped without an event](bugs/delivery/settlement-misses-returned-relay.md)
- [Unspread epochs kept a restarted relay from activating any](bugs/epochs/unspread-epochs-block-restart.md)
- [What hostile peers and publishers can still do](bugs/network/hostile-peers-and-clients.md)
- [While loading, the console showed a failed message as delivered](bugs/clients/console-shows-later-status-while-loading.md)
- [With two relays left, every reboot waited for the third](bugs/starts/reboot-waits-for-retired-third-relay.md)
- [Without a consensus of peers, a clock that went back delayed the notice](bugs/deadlines/clock-step-across-reboot-delays-notice.md)
- [Without free inodes, sends were admitted again every second](bugs/storage/exhausted-inodes-admit-sends.md)
- [`Follow` on a renamed `Account` failed with 403](bugs/handles/follow-uses-former-handle.md)
- [`accept-data-loss` with a wrong clock lowered the generation](bugs/late-tails/wrong-clock-lowers-generation.md)
- [`account create` trimmed a listed handle](bugs/ambiguous-input/create-trims-listed-handle.md)
- [`account delete` dropped pending sends](bugs/moves/delete-drops-pending-sends.md)
- [`confirm-first-start` started a lost shard empty](bugs/starts/first-start-confirmed-for-lost-shard.md)
- [`discard` deleted a superseded home's imported messages](bugs/moves/discard-drops-superseded-imported-messages.md)
- [`discard` trusted an outdated home](bugs/moves/discard-trusts-outdated-home.md)
- [`epoch publish` said that a handover cannot activate, and it did](bugs/epochs/handover-reported-as-unable-to-activate.md)
- [`failed` followed `delivered`](bugs/delivery/failed-follows-delivered.md)
- [`inbox --ack` deleted a binary message that it had not printed](bugs/clients/inbox-ack-deletes-unshown-binary-message.md)
- [`leave` never ended on a silent relay](bugs/moves/leave-never-ends-on-silent-relay.md)
- [`leave` reported a truncated download as complete](bugs/moves/leave-reports-truncated-export-as-complete.md)
- [`moved_to` named the relay of an earlier lineage](bugs/moves/moved-to-names-earlier-lineage.md)
- [`rebalance` lost push wake-ups](bugs/moves/rebalance-loses-wake-up.md)
- [`retire --redirect --force` replaces an owner's export if it is the only unconfirmed one](bugs/moves/retire-force-takes-only-unconfirmed-export.md)
- [`retire` ignored a mailbox without its key](bugs/moves/retire-omits-keyless-account.md)
- [`retire` overlooked held logs that were not yet verified](bugs/moves/retire-overlooks-unverified-held-log.md)
- [`send --wait` compared the relay's deadline with its own clock](bugs/deadlines/send-wait-uses-local-clock.md)
- [`send --wait` gave no outcome after its sender was renamed](bugs/clients/send-wait-ends-at-rename.md)
- [`status` asked for a rebalance that moved nothing](bugs/moves/status-asks-for-impossible-rebalance.md)
- [`unknown` stayed unsettled behind a message that waited for a full mailbox](bugs/delivery/unknown-waits-behind-full-mailbox.md)
- [`unknown` was never settled behind a waiting automatic retry](bugs/delivery/unknown-never-settled-behind-auto-retry.md)
- [cancel printed only "failed" for a message that then arrived](bugs/delivery/cancel-hides-unknown-delivery.md)
- [inbox printed a message that was still being tried as a final failure](bugs/clients/inbox-hides-automatic-retry.md)
- [moved_to named the old home's own shard](bugs/moves/former-home-names-wrong-relay.md)
- [retire called the only copy of another relay's log safe to delete](bugs/moves/retire-drops-absent-owners-log.md)
- [retire deleted a new key because the home of an earlier one answered](bugs/moves/retire-trusts-former-home-of-new-key.md)
- [retire omitted an account whose record was damaged](bugs/moves/retire-omits-account-with-damaged-frame.md)
- [retire took a recreated account for proof of an import](bugs/moves/retire-trusts-recreated-account.md)
- [whoami answered 503 for good after a rebalance](bugs/moves/whoami-answers-503-after-rebalance.md)
