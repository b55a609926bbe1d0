# Forty senders of large messages gave every send of their relay an unknown outcome

- **Found by** an independent tester, on real processes.
- **Symptom.** 40 accounts offered 60 messages of 16 KB a second on a relay with 5 Mbit/s. After 12 s every send there got 503 `unavailable`, and arrived all the same. 54 quiet and 507 other sends did so in 80 s; with dc4c931b, 64 and 641.
- **Cause.** Each sender could have almost 128 KiB uncommitted, and nothing bounded the sum.
- **Fix.** Once a commit takes 2 s, a sender's share is 8 KiB, or one message. The others wait in front of the log, and are refused with 429.
- **Still open.** The first 2 s still take full shares, and enough senders fill the log with one message each. The tester's script had 4 quiet and 82 other sends with an unknown outcome, and 118 quiet ones saved instead of 21. It requires none, so it still fails, and `TestManySendersOverfillASlowLog` is an expected failure.
- **Test.** `delivery.TestSlowLogTakesOneLargeMessageOfEachSender` fails without the fix.
