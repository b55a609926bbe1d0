# The console showed a failed message as delivered if its key was reused during a status request

- **Found by** a review of [the earlier fix](../clients/console-shows-later-status-while-loading.md), and reproduced on real relays.
- **Symptom.** The first message had the second's status until the open poll returned.
- **Cause.** The console took its last page for the newest, although that was older than the status.
- **Fix.** A status with an unknown `deadline` waits for a read of events that starts after it.
- **Cost.** Such a status, as after another device's retry, shows [a round trip later](../clients/console-waits-per-retried-message.md).
- **Test.** `TestConsoleShowsNoStatusOfAKeyThatIsReusedDuringTheRequest`, which fails without the fix.
