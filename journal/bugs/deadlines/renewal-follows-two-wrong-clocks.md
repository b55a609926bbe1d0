# One renewal let two wrong clocks replace a majority of right ones

- **Found by** an independent test of the fix for `bug-stale-clock-samples-delay-notice-after-move.md`.
- **Symptom.** Two of seven peers were 20 s fast, and a relay reached only them during an export. The notice came after 56 s, with a timeout of 40 s.
- **Cause.** A renewal deleted each earlier sample that contradicted the consensus of its answers, however few they were.
- **Fix.** A renewal deletes no sample. If its answers agree on another time than all samples do, and one of those clocks has stepped, the relay cannot know whether the absent peers have stepped too, so the offset is unknown.
- **Cost.** After a common step, the samples of peers that have left keep the offset unknown until newer samples outvote or evict them, or the relay restarts. It asks its peers every minute meanwhile.
- **Test.** `scenarios/renewal-follows-two-wrong-clocks`, `TestSteadyWrongClocksDoNotOutvoteAbsentPeers` and `TestSamplesOfAbsentPeersDoNotOutvoteARenewal`.
