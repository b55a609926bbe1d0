# Delivery once took 17 s after a network-wide outage

- **Found by** `scenarios/network-wide-outage-recovers`, in a run of CI on a loaded machine.
- **Symptom.** All messages arrived, but 17.3 s after the outage's end. The limit is 15 s.
- **Cause.** Unknown. Thirty further runs took 2.2 to 8.6 s, and thirty of 38b4852 took 2.3 to 8.4 s.
- **Fix.** None yet, so there is no cost.
- **Test.** That script, unchanged. No expected failure exists, because no trigger is known.
