# The console stopped receiving after a proxy's 404

- **Found by** an independent test of the clients and connectors.
- **Symptom.** A proxy had no route during a restart of the relay. The console showed an alert and no further message.
- **Cause.** It took every 4xx as final, also one without a relay's error. [The Go client's fix](proxy-404-ends-follower.md) had missed it.
- **Fix.** The same statuses are temporary in the console if the relay did not send them.
- **Cost.** Behind a misconfigured proxy, the console retries instead of stopping.
- **Test.** `scenarios/console-ends-at-proxy-404`, in Chromium.
