# Overlapping the sender's commit with forwarding

## Problem

Since [an unsaved send could arrive](bugs/deduplication/unsaved-send-arrives.md), a message left only after its sender's commit. With 40 Zipf relays 80 ms apart that raised
the p50 from 152 to 266 ms and the p99 from 302 to 406. The floor, with both commits in parallel, is 120 ms for one hop and 240 for four.

The protocol is in [the manual](../docs/design/delivery.md#tentative-messages).
