# A restart without the active epoch's snapshot returned to the earlier epoch

- **Found by** an independent test of [the fix for fast peers](../handles/restart-follows-one-fast-clock.md), which caused it. No release has that cause.
- **Symptom.** With right clocks, a relay that restarted between an activation and its adoption, and needed over 10 s to download the snapshot again, saved messages in the earlier epoch.
- **Cause.** It waited for its peers' active epoch only with evidence of a slow clock.
- **Fix.** It also waits if that epoch is due by its own clock.
- **Cost.** It refuses sends until it has loaded the epoch, as it does after the adoption. Peers of earlier versions report no activation, so among them it waits 10 s.
- **Test.** `scenarios/right-clock-restart-returns-to-left-epoch`.
