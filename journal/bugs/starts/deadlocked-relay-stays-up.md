# A deadlocked relay stayed up

- **Found by** a design review of dc4c931b, by reading.
- **Symptom.** systemd would never restart a relay whose shard had stopped for good.
- **Cause.** The unit had no watchdog.
- **Fix.** The relay notifies systemd whenever it has taken the mutex of each shard, and the unit waits 5 minutes for that.
- **Cost.** The new unit would end an earlier release every 5 minutes. Other deadlocks go unnoticed.
- **Test.** `TestServiceNotifiesItsManagerAndOutlivesAReload` expects the notifications. No real systemd or deadlock was tried.
