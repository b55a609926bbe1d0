# A silent stream delayed a Follower's failure notice

- **Found by** an independent test of the clients, by reading; reproduced on real relays.
- **Symptom.** The stream went silent 5 s before a deadline, and the notice came 35 s after it: 305 s by default.
- **Cause.** The status showed the failure, so the Follower left the notice to a stream that it reopens only after 40 s.
- **Fix.** If the event is still missing 17 s after such a status, it reopens each stream that has been silent that long. If the relay has become unreachable, it raises its own notice.
- **Cost.** A second status request for a failure that is read late.
- **Test.** `TestFollowerGivesATimelyNoticeIfItsStreamGoesSilentBeforeTheDeadline`.
