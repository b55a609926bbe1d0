# A dead HTTP/2 connection stopped all wake-ups

- **Found by** an independent test of the clients and connectors.
- **Symptom.** After a router dropped the connection to a push service, no device was woken.
- **Cause.** A timeout reset only its stream, and every retry used the same connection.
- **Fix.** A connection that is silent for 5 s gets a ping, and is closed 5 s later without an answer. Cost: up to 12 pings before an idle connection closes.
- **Test.** `scenarios/dead-push-connection-stops-wake-ups`, which fails at 748df51.
