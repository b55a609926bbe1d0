# Commands with `--dir` refused their relay after a certificate's renewal

- **Found by** an independent reading of the clients, and reproduced on real relays.
- **Symptom.** They failed for up to a minute. One that was already running would fail at its next connection.
- **Cause.** A command trusted the file as it was at its own start, and the relay reread it only once a minute.
- **Fix.** The relay rereads the files as soon as a size or modification time changes, which costs two `stat` calls for each handshake. A command also trusts the file's current content.
- **Test.** `TestCommandsTrustARenewedCertificate`, which fails without the fix.
