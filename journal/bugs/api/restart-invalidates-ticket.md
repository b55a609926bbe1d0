# A restart invalidated a ticket before its expiry

- **Found by** an independent test of the clients and connectors.
- **Symptom.** A read with a ticket got 401 a second after its creation, at which an `EventSource` stops reconnecting.
- **Cause.** Each process drew its own key for tickets.
- **Fix.** The key derives from the relay's. GCM's random nonces are too short for a permanent key, so tickets now use XChaCha20-Poly1305, and are 16 characters longer. The cost is that length.
- **Test.** `TestTicketOutlastsARestartButNotItsToken`, which fails without the fix.
