# A replacement deleted the recovered sends of a hidden creation

- **Found by** [a check of lost recreations](../../check-of-lost-recreations.md#two-hidden-creations), which left it as a bound.
- **Symptom.** Two losses each hid a recreation. If the earlier tail returned first, that creation's undelivered sends vanished with their unread notices. In the other order they waited in the quarantine.
- **Cause.** A replacement withheld only received messages.
- **Fix.** It withholds each recovered send that is still retained, under a new stamp, because the former one is merged.
- **Cost.** None. A send that was settled as delivered has no record left to withhold.
- **Test.** `meshtest.TestUndeliveredSendOfAHiddenCreationWaitsInTheQuarantine` fails without the fix.
