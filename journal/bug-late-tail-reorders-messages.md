# Open: a late tail repeats or reorders messages

- **Found by** the third independent check.
- **Symptom.** After `accept-data-loss`, a message from the lost records is shown after a later one of its sender, or for a second time. A `data_loss` event precedes both.
- **Why no fix is possible.** A relay that lacks a message cannot tell replicas that are gone from replicas that are off. If it accepts the sender's next message, and the first then turns up, it can only show that late or drop it. If it does not, it waits for ever where they are gone. So the default is to wait, and only the operator's command ends that. A repetition has the same cause: the record that the message had arrived is among the lost ones when its sender tries again.
- **What was narrowed.** Repetitions before the event, and without it, [are](bug-late-tail-precedes-data-loss.md) [fixed](bug-late-account-gets-no-data-loss.md). A message that the tail shows as exported or deleted is not added again.
- **What was rejected.** Letting an acknowledgement cover earlier incarnations would hide more repetitions. But that incarnation may have followed another loss, and the message would be dropped unread (`TestReadsBeforeASecondLossDoNotHideTheFirstTail`).
- **Test.** `scenarios/late-tail-reorders-messages`, an expected failure.
