# An IPv6-only relay that restarted while its bootstrap relay was down found no peer

- **Found by** an independent test of the fixes.
- **Symptom.** 50 s after the restart it was not ready, although three dual-stack former peers ran.
- **Cause.** `endpoints.json` had only the peers' advertised endpoints. Those are IPv4, which the relay reaches only once it has a gateway.
- **Fix.** `link.Info.Alternative` is a peer's IPv6 endpoint while IPv6 has worked and UDP over IPv4 does not. The file interleaves those with the advertised ones, and keeps up to 8 through an outage. Its format is unchanged.
- **Cost and limits.** Such a relay gives up to 16 of its 32 remembered endpoints to IPv6, and may dial one peer in both families. A file saved by an older version has none until the next save. One saved while IPv4 worked needed [another fix](restart-without-ipv4-finds-no-peer.md).
- **Test.** `scenarios/ipv6-only-restart-depends-on-bootstrap`, which fails without the fix.
