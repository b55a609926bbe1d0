# The console's Retry added a copy after the key had expired

- **Found by** an independent test of the clients.
- **Symptom.** A laptop lost its network during a send, and returned after `retention`. Retry of the message that "may have been sent" delivered it again, if another client had acknowledged its `sent` event, or if the request overtook the read of that event.
- **Cause.** Retry restarted the 4 minutes in which a key is safe, however old the first attempt was.
- **Fix.** Retry no longer extends that time for a message that may have been sent. Once it has failed, the button is "Send again", beside a warning. That first reads the newest events, so a remaining `sent` event confirms the message, and otherwise posts the same key.
- **Cost.** The console does not know the relay's `retention`, so it also warns while a repetition is still safe. "Send again" waits for the events. It adds a copy if the key has expired and the event is acknowledged, since no record is left then.
- **Test.** `scenarios/console-retry-repeats-after-key-expiry` and `TestConsoleReadsEventsBeforeItSendsAnExpiredMessageAgain`.
