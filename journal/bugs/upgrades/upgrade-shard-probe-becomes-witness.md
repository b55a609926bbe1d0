# A shard probe was named as a witness, and blocked a start

- **Found by** an independent check of the record under load with mixed versions. [The search for shards](upgrade-restore-on-new-address-loses-shard.md) caused it.
- **Symptom.** After a power loss, a relay waited without end for a witness at a port of no relay.
- **Cause.** A peer with a vacancy named the probe as soon as its link was up. A departed witness is dropped only after a timeout, and the power failed before that.
- **Fix.** The probe's first frame says that it will be no witness, which 748df51 understands too.
- **Cost.** None known.
- **Test.** `scenarios/upgrade-shard-probe-becomes-witness`, which failed 4 of 4 runs without the fix and passed 6 of 6 with it.
