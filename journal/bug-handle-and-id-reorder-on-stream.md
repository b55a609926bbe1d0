# A line that named an ID overtook a refused line that named the handle

An independent test of the clients found the reordering after a 429. A stream kept its suspended pairs by the names as typed.
It now resolves both names to IDs. That costs two lookups for each line, only while a pair of the opener's streams is suspended.
Still open: the Go client's `Sender` queues by the names as typed, so it can reorder a pair that is named in two ways.

Test: `scenarios/handle-and-id-reorder-on-stream`.
