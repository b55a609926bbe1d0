# A falsified record was no violation

- **Found by** CI, once: `.ci/real-faults falsified-records` missed "cancelled_without_request after a refused one".
- **Cause.** `check_test.py` falsifies the outcome of one message of a random record. The clients cancel 5% of their messages, and it could choose one whose cancellation had come too late. That message has a real request, so the checker rightly found no `cancelled_without_request`.
- **Elsewhere.** The cases were applied to every second eligible message of one record, 417 in all:

| Case | Missed | Why the falsified record was correct |
|---|---|---|
| `cancelled_without_request` | 11 | The message had a real cancellation. |
| `late_notice after an earlier outage` | 5 | The case counts from the arrival, and the checker from the send. With over 1 s between them, the outage was late enough to excuse the notice. |
| `false_send_expired` | 4 | The message had an `accept_by` of 0.5 s, so the 410 was right. |

- **Found by reading.** An abandoned send excuses `reordered_message`, and a real deletion of the chosen account's history excuses `history_lost`.
- **Fix.** The message must have one confirmed send, no `accept_by`, and no cancellation, retry or status request. Of those, the test takes the one whose rows span the least time, about 0.17 s. The account must have no deletion. The checker and the 95 cases are unchanged.
- **Test.** `check_test.py` itself. It reported all 95 on each of 72 new records, made two or three at a time on four busy cores. With 5,719 other eligible messages in its role, on records reduced to their rows, only 7 that span over 1.1 s were missed.
