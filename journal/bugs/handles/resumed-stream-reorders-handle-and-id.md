# A resumed stream reordered a pair that was named by handle and by ID

- **Found by** an independent test of the clients and connectors.
- **Symptom.** After a cut, a client resent three lines. The second was refused and the third saved. The Go `Sender` reordered 92 pairs of messages under load.
- **Cause.** A `resume` leaves another spelling of the pair suspended, and the refusal of that spelling did not suspend the pair again.
- **Fix.** `predecessor_refused` suspends the pair like any temporary refusal.
- **Cost.** A client that mixes the names may resend once more.
- **Test.** `scenarios/resumed-stream-reorders-handle-and-id`.
