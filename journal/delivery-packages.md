# Splitting the delivery engine into packages

**Problem.** After [one Apply](one-apply.md), `delivery` still had 10,700 lines in one package. Its layers were a comment: a promotion reached into the
scheduler's expiry queue, an import rotated the outbox's queue of failures, and the commit queue pointed to conversations.

A small program listed every reference across a proposed division of the files. For a package of the sending side, the rest of the engine used 140 of its names, and
the shared types used 16 in the wrong direction. The references were removed by hand within the one package, until the list had only downward edges. The program then
moved the files and exported what was left.

| Edge | Removed by |
|---|---|
| A publication held its conversation | It holds the correlation ID. That also ends the rule that it might name a reused conversation. |
| An account held the sending and moving state | Two opaque fields, which the upper packages allocate on first use. An account that only receives has neither. |
| Moves, salvage and compaction used `outgoing` | They pass `state.Message`, and `send.Sender` has a method for each thing that they did to it. |
| Moves called `settings` and `storage` | The writers of token records moved down to the event log. The rest is an interface of two methods. |

The plan had separate packages for moves and for the engine's part of salvage. They share the account's home record, its move state and its transfer queue with
`AccountManager`, so each boundary would have exported mutators that the operator's commands must not see. They are one package, `hosting`.

The price is `core`, whose fields are exported because all parts use them. The engine's tests and the simulator's passed unchanged.
