# An answered hello ended a working TCP fallback

- **Found by** an independent test of [the fix for relays that start without UDP](started-without-udp-stays-on-tcp.md), which caused it.
- **Symptom.** Behind a filter that drops UDP datagrams of over 100 bytes, a relay kept leaving its tunnel. 15 of 48 probes were refused or late.
- **Cause.** The 53-byte answer to a hello counted as proof that UDP works.
- **Fix.** That answer only causes an authenticated ping of 1,200 bytes. Its acknowledgement restores the family. The way back was [tested later](one-way-filter-ends-tcp-fallback.md).
- **Cost.** The return to UDP takes one more round trip, and behind such a filter the relay sends 1,200 bytes in vain for each answered hello.
- **Test.** `scenarios/hello-ends-working-tcp-fallback`, which fails without the fix.
