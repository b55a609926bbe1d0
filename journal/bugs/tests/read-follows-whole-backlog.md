# A read seemed to wait for the barrier's timeout on a healthy mesh

- **Found by** `TestShutdownUnbindsTheBacklogFromTheRecipientsKey`, in 5 of 400 runs.
- **Symptom.** While a restarted relay received a backlog, a read took 3.26 s. That equals the read barrier's timeout and a round trip, so a lost ping was listed as a known issue, and the test stopped reading.
- **Cause.** No ping was lost. With each ping and answer logged, the slow read, of 3.23 s, was 21 requests, each answered after one round trip of 152 ms. The helper `ListBodies` reads until a page is empty, and a message had arrived during every round trip.
- **Fix.** The test watches the recipient again, with one request for each read, and fails if one takes a second. The relay is unchanged.
- **Test.** That test.
