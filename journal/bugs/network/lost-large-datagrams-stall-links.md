# A network that dropped long UDP datagrams stalled a relay's links

- **Found by** an independent test of the fixes for paths, as a lead. 748df51 has it too.
- **Symptom.** Behind a filter that drops UDP datagrams of over 600 bytes, a relay had peers, but long messages to it waited until they failed with a notice.
- **Cause.** Any authenticated datagram counted as proof that UDP works, and handshakes, pings and acknowledgements are short.
- **Fix.** Once a long segment has stalled for 7 s, its sender asks for a short and a full-size echo. A relay that gets only short ones tests its peers in turn, and falls back to TCP after 20 such tests. Silence is no evidence, so an outage cannot cause that, and random loss does so with a probability of about 2^-20. The request is in a padding record, which earlier versions ignore.
- **Cost and limits.** The fallback takes about 20 s. It needs two peers of this version, and over a fifth of all. A relay with `advertise` has no TCP fallback, as before.
- **Failed attempts.** A test every 30 s exceeded four tests' budgets of datagrams. A test after two or four timeouts added traffic to overloaded peers, and failed `TestSaturatedMachineRecovers` (1.24 times the datagrams against 1.2; 25.3 s against 25). With the full-size datagram first, there was no fallback on real sockets, probably because segmentation offload showed the filter both as one. A high penalty for an unanswered test let one earlier version among three peers prevent the fallback.
- **Test.** `scenarios/lost-large-datagrams-stall-links`, which fails without the fix, `TestFilterOfLongDatagramsCausesFallbackUntilItEnds` and `TestRandomLossCausesNoFallback`.
