# After a long partition, recent sends stay `unknown` for good

- **Found by** a developer, from a lead of an independent test of the core.
- **Symptom.** A message that was saved seconds before a partition ended, and never arrived, was settled as `forgotten`. Its retry failed likewise. A new message was delivered. No answer was false.
- **Cause.** Timestamps are ordered by epoch first. The sender's side stayed in an old epoch, while the recipient's relay dropped another sender's idle pair of a later one. Its horizon then covered all of the old epoch. That takes over an hour by default.
- **Open.** No fix was built. The relay keeps nothing about a dropped pair, so it cannot tell this message from one that it delivered and forgot. Comparing calendar times across epochs would tell them apart only if no sender's clock has stepped, and would otherwise give a false `no` or a duplicate. Keeping a horizon for each sender makes the state unbounded; one for each hash of senders would only make the case rarer.
- **Test.** `scenarios/long-partition-leaves-sends-forgotten`, an expected failure.
