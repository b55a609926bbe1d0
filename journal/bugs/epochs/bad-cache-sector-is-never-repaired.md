# An unreadable sector in the epoch cache kept a relay down

- **Found by** an independent test of the operator's tools.
- **Symptom.** The worker, or the relay itself, died of SIGBUS at every attempt to load an epoch, until the cache was erased.
- **Cause.** The files were checked through their mappings, where a read error is a signal. Only a wrong checksum removed one.
- **Fix.** Before a relay maps its first file, and after a worker's SIGBUS, it reads every file that may be mapped, and removes those whose read fails. A running relay that touches a bad sector still exits once.
- **Cost.** One read of the cache before the first epoch of each start.
- **Test.** `scenarios/bad-cache-sector-is-never-repaired`, `scenarios/bad-cache-sector-stops-epoch-worker`. They need FUSE and a loop device.
