# A mistyped handle stalled every pair of a Go Sender

- **Found by** an independent test of [the fix for late relays](../handles/late-relay-splits-sender-queue.md), which caused it.
- **Symptom.** While an offline recipient's queue was full, one message to a handle that does not exist held back all later ones.
- **Cause.** The `Sender` took every unlisted handle for that of any ID, and waited for those queues.
- **Fix.** It waits only while the relay says that it is late for an epoch.
- **Cost.** While the relay is late for an epoch, a mistyped handle still holds back later messages.
- **Test.** `meshtest.TestUnknownHandleAndFullQueueStopNoOtherConversationOfASender`, which fails without the fix.
