# Revoked token locks out owner

A revoked token keeps its send-only WebSockets, which lock the owner out.

- **Found by** an independent test.
- **Symptom.** Trigger: a restricted token opens WebSockets with send_only=true up to the account's limit, and the owner revokes it. Expected: the revocation ends its streams (api.md, Devices), so the owner can read events again. Got: all stay open, and the owner gets 429 for every read of events, WebSocket and export. CONTROL=1 opens ordinary WebSockets instead.
- **Cause**, from reading. revocation ends streams only through `owner.notifyWatchers()` (internal/delivery/token.go:138). A send-only socket has no watcher (internal/api/socket.go:80), and keeps its place in the account's limit (internal/api/usage.go:90).
- **Fix.** None; the bug is open.
- **Test.** `scenarios/revoked-token-locks-out-owner`, an expected failure.
