# After an upgrade, handles were resolved in a superseded epoch

- **Found by** an independent test of the operator's tools.
- **Symptom.** For up to 10 s after the upgrade from 0.1, a renamed account's reads got 403, and a block applied to the handle's former account.
- **Cause.** Version 1 of the `manifests` file has no adoptions, so the relay activated its oldest epoch until the survey was complete. Only sends waited for that.
- **Fix.** [The check of handles](../handles/late-relay-resolves-passed-handle.md) fails until the relay has caught up. After such an upgrade, catching up waits one `message_lifetime` instead of 10 s for a due epoch that was in the cache, because peers can reload it slowly. Counting that epoch as adopted would strand the relay if it had never spread.
- **Cost.** Those requests get 503 meanwhile. A relay that is upgraded from 0.1 while only it holds a due epoch refuses sends for 5 minutes.
- **Test.** `scenarios/upgrade-resumes-superseded-epoch`, which fails without the fix.
