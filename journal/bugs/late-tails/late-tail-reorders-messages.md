# Open: a late tail repeats or reorders messages

- **Found by** the third independent check.
- **Symptom.** After `accept-data-loss`, a message from the lost records is shown after a later one of its sender, or for a second time. A `data_loss` event precedes both.
- **Why no fix is possible.** A relay that lacks a message cannot tell replicas that are gone from replicas that are off. If it accepts the sender's next message, and the first then turns up, it can only show that late or drop it. If it does not, it waits for ever where they are gone. So the default is to wait, and only the operator's command ends that. A repetition has the same cause: the record that the message had arrived is among the lost ones when its sender tries again.
- **What was narrowed.** Repetitions before the event, and without it, [are](late-tail-precedes-data-loss.md) [fixed](late-account-gets-no-data-loss.md). A message that the tail shows as exported or deleted is not added again.
- **Two more repetitions are fixed.** An acknowledgement counted only for messages since the last restart; it now also records the last event that it frees of each earlier run (`meshtest.TestLateTailRepeatsNoMessageThatWasAcknowledgedAfterARestart`). And a message that its sender had repeated after the loss was added again once its pair had forgotten it; an account now keeps marks of up to 16,384 such arrivals (`TestLateTailOmitsAMessageThatItsSenderHasRepeated`). Each costs one small record.
- **Reordering only what is unread** is no fix either. A read is not recorded, and a client that follows its events has the later message before the tail exists.
- **Withholding the tail** from the ordered stream was examined, and loses it. Its senders were told `delivered`, and keep no copy. An existing client skips an event of a new type and then acknowledges it, which deletes it; one that never asks for a separate store never sees it. A cursor forbids inserting it before events that may have been read.
- **What was rejected.** Letting a cursor cover all earlier incarnations would hide more repetitions. But that incarnation may have followed another loss, and the message would be dropped unread (`TestReadsBeforeASecondLossDoNotHideTheFirstTail`).
- **Test.** `scenarios/late-tail-reorders-messages`, an expected failure.
