# `status` showed an erased primary as caught up

- **Found by** [a test that failed by chance](../../tests-that-failed-by-chance.md); a review of dc4c931b listed it as a bound.
- **Symptom.** Until an idle link's keepalive failed, which is sent every 6 s, `status` showed a wiped primary as `caught_up`. A script that then replaced the owner's disk lost the two copies that a commit needs.
- **Cause.** The state was that of the last acknowledgement.
- **Fix.** `hypermesh status` passes each shard's read barrier first, through `/v1/status?confirm=true`. That ping is answered only on the open stream, and its silence marks the link.
- **Considered.** Doing so for every request would delay the monitoring of a relay just when it is in trouble. The other replica is not pinged: no commit depends on it.
- **Cost.** The command takes a round trip, or up to 3 s if the replicas are silent. Metrics and a plain `/v1/status` still lag.
- **Test.** `meshtest.TestStatusShowsNoErasedPrimaryAsCaughtUp` fails without the fix.
