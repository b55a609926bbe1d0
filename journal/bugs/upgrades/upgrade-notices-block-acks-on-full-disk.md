# After an upgrade on a full disk, notices block acknowledgements

This bug is **open**.

- **Found by** a review of [the fix that lets such a relay start](upgrade-notices-exceed-full-disk.md).
- **Symptom.** An earlier release admitted 12,000 messages, and was upgraded on a full disk. After their notices, acknowledgements get 503 until the disk has space. 748df51 answers 503 too without the upgrade.
- **Cause.** That release allocated no room for notices. Those that do not fit wait in the log's one queue, and an acknowledgement would be behind them.
- **No complete fix exists.** A 200 needs a durable record, and the earlier release can leave any amount of room, down to none. Acknowledged events free no segment before that record is committed, and the other files of the data directory are the epoch in use and other relays' logs.
- **Not attempted.** Notices could be kept outside the log, so that acknowledgements get whatever room there is. Events are read by log position, so that needs a second store for them. Giving the notices later instead would break their deadline.
- **Test.** `scenarios/upgrade-notices-block-acks-on-full-disk` is an expected failure.
