# A Sender behind a proxy never sent again after a long outage

- **Found by** an independent test of the fix for `bug-send-timeout-ignores-suspend.md`.
- **Symptom.** After an outage of over `SendTimeout`, every message of a `Sender` that posts batches failed, although the path was healthy.
- **Cause.** A batch closed a connection that it obtained after the expiry of its oldest message. With a backlog, that expiry was always nearer than a TLS handshake takes.
- **Fix.** The connection is closed only from 30 s after that expiry on, which a long suspend reaches and a dial does not.
- **Cost.** An attempt that began in time can write a message up to 30 s after its `SendTimeout`, which is well within the retention of its idempotency key.
- **Test.** `scenarios/sender-never-recovers-behind-proxy`.
