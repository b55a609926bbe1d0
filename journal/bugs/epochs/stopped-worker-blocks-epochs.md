# A stopped worker blocked all later epochs

- **Found by** a reading of the epoch cache.
- **Symptom.** A worker process that got SIGSTOP kept its relay, and all that share its cache, from loading another epoch.
- **Cause.** The relay waited for it without limit, and went on sending the lock's heartbeat for it.
- **Fix.** The worker writes a byte a second. The relay kills it after 60 of its own ticks without one, and loads the epoch again. A time limit on the work was rejected, since a new base can rightly take very long on a slow machine.
- **Cost.** A worker that is only paused for over 60 s loses its work, which starts again.
- **Test.** `scenarios/stopped-worker-blocks-epochs`, which fails at 748df51.
