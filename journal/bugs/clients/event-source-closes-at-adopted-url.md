# An `EventSource` at an adopted URL closed during an outage of the adopter

- **Found by** an independent test of the clients at e187379c.
- **Symptom.** The group was down for 8 s, and `readyState` became `CLOSED`.
- **Cause.** A relay turned a temporary refusal into an empty stream only for a resumption token that it had sealed itself.
- **Fix.** It does so for any, and returns one that it cannot open unchanged. A restarting relay does not know yet whether it has been adopted, so that is no condition.
- **Cost.** An expired stream learns of its 401 only after the outage.
- **Test.** `meshtest.TestEventSourceAtAnAdoptedURLResumesAfterAnOutageOfTheAdopter`, which fails without the fix.
