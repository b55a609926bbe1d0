# A message that was read was settled as `no`, and seen twice

- **Found by** an independent test of clients' records.
- **Symptom.** A send arrived, and its relay lost its disk before the commit. The client repeated the key, and that relay was then off for over `retention`, while the recipient dropped the idle pair. The repetition was settled as `no`, and a retry added a second copy.
- **Cause.** The repetition had a new "saved at", above the horizon that the first copy had left.
- **Fix.** That of [the unsaved send](unsaved-send-arrives.md), with its cost: a message that may have arrived is always in its sender's log, with its first timestamp.
- **Test.** `meshtest/timing.TestSendDoesNotArriveBeforeItsCommit`, which requires that an uncommitted send does not arrive.
