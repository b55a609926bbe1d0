# An automatic retry from before the upgrade was seen twice

- **Found by** a developer, as the limit of [an earlier fix](upgrade-retry-repeats-in-recreated-account.md).
- **Symptom.** 748df51 saved a message with `auto_retry`, which was read, and its receipt was lost. Once its epoch was dropped, a recipient that had been created again got a second copy.
- **Cause.** Such a message names no key. Without its epoch the recipient could not tell whether it was meant for a lost one, and accepted it.
- **Fix.** The recipient accepts it only on evidence that it existed then: 748df51 stored the epoch of each account's first request. Otherwise the message ends as `forgotten`.
- **Cost.** An account that was not created again refuses it too, if it had received no request under 748df51 by the message's epoch. Its sender gets a notice, and must send a new message.
- **Limit.** An export merges the epoch of its relay's data loss into that field, so after `accept-data-loss` and a move the evidence can be false.
- **Test.** `scenarios/upgrade-auto-retry-repeats`. `scenarios/upgrade-auto-retry-outlasts-epoch` shows that an established account still gets such a message.
