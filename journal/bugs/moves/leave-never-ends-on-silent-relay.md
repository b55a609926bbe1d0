# `leave` never ended on a silent relay

- **Found by** an independent test of the clients.
- **Symptom.** With its relay paused, `hypermesh leave` still ran after 100 s, without output. `account export` and `retire` share the code.
- **Cause.** The download of an export had no timeout, for the response header or the body.
- **Fix.** It has the watchdog of an import: it ends after 30 s with neither a byte of the export nor an answer from `/healthz`. The error says that the relay may still retire the account.
- **Cost.** A health request every 5 s during an export. An export must be repeated after an outage of over 30 s. Behind a proxy that hides `/healthz`, so must one that stalls for that long.
- **Test.** `meshtest/storage.TestTransferWithAPausedRelayTimesOut`. `TestExportTimesOutOnlyIfTheRelayIsSilent` covers slow exports.
