# `accept-data-loss` with a wrong clock lowered the generation

- **Found by** an independent test of the operator's tools, as a lead.
- **Symptom.** The relay started below its last generation, and exited when a witness returned. Recipients order sends by generation too.
- **Cause.** With no replica or witness, only the calendar bounds the generation, and the relay used its own clock.
- **Fix.** A start that accepts a loss uses its peers' time if that is later. It needs two peers that agree.
- **If the lost run's clock was fast,** no reachable relay knows its generation, and the relay took a returning witness for proof of a second process. It now restarts by itself if that membership knows nothing of its data loss. It continues the returned log above that generation, and its own records are a late tail. A second process from an old backup looks the same, and is then the one that exits.
- **Open.** If only a witness returns, the restart waits for the lost replicas, or a second `accept-data-loss`. Keeping its own log instead would let a cursor of the lost run skip the events since the loss, whose stamps are lower. A fixed margin would cover only smaller errors, and would add up with each loss.
- **Cost.** After a lost run with a fast clock, the relay's accounts wait for one more start, and get the records since the loss as a late tail. That wait was not measured.
- **Test.** `meshtest.TestDataLossWithoutAWitnessLowersNoGeneration`. `fast-clock-needs-second-data-loss` is an expected failure.
