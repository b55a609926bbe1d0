# Event stream refused without lease

A cut-off relay refuses event streams, so no notice arrives on them.

- **Found by** an independent test.
- **Symptom.** POST /v1/streams/events gives no failure notice on a relay that is up, was paused once, and reaches no replica. Trigger: a send gets 202. Its relay is cut off from its peers and paused for 5 s, as a laptop that sleeps and wakes offline. An application server then opens its event stream, and repeats that until 300 s after the 202. Settings are the defaults. Expected: the stream opens and shows `failed` within 5 minutes, as GET .../events does. Got: 503 on every attempt. CONTROL=1 leaves out the pause. MESSAGE_TIMEOUT=20 shortens the run from 5 minutes to 1.
- **Cause**, from reading. internal/api/handler.go:118 wraps every route in `requireLease`, which returns before `attemptRenewal` (handler.go:61). The exemption at internal/api/lease.go:60 lists only GET events and the WebSocket.
- **Fix.** None; the bug is open.
- **Test.** `scenarios/event-stream-refused-without-lease`, an expected failure.
