# An abandoned write overwrote later ones

- **Found by** two recorded runs on real processes.
- **Symptom.** A group's leader was paused for 10 s. A token's new name got 503 `unavailable`, and the successor confirmed its repetition and eight later names. Then the first name returned.
- **Cause.** The resumed machine read the request from its socket, and forwarded it. `net/http` notices a closed connection only once the body has been read.
- **Fix.** Before each attempt to serve or forward a write, a machine polls the socket for its peer's close, and drops the request if that has arrived. A machine whose link
  has ended resets its API connections, so that its kernel delivers no request after a partition.
- **Second fix.** A proxy or a partition can hide the close. But a machine can see its own pause: after one of a second or more, it refuses each `PUT` and `DELETE` for a second
  with `not_ready`. Those are the methods that replace a value; a late send has its key, and an acknowledgement only rises.
- **Rejected.** A term number in the request, because a handover must pass requests on to the next term. The kernel's age of the last received data, because a later frame on the
  connection resets it, and a paused virtual machine receives the request only afterwards. Both by reasoning.
- **What remains.** A request that a proxy, the network or a shorter pause delays looks like a slow one, and so does one whose machine pauses after the check. Only a version in the
  client's own request would exclude those. `meshtest.TestWriteAbandonedWithinASecondOverwritesALaterOne` shows it, as an expected failure.
- **Cost.** One system call for each write at a group. A client that half-closes its connection before a write is served gets `not_ready`, and so does a change of a setting in the second after a pause.
- **Test.** `meshtest.TestResumedMachineDropsAnAbandonedWrite` and `TestAbandonedWriteWithoutItsCloseOverwritesNoLaterOne`, which each fail without their fix, and `api.TestCloseOfPeerShowsBehindUnreadData`. The reset has no test.
  On real processes, 4 of 6 abandoned writes took effect late at dc4c931b, and 0 of 6 after the fix.

## Why the rest stays

Take two histories. In the first, the client sends A, a proxy holds it, the client gives up and gets B confirmed, and then A arrives. In the second, the client gets B confirmed
and then sends A. Every machine receives the same bytes at the same times, and the second history requires that A takes effect. So no rule in the relay can refuse it in the first.

A short pause is visible, so a lower threshold would narrow that case. It was not built. The ticks are 100 ms apart, so the threshold could fall to about 250 ms, and a
starved machine that pauses so long once a second would then refuse every change of a setting. It would help only a client that gives up within a second.
