# Journal

Each entry records one decision: the problem, the options with their numbers, and what failed. An entry describes the code of its time,
and a later one can overturn it. [The manual](../README.md#documentation) describes the product as it is.

The bugs have [their own index](bugs/README.md), with a summary of each recurring cause.

## Start here

- [Every run on separate machines](scale-runs.md)
- [One relay with 36,000 peers, on one machine](many-peers.md)
- [The baseline](baseline.md)
- [Superseded figures of the components](superseded-figures.md)
- [The figures of 748df51](figures-of-748df51.md)
- [The figures of version 0.1](figures-of-0.1.md) (*superseded*)
- [One owner for the decision to send](flow-control.md)
- [Many cores: whole nodes as shards](shards.md)
- [Replication: one named primary, not a majority](replication.md)
- [Addresses that stay where they are](stable-addresses.md)

## Addresses and epochs

- [Angles that greedy routing can use](embedding-quality.md)
- [Embedding 2,000,000 accounts quickly](embedding-speed.md)
- [Ten million accounts in 2 GiB](embedding-memory.md)
- [The radius coefficient and the follow-link limit](radius-coefficient.md)
- [An epoch that costs what changed](revision-cost.md)
- [Snapshots and deltas](snapshots-and-deltas.md)
- [Spreading, activating and retaining epochs](epoch-lifecycle.md)
- [An epoch retires when peers have adopted its successor](epoch-adoption.md)
- [An epoch change beside a forwarding relay](epoch-change-cost.md)
- [Importing the graph](import.md)
- [Refusing ambiguous exports, and ordering keys without a clock](import-ambiguity.md)
- [Only an ID identifies a recipient](recipient-ids.md)
- [An epoch arrives wherever links work](resumable-downloads.md)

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
- [The start of an overload](start-of-an-overload.md)
- [Sharing a saturated relay](sharing-a-saturated-relay.md)
- [A saturated machine with little spare capacity](saturated-peers.md)
- [Recovery from a returning backlog](overload-recovery.md)
- [A hot recipient's neighbours](hot-recipient.md)
- [The return of a paused hub](hub-return.md)
- [Why a large relay's return took 17 s](slow-returns.md)
- [A saturated relay takes its peers for dead](local-health.md)
- [Restoring the tests that the new flow control had weakened](restored-flow-tests.md)

## Delivery and accounts

- [Exact deduplication in bounded memory](delivery-deduplication.md)
- [Idempotency keys for an hour on a busy shard](idempotency-for-an-hour.md)
- [Forwarding before the sender's commit](commit-before-forwarding.md) (*superseded*)
- [A history of acknowledged messages](message-history.md)
- [One message to several recipients](several-recipients.md)
- [What the recipients of one message can share](sharing-between-recipients.md)
- [Strangers, requests and ephemeral messages](strangers.md)
- [Notices while the log cannot commit](late-notices.md)
- [Late notices on a saturated machine](late-notices-under-saturation.md)
- [Notices in time on a starved relay](notice-lead.md)
- [Deadlines and horizons under wrong clocks](wrong-clocks.md) (*partly superseded*)
- [A night offline](automatic-retries.md)
- [Why two reads of an event stream can differ](second-reads.md)
- [Shares of the log, and how long idempotency keys last](storage-shares.md)
- [Storing 600,000 accounts](account-store.md)
- [Administering and moving accounts](account-moves.md)
- [A replaced key, and keys that outlive their backup](account-lineage.md)
- [What a replaced key leaves behind](former-keys.md)
- [A token in 10 ms, 80 ms from the replica](token-latency.md)
- [Retiring a relay with one command](retiring-a-relay.md)
- [Two timers and no peer's clock](two-timers.md)
- [An idempotency key holds with the token that first used it](idempotency-scope.md)
- [Only a command revokes a token](token-issue.md)
- [Merging the settings of late tails](late-settings.md) (*superseded*)
- [Void tokens and the quarantine](void-tokens-and-quarantine.md)
- [A lost recreation follows the account](replaced-creations.md)
- [One Apply for a live relay, a restart and a follower](one-apply.md)
- [Splitting the delivery engine into packages](delivery-packages.md)
- [Creating accounts in batches, and listing them in pages](account-batches.md)
- [Sign-up from a pool, with tokens as its only state](sign-up.md)
- [The log is the authority for accounts, in a state machine](account-coordinator.md)

## Storage and replication

- [Storage: the relay's own log, not Pebble](storage-engine.md)
- [The cost of a sync](durable-writes.md)
- [Sealing a commit's records together](log-bundles.md)
- [The log of a busy relay](busy-logs.md)
- [Pacing the commits of 1,000 relays on one disk](commit-pacing.md) (*superseded*)
- [One rule for when a commit starts](commit-rule.md)
- [Reading old mailboxes outside the mutex](cold-reads.md)
- [A saturated machine stalls its own disk](writeback-throttling.md)
- [Replicating a large log through small links](replication-by-capacity.md)
- [What replication costs a message](second-replica.md)
- [Two copies on two machines, and what counts as a restore](two-machines.md)
- [Failovers wait for a confirmation, without a timeout](confirmed-failovers.md)
- [Splitting the owner of a log](replica-packages.md)
- [A shard's log on Raft, with disks that can be rolled back](group-log.md)
- [One relay on several machines](groups.md)
- [A group's shards on different machines](group-scale-out.md)
- [A group's failover at peak](failover-at-peak.md)
- [What the return of a group's machine costs](returning-machines.md)
- [Timeouts of a group on slow machines](slow-groups.md)
- [How a client leaves a group's failed machine](client-failover.md)
- [Following a move, and the URL of an adopted relay](adopted-urls.md)
- [The TypeScript client, and the console on top of it](typescript-client.md)

## Starts and restores

- [No identity and no account before a replica](first-start.md)
- [Old keys: wait for witnesses, not for a timeout](restore-witnesses.md) (*partly superseded*)
- [A witness that stored nothing](full-witness.md)
- [Reboots: a read quorum, and why it is off by default](reboot-quorum.md) (*superseded*)
- [A read quorum, but only after a clean shutdown](clean-shutdown.md)
- [Why partitions and power losses cannot both be cheap](quorum-trade-off.md) (*superseded*)
- [Starting without an operator after a power loss](unattended-start.md)
- [Model-checking the rules that were built](model-of-a-start.md)
- [A starting relay forwards while it reads its logs](start-without-silence.md)
- [Power loss in virtual machines](power-loss.md)
- [Virtual machines restored with their memory](restored-memory.md)
- [A restore goes on without two named relays](restore-with-absent-relays.md)
- [What recovery cannot know](limits-of-recovery.md)
- [An inconclusive search for shards asks the operator](inconclusive-shard-search.md)

## Transport

- [Link transport](transport.md)
- [Links between processes, and shards by load](links-between-processes.md)
- [Congestion control and the bulk stream](congestion-control.md)
- [A peer's batching is not a queue](batching-and-loss.md)
- [Handshakes on workers](handshake-workers.md)
- [36,000 handshakes at once](handshake-storms.md)
- [Tunnels for relays that cannot be dialled](tunnels.md)
- [Wire version 3: the last common upgrade](extensible-wire.md)

## API and clients

- [Streams for application servers](api-streams.md)
- [JSON on the API's hot path](api-json.md)
- [What one client can take](api-limits.md)
- [The API in front of several shards](api-shards.md)
- [Admitting anonymous and excess clients](admission-of-clients.md)
- [Bounds for descriptors and for requests without a token](bounded-descriptors.md)
- [One connection for each user](phones.md) (*partly superseded*)
- [The tail over HTTP/2](http2-tail.md)
- [Devices, wake-ups, strangers and leaving](devices-and-strangers.md)
- [A token's rights are part of the token](token-rights.md)
- [The console never locks its text field](console-drafts.md)
- [A send stream accepts no line that a proxy may have damaged](send-streams-behind-proxies.md)
- [The console deletes only what was in view](console-seen-messages.md)
- [Returning clients, certificates and EventSource](returning-clients.md)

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
- [Where an aged relay's memory goes](memory-of-an-aged-relay.md)
- [CPU per message with 1,000 relays on one machine](saturated-machines.md)
- [The p99 of 1,000 relays at 30,000 messages/s](sparse-latency.md)
- [The p99 at 80 ms on a saturated machine](wide-area-batching.md)
- [An epoch change and returning hubs on one saturated machine](wide-area-epoch.md)

## Testing

- [Simulator](simulator.md)
- [Whole relays in virtual time](virtual-time-relays.md)
- [Tests within the default timeout on two cores](tests-on-two-cores.md)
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
- [The tests that the new rules replaced](replaced-tests-of-the-new-rules.md)
- [The replaced tests of data loss and restores](replaced-tests-of-data-loss.md)
- [What became of each loss and wrong answer of 6b503134](ledger-of-known-issues.md)

<!-- The rest is generated by: go test ./internal/manual -update -->

## Other decisions

- [A follower catches up from spare capacity only](catch-up-from-spare-capacity.md)
- [A group on real machines](groups-on-real-machines.md)
- [A group with one sick machine](sick-machines.md)
- [A large relay's pause: dormant links, and sends that expire](dormant-links.md)
- [A messenger written from the manual](client-from-the-manual.md)
- [A recorded check of groups and tentative messages](record-check-of-groups.md)
- [A recorded check of spread groups, arrays, histories and sign-up](record-check-of-spread-groups.md)
- [A recorded check of the new rules](record-check-of-the-new-rules.md)
- [A relay that does not slow down with age](aging.md)
- [A replay from every start](replay-from-every-start.md)
- [A rerun of every reproduction, and six checks that had become weaker](rerun-of-all-reproductions.md)
- [A restart without rebuilding the ring](rejoining.md)
- [A review of relaxed checks, and a second attack on late tails](review-of-relaxed-checks.md)
- [A second attempt to break the rules](second-check-of-the-rules.md)
- [A shard's followers keep its pair keys](inherited-pair-keys.md)
- [A takeover that keeps the ring](cheap-takeover.md)
- [Bounded write amplification](bounded-write-amplification.md)
- [Cache misses and wake-ups of busy relays](busy-relay-cache-misses.md)
- [Credit for each home](credit.md)
- [Disk calls that leave the runtime asleep](quiet-disk-calls.md)
- [Giving up the overlap of the two commits](commits-in-sequence.md)
- [Histories and free space](history-and-free-space.md)
- [History is confirmed data](history-is-confirmed-data.md)
- [Late records need to know when something began](late-records-and-beginnings.md)
- [Lost recreations with histories, contacts, shared bodies and the pool](check-of-lost-recreations.md)
- [Measuring where a run's time goes](time-breakdown.md)
- [Notices without a leader, and without a lead](notices-without-a-leader.md)
- [One budget for the probes of a shard](probe-budget.md)
- [One gate for final answers](answer-gate.md)
- [Overlapping the sender's commit with forwarding](tentative-forwarding.md)
- [Restored voters](restored-voters.md)
- [Tests that failed by chance](tests-that-failed-by-chance.md)
- [The CPU time of a group in calm traffic](calm-group-cpu.md)
- [The last independent checks of the bug round](last-checks-of-the-bug-round.md)
- [The storms at the start and the end of a partition](partition-storms.md)
- [The three speed targets that remain missed](remaining-speed-targets.md)
- [Two connections between a group's machines](group-lanes.md)
- [Upgrading a group one machine at a time](rolling-upgrades.md)
- [What a group's replication costs in CPU time](barriers-with-proposals.md)
- [What a phone's send costs after it is delivered](phone-checkpoints.md)
- [What a small group costs](small-groups.md)
- [What a wake-up costs, and the last milliseconds of a batch](cold-wake-ups.md)
- [What became of the bounds of dc4c931b](bounds-of-dc4c931b.md)
- [What the bug fixes after dc4c931b cost in calm traffic](cost-of-the-bug-fixes.md)
- [When a returned machine leads again](balance-delay.md)
- [Where the time goes](where-the-time-goes.md)
- [Which owner a late record belongs to](owners-in-late-tails.md)
- [Why a read still waits for a replica](read-barrier.md)
