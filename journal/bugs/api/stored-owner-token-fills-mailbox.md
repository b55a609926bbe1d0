# The manual advised storing a token that then filled the mailbox

- **Found by** an independent test of the clients and connectors.
- **Symptom.** An owner kept the first token safe and read with a second. No event was freed, so a stranger's messages failed at its quota.
- **Cause.** Events stay until every token has acknowledged them or is dormant, and the manual's first paragraph contradicted that rule.
- **Fix.** The manual says to use the first token on a device. Ignoring a token that has never acknowledged was rejected: it may be a device that has not connected yet, whose messages would be deleted.
- **Cost.** None; only the manual changed. A stored token still keeps events until it is dormant.
- **Test.** None for the text. The rule itself is tested in `internal/delivery`.
