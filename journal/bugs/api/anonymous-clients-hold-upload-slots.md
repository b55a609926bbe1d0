# Anonymous clients kept a new relay from getting the snapshot

- **Found by** a reading of the bulk server, and then shown on real processes.
- **Symptom.** Two hosts that downloaded a snapshot again and again held both upload slots of each relay. A new relay got 503 for as long as they went on. One host with 200 idle connections made its TLS handshakes time out.
- **Cause.** The slots and the 64 connections went to whoever came first. Only a slow upload lost its slot.
- **Fix.** A relay downloads only from its peers, so a request from the address of a link has priority. It takes the slot of an anonymous upload, which continues like a slow one. At the connection limit, it replaces the newest connection of the anonymous address that has most, as does an anonymous client with a smaller share.
- **Cost and limits.** At that limit, other anonymous connections are closed and no longer queued. A displaced upload still shares the rate: the script's relay takes 28 s instead of 9. Relay keys are free, so a hostile peer can hold a slot, which the threat model lists as exhausting bandwidth. A relay displaces only its own uploads, not those of others that share its cache.
- **Rejected.** Cancelling the anonymous upload: a peer whose TCP has another address than its link might never finish.
- **Test.** `scenarios/anonymous-clients-hold-upload-slots`, which fails at 748df51, with and without the idle connections.
