# A filter of long incoming datagrams ended a working TCP fallback

- **Found by** an independent test of [the previous fix](hello-ends-working-tcp-fallback.md). It was a regression since 748df51.
- **Symptom.** Behind a filter that drops incoming UDP datagrams of over 100 bytes, a relay left its tunnel, and its messages were refused or late.
- **Cause.** The short acknowledgement of a full-size ping restored UDP.
- **Fix.** While the fallback works, only a [full-size echo](lost-large-datagrams-stall-links.md) ends it, or, as in 748df51, a handshake.
- **Cost.** Among peers of earlier versions only, a relay stays on TCP until its next handshake.
- **Test.** `scenarios/one-way-filter-ends-tcp-fallback`, which fails without the fix.
