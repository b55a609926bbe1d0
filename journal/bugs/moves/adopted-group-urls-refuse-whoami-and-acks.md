# The URLs of an adopted group refused whoami and batches of acknowledgements

- **Found by** an independent check of dc4c931b.
- **Symptom.** After one group had adopted another, `whoami` got 503 for good at two of three old machines, as did the entries of `POST /v1/acks` on another shard than the opener's.
- **Cause.** The guard against loops between relays used the header that also counts hops inside a group. A batch asked only the opener's shard whether an account was adopted.
- **Fix.** Hops between relays have their own header, and an entry is forwarded by the refusal of its own shard.
- **Cost.** None.
- **Test.** `meshtest.TestEveryAdoptedURLServesWhoamiAndBatchesOfAcknowledgements`, which fails without the fix.
