# Forty senders of large messages gave every send of their relay an unknown outcome

- **Found by** an independent tester, on real processes.
- **Symptom.** 40 accounts offered 60 messages of 16 KB a second on a relay with 5 Mbit/s. After 12 s every send there got 503 `unavailable`, and arrived all the same. 54 quiet and 507 other sends did so in 80 s; with dc4c931b, 64 and 641.
- **Cause.** Each sender could have almost 128 KiB uncommitted, and nothing bounded the sum.
- **Fix.** Once a commit takes 2 s, a sender's share is 8 KiB, or one message. The others wait in front of the log, and are refused with 429.
- **Second fix.** The first 2 s still took full shares, and enough senders filled the log with one message each. So messages from 2 KiB on share 1 MiB of a backlogged log. Their senders take turns in front of it, and once 64 wait behind a commit of 2 s, further ones get 429. With 400 senders in the tester's script, no send had an unknown outcome, against 194, and 135 quiet sends were saved instead of 19.
- **Rejected.** A limit for all sizes would make every stall of a busy log queue its small sends. A commit timeout that restarts with each commit would remove the 503, but not the wait.
- **Cost.** A log that is backlogged by other work takes 1 MiB of large messages in the time of one commit.
- **Still open.** Quiet messages took 10 s in that run. In two overloads of 320 s on a busy host, 3 and 0 of about 630 quiet sends got 503, against 29 before. Another 15 and 58 got 429 `overload`, against 26.
  The next tester found the price: during a burst of 900 messages of 16 KB to one account, 14 to 24 of 135 quiet sends of 3 KB got 429, against 0 or 1 before. Turns count messages, not bytes. An explicit 429 is better than the former
  503 with an unknown outcome, so the fix stays, and its text now names that cause. `TestBurstOfLargeMessagesRefusesAQuietSendersLargeMessage` is the expected failure.
- **Test.** `delivery.TestSlowLogTakesOneLargeMessageOfEachSender` and `TestManySendersOfLargeMessagesShareASlowLog` fail without their fixes.
