# A few messages to a list stopped all of the sender's conversations

- **Found by** an independent check of dc4c931b.
- **Symptom.** Ten messages to 255 members whose relay had just crashed, or who refuse strangers, made a message to an uninvolved account get 429. One member's block stopped a list after 1,835 messages of 15 kB on a 200 MB disk.
- **Cause.** Each delivery was charged the whole body. The second share was protected only from pairs that were known to be stalled, and one message could overshoot it by all its deliveries.
- **Fix.** A sender is charged once for each shared record, as the log stores it. A list that needs the second share must fit three quarters of it whole.
- **Still open.** A blocked delivery keeps its body for an hour, for a retry. Enough distinct bodies fill the first share and that pair's part of the second. Lists with that member, and sends and retries to it, then get 429 until failures expire. The reproduction passes only because its bodies are equal.
  Dropping the oldest failures would lose their statuses. A retry without a check would let the charge of a share grow fourfold.
  A fix must keep a failure without its body, and no existing record says that safely. An earlier version would retry a restated failure with its empty body. It reads a history entry as delivered or as forgotten, and that entry has no recipient for a list's status.
  Failing the delivery at once, as for a stalled member, keeps the body too. So it needs a new record, also in exports, and was not built: the effect is an explicit 429 at a storage limit.
- **Cost.** While its first share is full, a sender's lists are refused earlier than its other messages.
- **Test.** `delivery.TestUndeliveredListsLeaveSpaceForOtherConversations` and `TestEqualBodiesOfFailedDeliveriesAreChargedOnce`, which fail without the fix. `TestBlockedDeliveriesStopTheirList` is the expected failure.
