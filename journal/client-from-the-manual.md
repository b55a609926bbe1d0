# A messenger written from the manual

Can a developer use the conversation features without the source? A model that wrote none of them made a client of about 100 lines for Node.js from the API reference and the guides.
It had read neither the API's handlers nor a client, but had read the mesh tests of sign-up and history for [another check](check-of-lost-recreations.md).

It ran against `cluster up --groups 1 --relays 4` from cb516f4f or a few commits later, as real processes on a machine with a load above 100. Each step used the group and a single relay. A fault is a SIGKILL
of the group's main leader and of that relay together, and their restart 2.5 s later. There were two runs, with seven and eight faults.

| Step | Result |
|---|---|
| Invitation, sign-up and a delivered message | 18 of 18 within 4.5 s, including four during a fault and each relay's first |
| Three senders write to four recipients in one thread, through two faults | 497 and 493 messages, each seen once and in order, with one `delivered` for each recipient |
| A new device pages the history after a fault | Equal to what the first device had read |
| 13 messages from a stranger with `accept: "requests"`, and a fault | 10 arrive. The rest follow 0.7 to 1.9 s after an allow or an answer. |
| Ephemeral messages, on a WebSocket at each machine | They arrive, and are in no mailbox or history. 30 of a burst of 60 are accepted. |
| A move in each direction, with a fault between export and import | The client follows `moved_to_urls` with its cursor, and keeps its history. |
| 45 bad or oversized requests | **One deleted data.** The others that were invalid got a 4xx that names the cause, and saved nothing. |

`DELETE …/conversations?id=5` deleted the whole history, because unknown query parameters are ignored. So would `?before=CURSOR`, which the `GET` of that path takes.
That also failed the first run's later comparisons, so the moves were completed only in the second. A deletion of history now refuses any query or body.

The TypeScript client, installed from its tarball, did the same six things with its declared types under `strict`, and kept the order of 300 unawaited sends through a fault. Only the operator's invitation needed `relay.call`.
The guide's example did not compile under `strict`, and showed none of the new calls. The README still said that a message has one recipient.
