# An acknowledged notice delayed the next wake-up

- **Found by** an independent tester of the core.
- **Symptom.** A device acknowledged a notice that had overtaken a commit. Its next wake-up came after 56 s instead of 2.
- **Cause.** That cursor advances only its second stamp, and wake-ups compared only the first.
- **Fix.** They compare the whole cursor, and the commit of an acknowledged notice wakes no device again.
- **Cost.** None in availability or formats. Speed was not measured.
- **Test.** `meshtest.TestAcknowledgedUncommittedNoticeEndsTheIntervalBetweenWakeUps`.
