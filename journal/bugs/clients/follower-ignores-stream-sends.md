# The Go Follower raised no notice for a send on a stream or socket

- **Found by** an independent test of the clients and connectors.
- **Symptom.** With the relay down at the deadline, a message from a `SendStream` or `Socket` got no `relay_unreachable`.
- **Cause.** Only single requests and the `Sender` reported their saved messages, each with its own call.
- **Fix.** Every connection that carries sends is a `sendConnection`, which pairs results with requests and reports them. The `Sender` uses it too. It keeps the names and token of each unanswered line.
- **Cost.** The client keeps an entry in memory for each unanswered send. Not measured.
- **Test.** `TestFollowerRaisesANoticeForEveryKindOfSend`, which fails without the fix.
