# Delivery could take 17 s after a network-wide outage

- **Found by** `scenarios/network-wide-outage-recovers`, in a run of CI on a loaded machine.
- **Symptom.** All messages arrived, but 17.3 s after the outage's end. The limit is 15 s. Thirty further runs took 2.2 to 8.6 s.
- **Cause.** That run left no trace of its links; this cause gives the same delay in simulation and on real processes. During the outage every relay falls back to TCP, and a repeated SYN can open a link before UDP does. The accepting relay then knows the peer by its TCP source port. Once it had taken a gateway, it sent that link's packets through the gateway to that port, by UDP. Every second probe used the right port, so the link stayed up, but receipts are not retransmitted. The link was also silent at times, so requests were reported as queued, after which the sender pauses for 12.5 s.
- **Fix.** A relay answers on an accepted connection while it is fresh, with or without a gateway. After that it gives the gateway the peer's advertised port. No cost is known.
- **Test.** `TestNetworkWideOutageRecovers` has five seeds that take 15.4 to 17.8 s without the fix. Of 1,200 seeds, 5 took over 15 s before it; of 3,200, none took 6 s after it. `scenarios/accepted-tcp-link-loses-receipts` builds that state on real processes. Its slowest receipt took 4.6, 5.1 and over 15 s without the fix, and 1 s in three runs with it. The first script is unchanged.
- **What failed.** The back-off after a report of absence was suspected, but the slow seed that was traced has no such report. The simulator showed nothing until its TCP dials could succeed late.
