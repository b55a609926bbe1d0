# What a phone's send costs after it is delivered

**Problem.** With one WebSocket for each user, 6b503134 took 28% more CPU than 748df51, and 0.8 of Centrifugo's. The aim is 0.5.

A profile of `benchmarks/phones` showed functions that encode checkpoints. A phone filters out its `sent` and `delivered` events. Since
[a filtered stream held a stranger's quota](bugs/api/filtered-stream-holds-stranger-quota.md), every filtered event is followed by a checkpoint within a second. So
each message took a timer, a third write, a second acknowledgement and its record in the log. On a real phone it also woke the radio again.

| Option | Why not |
|---|---|
| Send the checkpoint with the send's result | `delivered` comes one commit later, and would need another. |
| A longer delay for every filtered event | A filtered `message` holds its sender's quota. |
| A longer delay on every kind of stream | An application server's checkpoints already share their writes. |
| **25 s on a socket, if all filtered events are `sent` or `delivered`** | Chosen. A reply's cursor usually covers them, and otherwise the checkpoint replaces a keepalive. Until then at most 63 of them count against the own mailbox. |
