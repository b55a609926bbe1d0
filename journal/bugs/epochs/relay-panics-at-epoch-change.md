# A relay could panic after an epoch change

- **Found by** a tester of late tails, whose random runs lost a relay before their first fault. Two earlier runs in which a relay had stopped answering, and whose logs were not kept, may have had this cause.
- **Symptom.** A relay with several accounts ended with a nil dereference in `farLinker.awaitsReturn`, without any fault: in 4 of 7 runs of the tester's two scripts. dc4c931b passed 3 of 3.
- **Cause.** A far band can contain a hosted account, whose entry has no host. 0291d4d6 added the rule for mass failures, and read the host before the test of the entry's flags that had guarded it. No test of the overlay, seed of the simulator or run on many machines had reached that case.
- **Fix.** A hosted account awaits no return. The other uses of a host that were added since dc4c931b test for one first.
- **Test.** `overlay.TestBandWithAHostedAccountIsNotReserved` panics without the fix. The tester's scripts passed 3 of 3 with it.
