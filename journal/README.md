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

- [/metrics is public behind a loopback proxy that leaves no trace](bug-metrics-public-behind-proxy.md)
- [748df51 imported some exports of this version](bug-earlier-release-imports-later-export.md)
- [A Follower kept an invalid opener while its relay could not commit](bug-unconfirmed-refusal-stalls-follower.md)
- [A Follower lost a renamed account that was not on shard 0](bug-follower-loses-renamed-account-of-second-shard.md)
- [A Follower of many accounts never subscribed on a slow uplink](bug-subscriptions-exceed-request-timeout.md)
- [A Follower that had returned only checkpoints ended with `cursor_expired`](bug-delivered-checkpoint-expires-follower.md)
- [A Go Follower gave no checkpoints for an account that it polled](bug-polled-account-gets-no-checkpoints.md)
- [A Sender behind a proxy never sent again after a long outage](bug-sender-never-recovers-behind-proxy.md)
- [A Sender behind nginx saved nothing on a slow uplink](bug-sender-batch-times-out-on-slow-uplink.md)
- [A Sender no longer fell back to batches](bug-sender-never-falls-back-to-batches.md)
- [A `submitted` time without a zone can bring back a replaced key (open)](bug-zoneless-submitted-revives-replaced-key.md)
- [A backup that was unpacked over a new key skipped the search for shards](bug-upgrade-restore-over-new-key-skips-shard-search.md)
- [A backup without a membership skipped the search for shards](bug-upgrade-early-backup-skips-shard-search.md)
- [A blocked message failed as superseded](bug-unblock-reports-superseded.md)
- [A cancel returned the state `pending`](bug-cancel-returns-pending.md)
- [A cancelled message's status said that the relay still retries](bug-cancelled-message-shows-retry-until.md)
- [A cancelled move gave a false "no"](bug-cancelled-move-gives-false-no.md)
- [A change of one field dropped a late tail's other field](bug-partial-change-drops-late-suspension.md)
- [A client read `settled: no` after its retry's 202, and the message then arrived](bug-settled-no-after-retry.md)
- [A client's own failure notice hid the automatic retry](bug-unreachable-notice-hides-automatic-retry.md)
- [A client's own notice of a retry looked final, and named no recipient](bug-unreachable-notice-of-retry-hides-automatic-retry.md)
- [A clock step across a restart moved the deadline](bug-clock-step-delays-notice.md)
- [A clock that was corrected after a restart ended automatic retries](bug-corrected-clock-ends-auto-retry.md)
- [A clock that was over 68 years fast delayed the notice after a move](bug-clamped-clock-offset-delays-notice-after-move.md)
- [A closed standard error killed the relay](bug-closed-log-pipe-kills-relay.md)
- [A co-signer without its ledger signed an epoch twice](bug-cosigner-ignores-missing-ledger.md)
- [A compacted late tail lacked an unblocking](bug-compacted-tail-lacks-unblocking.md)
- [A compacted late tail lacked its revocations](bug-compacted-tail-lacks-revocation.md)
- [A confirmed key was on one disk only](bug-created-account-lost-with-disk.md)
- [A correct relay that kept crashing was banned](bug-crashing-relay-is-banned.md)
- [A corrected reference clock delayed the notice after a reboot](bug-corrected-reference-delays-notice.md)
- [A correction of all clocks between export and import moved the deadline](bug-common-step-back-in-transit-delays-notice.md)
- [A crash keeps unsent automatic retries bound to a lost key](bug-crash-keeps-unsent-messages-bound.md)
- [A crash lost an epoch that had been published](bug-published-epoch-lost-in-crash.md)
- [A cut-off gateway with two clients was never replaced](bug-shared-cut-off-gateway-is-never-replaced.md)
- [A data loss lowered an account's move counter](bug-data-loss-resets-move-counter.md)
- [A data loss that was accepted in an outdated epoch gave a false "no"](bug-data-loss-in-old-epoch-gives-false-no.md)
- [A dead HTTP/2 connection stopped all wake-ups](bug-dead-push-connection-stops-wake-ups.md)
- [A dead recipient filled its sender's second share once others had shrunk it](bug-dead-recipient-fills-second-share.md)
- [A deleted account got `moved_to` with a shard of the same relay](bug-deleted-account-names-own-shard.md)
- [A deleted account's enrolment row stops the import once its handle is reused](bug-deleted-accounts-enrolment-stops-import.md)
- [A deleted account's token opened its replacement after a late tail](bug-late-tail-keeps-deleted-accounts-token.md)
- [A denial on a full disk blamed the replicas](bug-denial-hides-full-disk.md)
- [A device that blocked reads hid failure notices](bug-stalled-read-hides-notice.md)
- [A device that had returned stayed dormant](bug-returned-device-stays-dormant.md)
- [A discard that waited behind an export destroyed the only copy](bug-discard-races-export.md)
- [A dropped epoch blocked a pair after a key rotation](bug-dropped-epoch-blocks-after-key-rotation.md)
- [A failed import at a former home blocked `retire` and kept its data](bug-failed-return-blocks-retire.md)
- [A filter of long incoming datagrams ended a working TCP fallback](bug-one-way-filter-ends-tcp-fallback.md)
- [A filtered stream left up to 63 events unacknowledged](bug-filtered-stream-holds-stranger-quota.md)
- [A finished import was accepted again](bug-finished-import-accepted-again.md)
- [A first loss's tail added a token that the second loss's tail bars](bug-second-tail-keeps-barred-token.md)
- [A first loss's tail deleted an account that the operator had kept](bug-late-first-tail-deletes-account.md)
- [A follow between the users Source and Target stopped the import](bug-follow-between-header-names-stops-import.md)
- [A forced redirect gave a false "no" in three more ways](bug-forced-redirect-gives-false-no.md)
- [A former home served an account that had moved](bug-data-loss-revives-moved-account.md)
- [A former home that holds the key stops the real home](bug-former-home-stops-real-home.md)
- [A former primary's tail revived a revoked token if the failover was unknown](bug-unknown-failover-revives-revoked-token.md)
- [A full keys disk gave 500, and left an import's data in the log](bug-full-keys-disk-answers-500.md)
- [A gateway that could not forward was never replaced](bug-cut-off-gateway-is-never-replaced.md)
- [A handle in the form of an ID defeated a redirect's check](bug-id-shaped-handle-defeats-redirect-check.md)
- [A handle in the form of an ID redirected messages and blocks](bug-id-shaped-handle.md)
- [A handover from a stalled device stopped the relay](bug-stalled-read-of-handover-hides-notice.md)
- [A home that had not imported an export barred its cancellation](bug-recreated-account-bars-cancellation.md)
- [A home that ran unseen into later epochs caused a false "no"](bug-hidden-home-of-later-epoch-gives-false-no.md)
- [A kept spool deleted a served account after a second loss](bug-kept-spool-deletes-account-after-second-loss.md)
- [A kept spool dropped the late messages of a second loss](bug-kept-spool-drops-late-message-after-move.md)
- [A kept spool left a revoked token valid at the new home](bug-kept-spool-drops-late-revocation-after-move.md)
- [A kept spool made a relay that was short of space refuse every send](bug-kept-spool-refuses-sends.md)
- [A lagging late tail's deletion destroyed the account that followed it](bug-lagging-deletion-destroys-recreated-account.md)
- [A lagging late tail's deletion dropped a token from after the loss](bug-lagging-deletion-drops-later-token.md)
- [A lagging replica's late tail ended the merge of an import's settings](bug-shorter-late-tail-ends-import-merge.md)
- [A lagging replica's late tail repeated an acknowledged message](bug-lagging-tail-repeats-acknowledged-message.md)
- [A lagging replica's late tail revived a revoked token](bug-lagging-tail-revives-revoked-token.md)
- [A late key handover stranded restarted relays](bug-late-handover-strands-restarted-relay.md)
- [A late peer confirmed an epoch that a restarted relay had left](bug-late-peer-confirms-old-epoch.md)
- [A late relay answered an invalid token with 503](bug-late-relay-answers-invalid-token-with-503.md)
- [A late relay gave 404 for an account that its peers served](bug-late-relay-answers-new-id-with-404.md)
- [A late relay resolved a passed handle just after its peers' activation](bug-late-relay-resolves-handle-just-after-activation.md)
- [A late relay took a handle for its former account](bug-late-relay-resolves-passed-handle.md)
- [A late relay with a fast clock ignored its peers' activations](bug-late-fast-clock-resolves-passed-handle.md)
- [A late relay without the snapshot refused every send to a handle](bug-late-relay-refuses-unchanged-handles.md)
- [A late tail added a token whose revocation had got 404](bug-late-tail-adds-token-after-refused-revocation.md)
- [A late tail deleted the messages that an imported account had received since the loss](bug-late-tail-deletes-messages-of-imported-account.md)
- [A late tail did not restore a created account's tokens if the keys directory was current](bug-late-creation-lacks-tokens-with-current-keys.md)
- [A late tail did not restore an import's tokens if the keys directory was current](bug-late-import-lacks-tokens-with-current-keys.md)
- [A late tail preceded its `data_loss` event](bug-late-tail-precedes-data-loss.md)
- [A late tail restored a suspension that was lifted after the loss](bug-late-tail-undoes-lifted-suspension.md)
- [A late tail restored no keys](bug-late-tail-restores-no-keys.md)
- [A late tail revived a deleted account](bug-late-tail-revives-deleted-account.md)
- [A late tail revived an account that was deleted on another shard](bug-late-tail-revives-account-of-other-shard.md)
- [A late tail revoked a token that was created after the loss](bug-late-tail-revokes-token-created-since-loss.md)
- [A late tail that ended with a move kept the backup's restriction](bug-late-discard-keeps-outdated-restriction.md)
- [A late tail took back an account that had moved](bug-late-tail-takes-back-moved-account.md)
- [A late tail undid an unblocking from after the loss](bug-late-tail-undoes-unblock.md)
- [A late tail was dropped after its account had moved](bug-late-tail-dropped-after-move.md)
- [A late tail with a recreation deleted the messages that were delivered between two losses](bug-late-recreation-drops-messages-between-losses.md)
- [A late tail with a recreation deletes tokens that were created since the loss](bug-late-recreation-drops-later-token.md)
- [A late tail with a recreation hid the messages that were delivered since the loss](bug-late-recreation-hides-delivered-messages.md)
- [A later header became a follow](bug-later-header-becomes-follow.md)
- [A line that named an ID overtook a refused line that named the handle](bug-handle-and-id-reorder-on-stream.md)
- [A long poll hid an export or a revocation](bug-long-poll-hides-export.md)
- [A long poll of over 60 s got 504 behind nginx](bug-long-wait-fails-behind-nginx.md)
- [A long poll's `Hypermesh-Time` was 45 s old](bug-long-poll-skews-relay-time.md)
- [A loss that took no record withheld older tokens from every later tail](bug-loss-without-tail-withholds-tokens.md)
- [A lost data directory left a token that no client held](bug-lost-disk-leaves-unissued-token.md)
- [A lost handover could not be published again](bug-archived-handover-cannot-be-published.md)
- [A lost snapshot and one fast peer made a relay refuse every handle](bug-lost-epoch-and-fast-peer-refuse-all-handles.md)
- [A message in a dropped epoch blocked its pair](bug-dropped-epoch-blocks-later-messages.md)
- [A message that was read was settled as `no`, and seen twice](bug-unsaved-send-repeated-after-pair-drop.md)
- [A message waited for minutes after its recipient was back](bug-backlog-waits-after-lost-hint.md)
- [A message with `delivery: "no"` arrived when its key was repeated](bug-evicted-failure-forgets-key.md)
- [A mistyped handle stalled every pair of a Go Sender](bug-unknown-handle-stalls-sender.md)
- [A move after a clock correction ended automatic retries](bug-move-after-clock-correction-ends-auto-retry.md)
- [A move away and back lifted an account's restriction](bug-return-lifts-restriction.md)
- [A network that dropped long UDP datagrams stalled a relay's links](bug-lost-large-datagrams-stall-links.md)
- [A network's first relay waits for its operator after a restart](bug-launch-restart-waits-for-confirmation.md)
- [A new account refused an earlier version's automatic retries](bug-upgrade-old-sender-auto-retry-refused.md)
- [A new base got 5 minutes instead of 30](bug-new-base-gets-short-lead-time.md)
- [A new relay was ready while it could not replace its first replica](bug-new-relay-depends-on-first-replica.md)
- [A new shard counted as a restore, so a kill left an unissued token](bug-new-shard-keeps-unissued-token.md)
- [A new shard of an IPv6-only relay found no peer while the bootstrap relay was down](bug-new-shard-of-ipv6-only-relay-finds-no-peer.md)
- [A new shard of the only bootstrap relay never got a peer](bug-new-shard-of-bootstrap-finds-no-peer.md)
- [A new shard without a replica blocked account commands](bug-new-shard-without-replica-blocks-accounts.md)
- [A notice in transit rewound its cursor](bug-transit-notice-rewinds-cursor.md)
- [A notice that overtook the commit woke no device, and lacked `retry_until`](bug-uncommitted-receipt-gives-no-wake-up.md)
- [A padded handle took over another account](bug-padded-handle-takes-over-account.md)
- [A partitioned relay resolves a passed handle to its former account](bug-partitioned-relay-resolves-passed-handle.md)
- [A peer answered on a closed TCP connection](bug-peer-answers-on-closed-tcp-connection.md)
- [A peer's earlier pause invalidated the measurement of a reboot](bug-earlier-pause-voids-measured-reboot.md)
- [A peer's stepped clock dropped the epoch of a relay with an empty disk](bug-stepped-peer-drops-epoch-of-empty-disk.md)
- [A primary with a suffix never got the whole log if it was the only peer](bug-suffix-on-only-peer-stays-partial.md)
- [A proxy's 404 failed the messages of a Sender that had used only its WebSocket](bug-proxy-404-fails-socket-only-sender.md)
- [A proxy's 500 or 52x was final for the Go client](bug-proxy-error-ends-go-client.md)
- [A proxy's own 404 during a restart ended a Follower](bug-proxy-404-ends-follower.md)
- [A publication that had failed replaced the publishers' keys](bug-failed-publish-still-hands-over.md)
- [A push retry was posted after its token was revoked](bug-push-retry-outlives-revocation.md)
- [A read of cached pages blocked a shard on a stalled device](bug-cached-read-ahead-stops-relay.md)
- [A rebalance took a large account offline for minutes](bug-rebalance-takes-large-account-offline.md)
- [A rebalance without room locked accounts out](bug-rebalance-on-low-disk-locks-accounts.md)
- [A reboot with a far wrong clock failed waiting messages at once](bug-reboot-with-wrong-clock-fails-message-at-once.md)
- [A reboot without the reference peer failed messages early](bug-missing-reference-fails-messages-early.md)
- [A reboot's expiry records exhausted a full disk's reserve](bug-reboot-exhausts-full-disk-reserve.md)
- [A recreated account's owner cannot repeat an export](bug-recreated-account-cannot-repeat-export.md)
- [A recreated recipient refused automatic retries that never arrived](bug-restart-drops-untransmitted-auto-retries.md)
- [A redirect during a long import called the relay down](bug-redirect-during-import-calls-relay-down.md)
- [A redirect needed an existing link](bug-redirect-needs-existing-link.md)
- [A redirect stranded delivered messages](bug-redirect-strands-delivered-messages.md)
- [A refused export still moved accounts](bug-refused-export-moves-accounts.md)
- [A refused redirect barred the account's only export](bug-refused-redirect-bars-import.md)
- [A relay that `accept-data-loss` gave up cannot take over when it returns](bug-given-up-relay-cannot-replace-last-replica.md)
- [A relay that had lost its keys could not start anew](bug-lost-keys-need-missing-backup.md)
- [A relay that restarted with a dead IPv4 address found no peer](bug-restart-with-dead-ipv4-finds-no-peer.md)
- [A relay that restarted without IPv4 found no peer](bug-restart-without-ipv4-finds-no-peer.md)
- [A relay that started without UDP stayed on TCP](bug-started-without-udp-stays-on-tcp.md)
- [A relay that was late for a rename split a pair's queue in the Go Sender](bug-late-relay-splits-sender-queue.md)
- [A relay went on advertising its old address](bug-changed-address-stays-advertised.md)
- [A relay with a conflicting manifest said that it was ready](bug-conflicting-manifest-looks-ready.md)
- [A relay with a slow clock started in an old epoch](bug-slow-clock-starts-in-old-epoch.md)
- [A relay with a stalled disk said that it was ready](bug-stalled-disk-looks-ready.md)
- [A relay with an erased cache never loaded an epoch with the same snapshot](bug-erased-cache-strands-relay.md)
- [A relay without UDP recovered late from a short outage](bug-tcp-client-recovers-late-from-short-outage.md)
- [A relay without a lease refused the reads that would have shown a notice](bug-event-stream-refused-without-lease.md)
- [A relay without the snapshot resolved a passed handle while its survey lagged](bug-late-relay-without-snapshot-resolves-passed-handle.md)
- [A rename split the queue of a pair in the Go Sender](bug-rename-splits-sender-queue.md)
- [A repeated ID before a large backlog stopped the echo bot](bug-repeated-id-stalls-echobot-with-backlog.md)
- [A repeated key is seen twice after both accounts were created again](bug-repeated-key-repeats-after-two-recreations.md)
- [A repeated key was seen twice after its sender was created again](bug-recreated-account-sees-duplicate.md)
- [A repeated key was seen twice after its sender's data loss](bug-sender-data-loss-repeats-key.md)
- [A repeated send said "not sent" of a delivered message](bug-rerun-says-delivered-message-was-not-sent.md)
- [A repetition that added `auto_retry` was silently ignored](bug-repetition-ignores-auto-retry.md)
- [A rerun of send reported a failed message as pending](bug-send-reports-failed-message-as-pending.md)
- [A restart activated an epoch that no peer held](bug-restart-activates-unspread-epoch.md)
- [A restart between a data loss and the second import repeated keys](bug-restart-before-reimport-repeats-key.md)
- [A restart between the tails of two losses drops a token](bug-restart-between-tails-drops-token.md)
- [A restart discarded the measurement of the preceding reboot](bug-restart-forgets-measured-reboot.md)
- [A restart drops the tokens of a tail that is waiting for an answer](bug-restart-before-last-answer-drops-tokens.md)
- [A restart during a late tail's wait repeated an acknowledged message](bug-restart-during-late-wait-repeats-message.md)
- [A restart during a restore forgot the search for shards](bug-upgrade-restart-forgets-shard-search.md)
- [A restart during the lead time, with a clock behind the publisher's, resolved a passed handle](bug-restart-in-lead-time-resolves-passed-handle.md)
- [A restart forgot which key an automatic retry was first sent to](bug-restart-forgets-rebound-key.md)
- [A restart invalidated a ticket before its expiry](bug-restart-invalidates-ticket.md)
- [A restart kept unsent automatic retries bound to a lost key](bug-restart-keeps-unsent-messages-bound.md)
- [A restart lost the push wake-up for a failed event](bug-restart-loses-wake-up-for-failed-event.md)
- [A restart of the old home reopened the mailbox](bug-old-home-restart-reopens-mailbox.md)
- [A restart on a full disk dropped the relay's only epoch](bug-restart-on-full-disk-drops-only-epoch.md)
- [A restart refilled `messages_per_hour`](bug-restart-refills-send-limit.md)
- [A restart refunded the retries of `messages_per_hour`](bug-restart-refunds-retries.md)
- [A restart revived expired failures](bug-restart-revives-expired-failure.md)
- [A restart with a slightly slow clock resolved handles in an epoch that the relay had left](bug-upgrade-restart-returns-to-left-epoch.md)
- [A restart with a slow clock just after an activation uses the earlier epoch](bug-slow-clock-restart-before-adoption-uses-old-epoch.md)
- [A restart with one answering peer ended automatic retries](bug-restart-with-one-peer-ends-auto-retry.md)
- [A restart without the active epoch's snapshot returned to the earlier epoch](bug-right-clock-restart-returns-to-left-epoch.md)
- [A restarted sender got `blocked` for a message that had arrived](bug-restarted-sender-gets-false-blocked.md)
- [A restore at a new address lost a shard](bug-restore-on-new-address-loses-shard.md)
- [A restore from an early backup waited for a search that it did not need](bug-early-backup-behind-port-firewall-is-never-ready.md)
- [A restore of an earlier release's relay at a new address lost a shard](bug-upgrade-restore-on-new-address-loses-shard.md)
- [A restore with memory revoked a token that a client held](bug-restored-memory-revokes-issued-token.md)
- [A restored acknowledgement covered messages that arrived after the loss](bug-late-acknowledgement-covers-later-messages.md)
- [A restored process that was stopped before it reached a peer revoked an issued token](bug-stopped-restored-memory-revokes-issued-token.md)
- [A restored relay created a shard again, empty](bug-restore-recreates-shard-empty.md)
- [A restored relay's first membership hid the lost run's last failover](bug-unknown-failover-drops-later-token.md)
- [A resumed stream reordered a pair that was named by handle and by ID](bug-resumed-stream-reorders-handle-and-id.md)
- [A retry at a superseded home was dropped silently](bug-superseded-home-drops-retry.md)
- [A retry was seen twice after its recipient was created again](bug-retry-repeats-in-recreated-account.md)
- [A returning peer invalidated the measurement of a reboot](bug-returning-peer-voids-measured-reboot.md)
- [A returning relay blocked a followed account's message](bug-followed-sender-blocked-after-return.md)
- [A revocation during a restore got a final 404](bug-revocation-during-restore-gets-404.md)
- [A revoked token downloaded the account's key from its former home](bug-revoked-token-exports-key-at-former-home.md)
- [A revoked token exported from a former home after a key rotation](bug-revoked-token-exports-after-key-rotation.md)
- [A revoked token kept its streams and locked the owner out](bug-revoked-token-locks-out-owner.md)
- [A rolled-back witness counted as one that was never told](bug-rolled-back-witness-skips-discovery.md)
- [A row with a quotation mark passed the check for ambiguous comments](bug-multiline-row-passes-comment-check.md)
- [A running relay never fell back to TCP](bug-udp-blocked-later-isolates-relay.md)
- [A running relay with a slow clock resolved a passed handle](bug-slow-clock-resolves-passed-handle.md)
- [A second `failed` event woke no device](bug-committed-second-failure-gives-no-wake-up.md)
- [A second handover admitted an abandoned one](bug-second-handover-admits-late-handover.md)
- [A second header dropped the enrolments below it](bug-later-header-drops-enrolments.md)
- [A second header was still imported as data](bug-later-header-swaps-ids-or-columns.md)
- [A second header with an ignored column gave wrong ids](bug-later-header-with-ignored-column-swaps-ids.md)
- [A second header with other names was imported as data](bug-later-header-with-other-names-swaps-ids.md)
- [A second loss's tail revived a token that the first loss's tail revokes](bug-second-tail-revives-revoked-token.md)
- [A second process with one key missed the first one's failover](bug-later-run-misses-failover.md)
- [A second replica with a stalled disk was never replaced](bug-stalled-second-replica-is-never-replaced.md)
- [A send arrived although it was never saved](bug-unsaved-send-arrives.md)
- [A send that never connected could report "may have been sent"](bug-ended-context-gives-unknown-delivery.md)
- [A send-only WebSocket dropped acknowledgements after a rebalance](bug-send-only-socket-drops-acks-after-rebalance.md)
- [A sender that was created again got `no` for messages that had arrived](bug-recreated-sender-gets-false-no.md)
- [A sender's backlog kept it from being its recipient's only replica](bug-full-replica-blocks-its-own-backlog.md)
- [A settlement showed `retry_until` again for a cancelled message](bug-settlement-revives-retry-until.md)
- [A shard probe was named as a witness, and blocked a start](bug-upgrade-shard-probe-becomes-witness.md)
- [A shard was created again after a data loss](bug-late-registry-entry-ignored.md)
- [A short outage while loading made the console show delivered messages as failed](bug-console-fails-delivered-messages-while-loading.md)
- [A silent stream delayed a Follower's failure notice](bug-silent-stream-delays-follower-notice.md)
- [A slightly slow clock without its `manifests` file stays in the earlier epoch](bug-slightly-slow-clock-without-manifests-uses-old-epoch.md)
- [A stalled disk stopped the whole relay](bug-stalled-disk-hides-notice.md)
- [A stalled log reader hung the relay](bug-stalled-log-reader-hangs-relay.md)
- [A start after a power loss waited 20 s for an intact witness](bug-unannounced-witness-delays-start.md)
- [A start waited for a witness that had seen the whole outage](bug-early-power-loss-needs-operator.md)
- [A state column and a user named src still stopped the import](bug-follow-state-looks-like-second-header.md)
- [A status showed a cancellation that a restore then undid](bug-shown-cancellation-is-undone.md)
- [A step of the peers' clocks during a reboot moved the notice](bug-peer-clock-step-fails-message-early.md)
- [A stepped clock dropped an epoch that messages still needed](bug-clock-step-drops-retained-epoch.md)
- [A stopped worker blocked all later epochs](bug-stopped-worker-blocks-epochs.md)
- [A stored cursor skipped the messages of an account that was created again](bug-old-cursor-skips-new-mailbox.md)
- [A superseded copy on another shard took messages](bug-superseded-shard-copy-takes-messages.md)
- [A superseded home hid the notice of an expired send](bug-superseded-home-hides-expired-send.md)
- [A superseded home names a shard instead of a relay](bug-superseded-home-names-shard.md)
- [A superseded home's blocks were dropped](bug-superseded-home-drops-blocks.md)
- [A superseded home's pending sends got no notice](bug-superseded-home-gives-no-notice.md)
- [A superseded home's revocations were dropped](bug-discard-drops-superseded-revocation.md)
- [A table's ruler was imported as an account](bug-table-ruler-becomes-account.md)
- [A user's row stopped the import as a second header](bug-user-row-looks-like-second-header.md)
- [A virtual machine restored with its memory served old reads](bug-restored-memory-serves-old-reads.md)
- [Accepting the loss of a witness also gave up a live primary](bug-accepted-witness-loss-skips-live-primary.md)
- [Acknowledgements exhaust a full primary's room](bug-acks-exhaust-full-primary.md)
- [After a change of endpoint, several shards of one relay were witnesses](bug-moved-relay-is-named-twice.md)
- [After a data loss, a start waited for ever for its own save](bug-unsaved-answer-blocks-start.md)
- [After a data loss, a status said "no" of a delivered message](bug-data-loss-keeps-no-of-retried-message.md)
- [After a data loss, an old entry of `accounts.db` kept an aborted import](bug-data-loss-keeps-aborted-import.md)
- [After a failed rebalance, `delete` and `retire` acted on the wrong shard](bug-delete-during-failed-rebalance-keeps-account.md)
- [After a long partition, recent sends stay `unknown` for good](bug-long-partition-leaves-sends-forgotten.md)
- [After a lost recreation, a cancellation failed an earlier message](bug-cancellation-replaces-unified-lineage.md)
- [After a reboot, a restart took the deadline from the calendar clock again](bug-restart-after-reboot-trusts-calendar.md)
- [After a reload, the console's notice hid an automatic retry](bug-console-hides-automatic-retry-after-reload.md)
- [After a rename, a sharded relay refused valid tickets](bug-ticket-uses-wrong-shard-after-rename.md)
- [After a restart, a message with an expired key was delivered to no mailbox](bug-restart-drops-message-of-expired-key.md)
- [After a restart, a periodically reused key was dropped every time](bug-periodic-key-is-dropped-indefinitely.md)
- [After a restart, an old home gave notices before it had asked the new one](bug-restart-skips-probe-of-new-home.md)
- [After a restart, right clocks followed one fast clock into an epoch](bug-restart-follows-one-fast-clock.md)
- [After a restore, retire omitted rebalanced accounts](bug-retire-after-restore-omits-account.md)
- [After a start, expired epochs took every slot](bug-restart-pins-expired-epochs.md)
- [After an abandoned rebalance, a restore took an account offline](bug-restore-revives-abandoned-rebalance.md)
- [After an upgrade on a full disk, notices block acknowledgements](bug-upgrade-notices-block-acks-on-full-disk.md)
- [After an upgrade, a late tail voided settings from since the loss](bug-upgrade-late-tail-voids-later-settings.md)
- [After an upgrade, handles were resolved in a superseded epoch](bug-upgrade-resumes-superseded-epoch.md)
- [After congestion, a backlog filled its link](bug-backlog-fills-link-after-congestion.md)
- [After its gateway's kill, a relay without UDP kept a rewritten port](bug-new-gateway-keeps-rewritten-port.md)
- [After two losses, the later tail hides the earlier one's settings](bug-later-tail-hides-settings-of-earlier-tail.md)
- [All `data_loss` events had one ID](bug-data-loss-events-share-one-id.md)
- [Among peers of an earlier version, a slow clock resolved a passed handle](bug-upgrade-slow-clock-resolves-passed-handle.md)
- [An IPv6-only relay behind a filter of long datagrams never got a tunnel](bug-ipv6-only-relay-behind-size-filter.md)
- [An IPv6-only relay that restarted while its bootstrap relay was down found no peer](bug-ipv6-only-restart-depends-on-bootstrap.md)
- [An IPv6-only relay without UDP was isolated once its bootstrap relay stopped](bug-ipv6-only-tcp-relay-depends-on-bootstrap.md)
- [An abandoned move gave out a cursor that a restore invalidated](bug-abandoned-move-expires-cursor.md)
- [An abandoned rebalance hid an account's new home](bug-abandoned-rebalance-hides-destination.md)
- [An account created after a failed import was never served](bug-create-after-failed-import-is-unusable.md)
- [An account returned from a late tail without its tokens](bug-late-tail-restores-account-without-tokens.md)
- [An account that returned with a late tail got no `data_loss`](bug-late-account-gets-no-data-loss.md)
- [An account that was created again showed uncommitted events](bug-recreated-account-shows-uncommitted-events.md)
- [An account whose recreation was lost could not send to its recent correspondents](bug-lost-recreation-fails-sends.md)
- [An account's second copy was served once the first had moved](bug-second-copy-is-served-after-move.md)
- [An acknowledged notice delayed the next wake-up](bug-acknowledged-notice-delays-wake-up.md)
- [An acknowledgement during a rebalance ended a live subscription](bug-ack-during-rebalance-reports-live-subscription-ended.md)
- [An answered hello ended a working TCP fallback](bug-hello-ends-working-tcp-fallback.md)
- [An automatic retry from before the upgrade was seen twice](bug-upgrade-auto-retry-repeats.md)
- [An automatic retry was seen twice after its recipient was created again](bug-auto-retry-repeats-in-recreated-account.md)
- [An earlier cancellation ended a later retry](bug-late-cancel-overrides-later-retry.md)
- [An earlier lineage counted as an import](bug-earlier-lineage-counts-as-import.md)
- [An earlier lineage's data loss broke cursors](bug-stale-loss-breaks-cursors.md)
- [An earlier lineage's export replaced the live account](bug-import-replaces-recreated-account.md)
- [An earlier release with a short `retention` gets a false `delivered`](bug-short-retention-gives-false-delivered.md)
- [An earlier version's cancellation file purged the account](bug-upgrade-cancellation-file-purges-account.md)
- [An early checkpoint ended a released Follower](bug-checkpoint-expires-released-follower.md)
- [An echo bot that was late answered one of two messages with the same ID](bug-late-echobot-skips-message-of-reused-key.md)
- [An empty disk counted as an answer for a lost run](bug-empty-answer-revives-revoked-token.md)
- [An erased or damaged cache stopped publishing](bug-erased-cache-stops-publishing.md)
- [An event stream labelled two accounts' messages with one handle](bug-resubscribed-handle-gets-former-holders-messages.md)
- [An expired key failed as `forgotten` long after the upgrade](bug-idle-pair-forgets-key-long-after-upgrade.md)
- [An expired key was delivered to no mailbox if its sender's retention was the shorter](bug-shorter-retention-drops-expired-key.md)
- [An export during a restore lacked a rotated key](bug-export-during-restore-lacks-key.md)
- [An export that was repeated after a crash kept unsent automatic retries bound](bug-repeated-export-keeps-messages-bound.md)
- [An exported account's converted expiry was not recorded](bug-transit-restart-after-reboot-trusts-calendar.md)
- [An id in scientific notation became another account](bug-rounded-id-changes-account.md)
- [An id with an unsigned exponent became another account](bug-unsigned-exponent-changes-account.md)
- [An idle Follower ended with `cursor_expired`](bug-initial-cursor-expires-follower.md)
- [An idle owner kept a replica that knew of its stalled disk](bug-idle-stalled-replica-blocks-start.md)
- [An import adopted another lineage's key](bug-former-home-key-gives-false-no.md)
- [An import that did not fit stopped the shard's other accounts](bug-failed-import-fills-log.md)
- [An import that took over 30 s always failed](bug-large-import-always-times-out.md)
- [An interrupted `retire` or `account discard` could not be repeated](bug-interrupted-retire-cannot-be-repeated.md)
- [An interrupted request left a token that no client held](bug-killed-create-leaves-token.md)
- [An old data directory revoked tokens that clients held](bug-old-data-directory-revokes-issued-token.md)
- [An old log was served without `data_loss`](bug-old-log-served-without-data-loss.md)
- [An operator's revocation was dropped behind an uncommitted setting](bug-revocation-waits-for-uncommitted-setting.md)
- [An outcome's `deadline` did not tell which send it was about](bug-outcome-names-other-deadline.md)
- [An owner cannot redirect a whole export whose destination does not answer](bug-owner-cannot-redirect-mistyped-export.md)
- [An unenrolled account was not found by its handle after a restore](bug-restored-account-lacks-handle.md)
- [An unknown outcome waited behind an automatic retry for an unlisted account](bug-unknown-waits-behind-unlisted-auto-retry.md)
- [An unnamed column corrupted the handles of an accounts file](bug-unnamed-column-corrupts-handles.md)
- [An unreadable sector in the epoch cache kept a relay down](bug-bad-cache-sector-is-never-repaired.md)
- [An unreleased earlier build refused every flagged send](bug-earlier-recipient-refuses-flagged-sends.md)
- [An upgrade on a full disk refused every acknowledgement](bug-upgrade-on-full-disk-refuses-acks.md)
- [An upgraded recipient repeated a send that an earlier release had forwarded without saving](bug-earlier-release-key-repeats-after-outage.md)
- [Anonymous clients kept a new relay from getting the snapshot](bug-anonymous-clients-hold-upload-slots.md)
- [Anonymous connections kept relays without UDP from joining](bug-anonymous-connections-block-tcp-fallback.md)
- [Another home's export was imported as a cancellation](bug-returning-export-imported-as-cancellation.md)
- [Automatic retries behind a full mailbox ended as forgotten](bug-bound-auto-retries-are-forgotten.md)
- [Behind Caddy, a chunked send stream confirmed lines that were never sent](bug-chunked-stream-behind-caddy-confirms-lost-lines.md)
- [Behind a half-duplex proxy without forwarding headers, a send stream confirms lost lines](bug-chunked-stream-behind-headerless-proxy-confirms-lost-lines.md)
- [Behind nginx, a console on a slow downlink never loaded its mailbox](bug-console-page-times-out-behind-nginx.md)
- [Busy links stalled after a change of gateway](bug-new-gateway-stalls-busy-links.md)
- [Cancelled messages throttled a backlog](bug-cancelled-messages-throttle-backlog.md)
- [Cancelled moves exhausted a Go Follower's streams](bug-cancelled-moves-exhaust-follower-streams.md)
- [Cancelling a move lifted a suspension](bug-cancelled-move-lifts-suspension.md)
- [Cancelling a move with a truncated file destroyed the account](bug-truncated-cancel-destroys-account.md)
- [Clients compared a deadline with the browser's or a proxy's clock](bug-clients-convert-deadline-with-wrong-clock.md)
- [Clients missed a notice between export and import](bug-clients-miss-notice-in-transit.md)
- [Commands timed out while a start verified a large log](bug-commands-time-out-behind-log-verification.md)
- [Commands with `--dir` refused their relay after a certificate's renewal](bug-commands-refuse-renewed-certificate.md)
- [Compaction stopped commits when the replicas were nearly full](bug-compaction-deadlocks-at-held-limit.md)
- [Concurrent repetitions of exports got 403 from a healthy destination](bug-concurrent-repeated-exports-are-refused.md)
- [Deleting a failed import left the account without a home](bug-delete-after-failed-import-bars-export.md)
- [Delivery could take 17 s after a network-wide outage](bug-network-wide-outage-recovers-late.md)
- [Failure notices exhausted a full disk's reserve](bug-notices-exhaust-full-disk-reserve.md)
- [Failure notices filled the storage of other accounts](bug-outcome-events-overrun-storage.md)
- [False queue reports stalled busy pairs](bug-false-queue-report-stalls-busy-pair.md)
- [Fault tests and a checker had been eased](bug-eased-fault-tests.md)
- [Foreign delimiters became part of handles](bug-foreign-delimiters-enter-handles.md)
- [Four statements for clients contradicted others](bug-client-docs-contradict.md)
- [Goodput dips at the start of an overload](bug-overload-test-fails.md)
- [Many reads from a stalled device stopped a shard](bug-many-stalled-reads-stop-relay.md)
- [Many revocations barred every token of a late tail](bug-many-revocations-drop-late-token.md)
- [No notice came between export and import](bug-no-notice-between-export-and-import.md)
- [Notices and settings exhausted a full primary's room](bug-notices-exhaust-full-primary.md)
- [Notices are late on a relay with almost no CPU time](bug-starved-relay-notice-is-late.md)
- [Notices without a reserve kept a relay from starting](bug-upgrade-notices-exceed-full-disk.md)
- [On a full disk, compaction used up the reserve for acknowledgements](bug-compaction-exhausts-full-disk-reserve.md)
- [On a full disk, three revocations blocked acknowledgements](bug-revocations-exhaust-full-disk-reserve.md)
- [One account came to exist on two shards](bug-create-after-restore-splits-account.md)
- [One answer activated an unspread epoch after a restart](bug-first-answer-activates-unspread-epoch.md)
- [One blank line before a batch still lost lines behind Caddy](bug-keepalive-before-batch-confirms-lost-lines.md)
- [One dead recipient caused refusals in its sender's other conversations](bug-dead-recipient-refuses-other-conversations.md)
- [One large message from each of many small accounts filled the log](bug-small-accounts-overrun-storage.md)
- [One listed user hid a second header](bug-listed-handle-hides-second-header.md)
- [One renewal let two wrong clocks replace a majority of right ones](bug-renewal-follows-two-wrong-clocks.md)
- [One silent push service delayed the wake-ups of every other](bug-silent-push-service-delays-other-accounts.md)
- [One stalled upload stopped a Follower, or failed all of a Sender's messages](bug-stalled-upload-is-a-permanent-error.md)
- [One unresolved message blocked a long backlog](bug-unsettled-message-blocks-backlog.md)
- [One user's revocation or move stopped a Sender for all accounts](bug-revoked-opener-stops-sender.md)
- [Open: a common step back before the send fails a moved message early](bug-common-step-back-before-send-fails-message-early.md)
- [Open: a late tail repeats or reorders messages](bug-late-tail-reorders-messages.md)
- [Open: a late tail's token rarely stays lost](bug-late-token-rarely-stays-lost.md)
- [Open: a manifest from a restarted peer resolves a passed handle](bug-manifest-from-restarted-peer-resolves-passed-handle.md)
- [Open: a restore with memory and a lost data directory revoke an issued token](bug-restored-memory-without-data-revokes-issued-token.md)
- [Open: a superseded account drops a late tail's key](bug-superseded-account-drops-late-key.md)
- [Open: an echo bot that is killed between two messages with the same ID skips the second](bug-killed-echobot-skips-message-of-reused-key.md)
- [Open: samples of departed relays delay the notice after a move](bug-departed-peers-delay-notice-after-move.md)
- [Open: the new home's restart after a common step back delays the notice](bug-restart-after-common-step-back-delays-notice.md)
- [Peers took a translated port for one that they could dial](bug-translated-port-is-advertised.md)
- [Queued sends got 401 during `rebalance`](bug-rebalance-answers-401.md)
- [Reading a backlog from a stalled device stopped the relay](bug-stalled-read-of-backlog-stops-relay.md)
- [Reads showed changes that a restore then undid](bug-listed-revocation-is-undone.md)
- [Relays behind one gateway counted as shards of one relay](bug-gateway-and-client-count-as-one-replica.md)
- [Relays behind one router could not deliver to each other](bug-relays-behind-one-router-cannot-deliver.md)
- [Relays beyond the tunnel limit were ready but cut off](bug-relays-beyond-max-tunnels-deliver.md)
- [Relays without accounts never carried a message](bug-one-blocked-pair-is-not-routed-around.md)
- [Replicas did not find a relay at a new address](bug-replicas-miss-relay-at-new-address.md)
- [Restarts gave the notices' room to acknowledgements](bug-restarts-exhaust-full-disk-reserve.md)
- [Retry during a request extended a message's expiry](bug-console-retry-in-flight-repeats-after-key-expiry.md)
- [Revoking a token of a lost account does not keep it from returning](bug-lost-accounts-revoked-token-returns.md)
- [Shards of an earlier release behind a gateway counted as several relays](bug-earlier-release-shards-count-as-several-relays.md)
- [Six simulator seeds failed](bug-failing-simulator-seeds.md)
- [Slow backlogs, and relays that wait for departed peers](bug-slow-backlogs-and-starts.md)
- [Small replicas barred an import for good](bug-small-replicas-bar-import.md)
- [Stale samples of the peers' clocks delayed the notice after a move](bug-stale-clock-samples-delay-notice-after-move.md)
- [Steady traffic and slow commits suppressed wake-ups](bug-slow-commits-starve-wake-ups.md)
- [The Event of a SocketEvent had no Deadline](bug-socket-event-lacks-deadline.md)
- [The Follower gave no notice for a retry on a released relay](bug-upgrade-client-misses-retry-notice.md)
- [The Go Follower dropped a renamed account that had had no event](bug-follower-loses-idle-renamed-account.md)
- [The Go Follower missed a notice while the old home rebooted](bug-follower-ends-during-old-home-restart.md)
- [The Go Follower raised no notice for a retry](bug-follower-misses-retry-deadline.md)
- [The Go Follower raised no notice for a reused idempotency key](bug-follower-misses-notice-of-reused-key.md)
- [The Go Follower raised no notice for a send on a stream or socket](bug-follower-ignores-stream-sends.md)
- [The Go Follower replaced a cursor with an older one](bug-follower-keeps-older-cursor.md)
- [The Go Follower silently stopped acknowledging](bug-follower-drops-acks.md)
- [The Go Sender reordered a pair that was named by handle and by ID](bug-sender-reorders-handle-and-id.md)
- [The Go client could retry a send after a long suspend](bug-send-timeout-ignores-suspend.md)
- [The Go client ignored a lifted rate limit](bug-sender-ignores-lifted-rate-limit.md)
- [The JSON of inbox omitted an empty body](bug-inbox-json-omits-empty-body.md)
- [The SIGHUP test hung under nohup](bug-hangup-test-hangs.md)
- [The console acknowledged messages that it had not shown](bug-console-acknowledges-unshown-messages.md)
- [The console could not send after a rate limit, or in six tabs](bug-console-cannot-send.md)
- [The console could not send to the handles `.` and `..`](bug-console-cannot-send-to-dot-handle.md)
- [The console could not sign in as, or trace, the handles `.` and `..`](bug-console-cannot-sign-in-as-dot-handle.md)
- [The console did not clear a message that it showed as delivered](bug-console-keeps-acknowledged-delivery.md)
- [The console gave no notice while its relay was down](bug-console-gives-no-notice-while-relay-is-down.md)
- [The console joined a reused key to the earlier message's lone outcome](bug-console-merges-reused-key-after-partial-ack.md)
- [The console lost a pending message after an acknowledgement and a reload](bug-console-loses-pending-message.md)
- [The console lost drafts and unsent messages when its account was renamed](bug-console-rename-drops-unsent-text.md)
- [The console reordered messages after a long outage](bug-console-reorders-after-outage.md)
- [The console sent to a handle's former holder after a failed lookup](bug-console-uses-cached-holder.md)
- [The console showed a failed message as delivered after its key was reused](bug-console-shows-failed-send-as-delivered.md)
- [The console showed a failed message as delivered if its key was reused during a status request](bug-console-mislabels-key-reused-during-request.md)
- [The console showed a pending message as failed, or one message twice](bug-console-shows-pending-as-failed.md)
- [The console showed two messages with one ID as one](bug-console-merges-messages-of-reused-key.md)
- [The console stopped receiving after a proxy's 404](bug-console-ends-at-proxy-404.md)
- [The console waited for a long poll for each retried message](bug-console-waits-per-retried-message.md)
- [The console's Retry added a copy after the key had expired](bug-console-retry-repeats-after-key-expiry.md)
- [The console's notice hid an automatic retry if no status had arrived](bug-console-hides-automatic-retry-without-status.md)
- [The console's reply reached the next holder of a handle](bug-console-reply-reaches-other-account.md)
- [The correction of a mistyped ID in `retire` took an account that had moved](bug-retire-redirect-takes-departed-account.md)
- [The echo bot acknowledged messages without a reply after its rename](bug-echobot-drops-messages-after-rename.md)
- [The echo bot replied twice after a long absence](bug-echobot-repeats-reply-after-retention.md)
- [The echo bot skipped a new message with a reused key](bug-echobot-skips-message-of-reused-key.md)
- [The first answer ended the catch-up of a relay with a slow clock](bug-first-answer-keeps-slow-clock-in-old-epoch.md)
- [The former handle of a moved account got no `moved_to`](bug-former-handle-gets-no-moved-to.md)
- [The handle `/` got 404 in every path](bug-slash-handle-gets-404.md)
- [The importer skipped a row whose extra first column starts with `#`](bug-extra-first-column-drops-rows.md)
- [The largest value of a limit refused sends](bug-maximal-limits-overflow.md)
- [The manual advised storing a token that then filled the mailbox](bug-stored-owner-token-fills-mailbox.md)
- [The model test missed an outcome at seed 2956](bug-failing-delivery-seed.md)
- [The release of a tunnel made links time out](bug-released-tunnel-loses-links.md)
- [The rename of a Sender's opener failed the messages of all its accounts](bug-renamed-opener-stops-sender.md)
- [The repetition of a delivered send was refused after a rename](bug-repeated-key-refused-after-rename.md)
- [The report of a disk stall's start or end could be lost](bug-refused-frame-loses-end-of-stall.md)
- [The retry of an earlier version's message was seen twice](bug-upgrade-retry-repeats-in-recreated-account.md)
- [The search for shards misses one whose replicas and witnesses are down](bug-silent-peers-hide-shard.md)
- [The test of a saturated machine was eased](bug-saturation-test-was-eased.md)
- [The unstarted original of a copied keys directory served an empty log](bug-unstarted-original-serves-empty-log.md)
- [Two fault tests timed out with -full](bug-full-fault-tests-time-out.md)
- [Two homes shared a move counter after a forced redirect](bug-forced-redirect-shares-move-counter.md)
- [Two interrupted starts made the keys look rolled back](bug-interrupted-restore-distrusts-keys.md)
- [Two new relays with one `data_dir` both started](bug-shared-data-directory-overwrites-log.md)
- [Two peers' filters kept a healthy relay off UDP](bug-filtered-peers-disable-udp.md)
- [Two quotation marks in an unquoted TSV hid the rows between them](bug-unquoted-tsv-swallows-rows.md)
- [Two shards of one relay became both replicas](bug-two-shards-become-both-replicas.md)
- [Two submissions in one second stopped publishing](bug-tied-enrolments-stop-publishing.md)
- [Under a former handle, `notices_for` asked for a poll that never returned the notice](bug-former-handle-poll-never-gets-notice.md)
- [Unknown outcomes were dropped without an event](bug-settlement-misses-returned-relay.md)
- [Unspread epochs kept a restarted relay from activating any](bug-unspread-epochs-block-restart.md)
- [What hostile peers and publishers can still do](bug-hostile-peers-and-clients.md)
- [While loading, the console showed a failed message as delivered](bug-console-shows-later-status-while-loading.md)
- [With two relays left, every reboot waited for the third](bug-reboot-waits-for-retired-third-relay.md)
- [Without a consensus of peers, a clock that went back delayed the notice](bug-clock-step-across-reboot-delays-notice.md)
- [Without free inodes, sends were admitted again every second](bug-exhausted-inodes-admit-sends.md)
- [`Follow` on a renamed `Account` failed with 403](bug-follow-uses-former-handle.md)
- [`accept-data-loss` with a wrong clock lowered the generation](bug-wrong-clock-lowers-generation.md)
- [`account create` trimmed a listed handle](bug-create-trims-listed-handle.md)
- [`account delete` dropped pending sends](bug-delete-drops-pending-sends.md)
- [`confirm-first-start` started a lost shard empty](bug-first-start-confirmed-for-lost-shard.md)
- [`discard` deleted a superseded home's imported messages](bug-discard-drops-superseded-imported-messages.md)
- [`discard` trusted an outdated home](bug-discard-trusts-outdated-home.md)
- [`epoch publish` said that a handover cannot activate, and it did](bug-handover-reported-as-unable-to-activate.md)
- [`failed` followed `delivered`](bug-failed-follows-delivered.md)
- [`inbox --ack` deleted a binary message that it had not printed](bug-inbox-ack-deletes-unshown-binary-message.md)
- [`leave` never ended on a silent relay](bug-leave-never-ends-on-silent-relay.md)
- [`leave` reported a truncated download as complete](bug-leave-reports-truncated-export-as-complete.md)
- [`moved_to` named the relay of an earlier lineage](bug-moved-to-names-earlier-lineage.md)
- [`rebalance` lost push wake-ups](bug-rebalance-loses-wake-up.md)
- [`retire --redirect --force` replaces an owner's export if it is the only unconfirmed one](bug-retire-force-takes-only-unconfirmed-export.md)
- [`retire` ignored a mailbox without its key](bug-retire-omits-keyless-account.md)
- [`retire` overlooked held logs that were not yet verified](bug-retire-overlooks-unverified-held-log.md)
- [`send --wait` compared the relay's deadline with its own clock](bug-send-wait-uses-local-clock.md)
- [`send --wait` gave no outcome after its sender was renamed](bug-send-wait-ends-at-rename.md)
- [`status` asked for a rebalance that moved nothing](bug-status-asks-for-impossible-rebalance.md)
- [`unknown` stayed unsettled behind a message that waited for a full mailbox](bug-unknown-waits-behind-full-mailbox.md)
- [`unknown` was never settled behind a waiting automatic retry](bug-unknown-never-settled-behind-auto-retry.md)
- [cancel printed only "failed" for a message that then arrived](bug-cancel-hides-unknown-delivery.md)
- [inbox printed a message that was still being tried as a final failure](bug-inbox-hides-automatic-retry.md)
- [moved_to named the old home's own shard](bug-former-home-names-wrong-relay.md)
- [retire called the only copy of another relay's log safe to delete](bug-retire-drops-absent-owners-log.md)
- [retire deleted a new key because the home of an earlier one answered](bug-retire-trusts-former-home-of-new-key.md)
- [retire omitted an account whose record was damaged](bug-retire-omits-account-with-damaged-frame.md)
- [retire took a recreated account for proof of an import](bug-retire-trusts-recreated-account.md)
- [whoami answered 503 for good after a rebalance](bug-whoami-answers-503-after-rebalance.md)
