# Unsaved send repeated after pair drop

A message that was read can be settled as `no`, and its retry is then seen twice.

- **Found by** an independent test.
- **Symptom.** A message that was read is settled as "no", and its retry is seen twice, once the recipient has dropped the idle pair. Trigger: a send is forwarded, but its relay crashes and loses its disk before the commit. Seconds later the client repeats the key and gets 202, while the recipient's relay is cut off. The sender's relay is then off for over `retention`, as for a night. Meanwhile an epoch passes, and the recipient acknowledges and hears from another sender. Expected: `settled` with "yes" or `forgotten`, and one copy: "nothing that it may have seen is accepted again or called undelivered". Got: `settled` with "no", and a second copy after `retry`. To be quick it scales message_timeout to 10 s, and both retentions to 20 s. CONTROL=1 leaves out the crash: the send is committed and arrives, and only its receipt is lost.
- **Cause**, from reading. the repetition gets a new `SavedAt` (`saveMessage`, internal/delivery/submit.go), which is above the horizon that the first copy left (`Sweep` and `Classify`, internal/delivery/dedup/table.go). `mayHaveArrived` is not sent to the recipient.
- **Fix.** None; the bug is open.
- **Test.** `scenarios/unsaved-send-repeated-after-pair-drop`, an expected failure.
