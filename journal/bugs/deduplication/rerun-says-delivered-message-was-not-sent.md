# A repeated send said "not sent" of a delivered message

- **Found by** an independent test of the clients and connectors.
- **Symptom.** `send` ended with an unknown outcome. Its repetition with the printed key, while the relay was down, said that the message was not sent.
- **Cause.** Each call started from "no", also with the key of an earlier one.
- **Fix.** Generated keys have a prefix, and a call that is given one starts from "unknown". The client cannot know the history of a caller's own key, so that error's text names the exception. Starting all of those from "unknown" would have taken every "no" from programs that always set a key.
- **Cost.** Generated keys are 10 bytes longer.
- **Test.** `meshtest.TestRepeatedSendCommandDoesNotDenyTheFirstRun`.
