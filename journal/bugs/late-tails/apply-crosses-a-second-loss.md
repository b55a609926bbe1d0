# After two losses, `quarantine apply` gave a creation what another had written

- **Found by** an independent random test on processes, [repeated at 7f7df930](../../owners-in-late-tails.md#random-runs-on-processes).
- **Symptom.** A restored creation got the token of its revived predecessor, the block of its deleted successor, or the withheld message of one that had moved away. The list gave no warning.
- **Cause.** A record counted as that of the nearest home record. That holds only within one branch of the log, and a later branch need not have a home record of its own.
- **Fix.** [What follows another loss is not proven](../../owners-in-late-tails.md#branches). Its messages cause the warning, and without one its tokens and settings are omitted.
  A lost quarantine's decided entries still show that their creations existed.
- **Cost.** An account's second loss writes one decided entry. An earlier release stores and ignores it. If the relay knows two creations, a restored one that was itself served between the losses can lack the settings of that time.
- **Test.** `meshtest.TestAppliedCreationGetsNoTokenOfTheRevivedOneAfterTwoRestores`, `TestAppliedCreationGetsNoBlockOfItsDeletedSuccessor` and `TestQuarantineWarnsOfAMessageThatAnEarlierTailWithheld` were expected failures.
