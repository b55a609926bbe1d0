# Two peers' filters kept a healthy relay off UDP

- **Found by** an independent test of [the test of datagram sizes](lost-large-datagrams-stall-links.md), which caused it.
- **Symptom.** A relay whose only upgraded peers dropped long datagrams blamed its own network. Without TCP it was not ready 80 s after they had stopped.
- **Cause.** Only a full-size echo ended the finding, and earlier versions send none.
- **Fix.** The finding also ends 35 s after the last echo. While such peers are its only upgraded ones, the relay still cannot tell their filters from its own, and uses TCP.
- **Cost.** A relay whose own network is the filter tries UDP again if no peer has echoed for 35 s. The resulting stall was not measured.
- **Test.** `scenarios/upgrade-filtered-peers-disable-udp`, which fails without the fix.
