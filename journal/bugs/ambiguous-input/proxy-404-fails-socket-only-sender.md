# A proxy's 404 failed the messages of a Sender that had used only its WebSocket

- **Found by** an independent test of [the fix for a proxy's 404](proxy-404-ends-follower.md).
- **Symptom.** Pending messages failed at once during a restart of 3 s.
- **Cause.** A WebSocket's handshake did not count as a request that had succeeded, so the 404 was permanent.
- **Fix.** It counts.
- **Cost.** None. As before, a `Sender` posts batches for the rest of its life after such a 404.
- **Test.** `scenarios/proxy-404-fails-socket-only-sender`, which fails without the fix.
