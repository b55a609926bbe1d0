# Restart loses wake up for failed event

A restart loses the push wake-up for a `failed` event.

- **Found by** an independent test.
- **Symptom.** Trigger: an account with a push subscription gets a failed event, and its relay restarts before the wake-up, 2 s later. Expected: a wake-up after the restart: "A message or failed event causes a wake-up" (api.md). Got: none. CONTROL=1 leaves out the restart. The push service is a mock, so push.allow_private_addresses is set.
- **Cause**, from reading. `noteStoredEvents` (internal/delivery/wakeup.go:68) looks only for `ClassPlain`, and a `failed` event is `ClassNotice` (events.go:54).
- **Fix.** None; the bug is open.
- **Test.** `scenarios/restart-loses-wake-up-for-failed-event`, an expected failure.
