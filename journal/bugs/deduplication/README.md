# Deduplication

**Cause.** A message's ID derives from its idempotency key and content, so an ID recurs once the key has expired, and the records that
recognize a repetition are finite. Relays and clients assumed that an ID is unique for ever, or that a missing record means "never seen".

**Rule.** [An idempotency key holds with the token that first used it](../../idempotency-scope.md). A relay without the record says `forgotten`,
never `no`, and sends nothing again. Clients match a reply by its key, and tell two uses of an ID apart by their times.

**What remains.** A message that never left can end as `forgotten` after a crash or a long partition.

<!-- The rest is generated by: go test ./internal/manual -update -->

## Entries

- [A crash keeps unsent automatic retries bound to a lost key](crash-keeps-unsent-messages-bound.md)
- [A failed read of an archived pair was ignored](unreadable-pair-is-overwritten.md)
- [A message that was read was settled as `no`, and seen twice](unsaved-send-repeated-after-pair-drop.md)
- [A message with `delivery: "no"` arrived when its key was repeated](evicted-failure-forgets-key.md)
- [A recreated recipient refused automatic retries that never arrived](restart-drops-untransmitted-auto-retries.md)
- [A repeated ID before a large backlog stopped the echo bot](repeated-id-stalls-echobot-with-backlog.md)
- [A repeated key is seen twice after both accounts were created again](repeated-key-repeats-after-two-recreations.md)
- [A repeated key was seen twice after its sender was created again](recreated-account-sees-duplicate.md)
- [A repeated key was seen twice after its sender's data loss](sender-data-loss-repeats-key.md)
- [A repeated send said "not sent" of a delivered message](rerun-says-delivered-message-was-not-sent.md)
- [A repetition that added `auto_retry` was silently ignored](repetition-ignores-auto-retry.md)
- [A restart between a data loss and the second import repeated keys](restart-before-reimport-repeats-key.md)
- [A restart forgot which key an automatic retry was first sent to](restart-forgets-rebound-key.md)
- [A restart kept unsent automatic retries bound to a lost key](restart-keeps-unsent-messages-bound.md)
- [A restart revived expired failures](restart-revives-expired-failure.md)
- [A restated key hid a newer entry with the same key](restated-key-hides-newer-one.md)
- [A restore delivered an unsaved send](restore-delivers-unsaved-send.md)
- [A retry was seen twice after its recipient was created again](retry-repeats-in-recreated-account.md)
- [A send arrived although it was never saved](unsaved-send-arrives.md)
- [A send that a restore confirmed arrived again when its key was repeated](restore-confirms-unsaved-send-twice.md)
- [A sender that was created again got `no` for messages that had arrived](recreated-sender-gets-false-no.md)
- [After a long partition, recent sends stay `unknown` for good](long-partition-leaves-sends-forgotten.md)
- [After a restart, a message with an expired key was delivered to no mailbox](restart-drops-message-of-expired-key.md)
- [After a restart, a periodically reused key was dropped every time](periodic-key-is-dropped-indefinitely.md)
- [An automatic retry was seen twice after its recipient was created again](auto-retry-repeats-in-recreated-account.md)
- [An earlier release with a short `retention` gets a false `delivered`](short-retention-gives-false-delivered.md)
- [An echo bot that is killed between two messages with the same ID skips the second](killed-echobot-skips-message-of-reused-key.md)
- [An echo bot that was late answered one of two messages with the same ID](late-echobot-skips-message-of-reused-key.md)
- [An expired key was delivered to no mailbox if its sender's retention was the shorter](shorter-retention-drops-expired-key.md)
- [An unnoticed rollback lost a delivered message](rollback-loses-delivered-message.md)
- [Automatic retries behind a full mailbox ended as forgotten](bound-auto-retries-are-forgotten.md)
- [Retry during a request extended a message's expiry](console-retry-in-flight-repeats-after-key-expiry.md)
- [The Go Follower raised no notice for a reused idempotency key](follower-misses-notice-of-reused-key.md)
- [The console joined a reused key to the earlier message's lone outcome](console-merges-reused-key-after-partial-ack.md)
- [The console showed a failed message as delivered if its key was reused during a status request](console-mislabels-key-reused-during-request.md)
- [The console showed two messages with one ID as one](console-merges-messages-of-reused-key.md)
- [The console's Retry added a copy after the key had expired](console-retry-repeats-after-key-expiry.md)
- [The echo bot replied twice after a long absence](echobot-repeats-reply-after-retention.md)
- [The echo bot skipped a new message with a reused key](echobot-skips-message-of-reused-key.md)
- [The retry of a tentative message arrived a second time](retry-of-tentative-message-arrives-twice.md)
- [Two clean restarts forgot idempotency keys](second-restart-forgets-idempotency-keys.md)
