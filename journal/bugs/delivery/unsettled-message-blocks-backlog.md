# One unresolved message blocked a long backlog

- **Found by** a reading of the code, and shown by an independent test of the core.
- **Symptom.** Of 70,000 waiting messages with `auto_retry`, the recipient took 65,536 and then answered "busy" for good, if a failed or retried message was behind them.
- **Cause.** The floor stood still while any message of the pair was unsettled or retried. That one could not be resolved before the backlog, and the recipient remembers at most 65,536 IDs above the floor.
- **Fix.** The floor follows the lowest unresolved sequence. It passes the origin of a retry after 32,768 deliveries, and that retry then fails as `forgotten`.
- **Cost.** A retry behind over 32,768 deliveries of its pair fails as `forgotten`, even if it never arrived.
- **Test.** `scenarios/frozen-floor-stops-backlog` and `TestUnresolvedMessageDoesNotBlockALongBacklog`.
