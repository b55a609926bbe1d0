# An abandoned write overwrote later ones

- **Found by** two recorded runs on real processes.
- **Symptom.** A group's leader was paused for 10 s. A token's new name got 503 `unavailable`, and the successor confirmed its repetition and eight later names. Then the first name returned.
- **Cause.** The resumed machine read the request from its socket, and forwarded it. `net/http` notices a closed connection only once the body has been read.
- **Fix.** Before each attempt to serve or forward a write, a machine polls the socket for its peer's close, and drops the request if that has arrived. A machine whose link
  has ended resets its API connections, so that its kernel delivers no request after a partition.
- **What remains.** `unavailable` still means that the write may complete: a machine can be paused after that check, or a partition can hide the close of a request that already waits.
  A term number in the request was rejected by reasoning, because a handover must pass requests on to the next term. Only a version in the client's own request would exclude it.
  `meshtest.TestAbandonedWriteWithoutItsCloseOverwritesALaterOne` shows it, as an expected failure.
- **Cost.** One system call for each write at a group. A client that half-closes its connection before a write is served gets `not_ready`.
- **Test.** `meshtest.TestResumedMachineDropsAnAbandonedWrite`, which fails without the fix, and `api.TestCloseOfPeerShowsBehindUnreadData`. The reset has no test.
  On real processes, 4 of 6 abandoned writes took effect late at dc4c931b, and 0 of 6 after the fix.
