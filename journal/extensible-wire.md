# Wire version 3: the last common upgrade

## Problem

Relays of different wire versions cannot link, so each new version asks 40,000 volunteers to upgrade on one day. Version 2 avoided that by
hiding additions where the earlier program would not look: two flags and a retention in the high bits of the attempt count, a prefix
"kind" before a message, frames told apart by their size, and a second query for peers that would discard the first. Each trick needed a
mixed-version scenario, and six of those were still failing or had needed a fix of their own. Groups, several recipients and tentative
forwarding all need more fields.

## What a later release must be able to add

Reading every decoder showed four different situations, and no single mechanism fits them all.

| Where | Who must understand it | Can the sender ask first? |
|---|---|---|
| A frame on a link | the peer | yes, in the handshake |
| The header of a routed packet | every transit relay, or none | no |
| A sealed request or answer | the recipient's relay | not for a first message, whose home is unknown |
| A message's content | the recipient's relay, also after it is stored or moved | no |

## Options

| Option | Assessment |
|---|---|
| Protocol Buffers everywhere | Unknown fields are skipped for free, but there is no "must understand", every hot frame pays a tag for each field, and about 70 decoders would be rewritten. Not measured. |
| Ignore trailing bytes | Free, but useless for the frames that end in a payload, which are the important ones. Two independent changes also collide on the same position. |
| A field list in every frame | One byte a frame, and an edit of every decoder. |
| **One envelope in the transport, and a field list in the three end-to-end packets** | Chosen. A frame without fields costs nothing, and no protocol's decoder changed. |

The lowest bit of a field's key says whether it may be skipped. That is the only rule, and it is the same at all four places.

## Decisions

- **A refused message is barred, like a blocked one.** The first draft answered `unsupported` straight from the decoder. That is a wrong answer:
  the message may have been accepted before the recipient moved to an older relay. The refusal therefore comes after deduplication, advances the
  watermark so that the pair's next message passes, and becomes `lost` inside a gap of the recipient's memory.
- **An unknown kind of request has a verdict of its own.** Reusing `unsupported` would have said "never in the mailbox" about an ID for which
  nothing was barred.
- **An unknown verdict counts as `busy`.** The sender then retries to the deadline and reports `unknown`, which is true whatever the verdict meant.
- **Transit relays pass on unknown services and flags.** Otherwise a new service would work only once every relay on the path had it.
- **Optional fields of the content are stored.** A relay that is upgraded later can then show them.
- The rewind, the fence pass and a short key retention became ordinary fields, so the mechanism is in use and cannot rot unnoticed.

## Cost

A message has 3 more bytes (two for its flag and field list, one in the routed header), and a handshake 8 more. No time was measured for this change alone.

## Test

`later-release-works-with-this-one` builds the programs again with `go build -overlay` and ten changes, one for each extension point, and runs three
relays of each build as one mesh. Its first run failed: `epoch` and `replica` counted unknown kinds as malformed, which would have raised alerts during every upgrade.

## Scenarios that changed

A mesh of two wire versions is two meshes, so the mixed-version scripts could not stay as they were.

| Script | Now |
|---|---|
| `upgrade-after-long-outage-repeats-key`, `-earlier-sender-repeats-key`, `-short-retention-gives-false-delivered`, `-idle-pair-forgets-key-long-after-upgrade`, `-offline-recipient-refuses-auto-retry`, `-old-sender-auto-retry-refused`, and the four of the shard search | The earlier release writes the same data, and all relays are then upgraded together. The assertions are unchanged. |
| `upgrade-expired-key-is-forgotten` | Likewise, and it passes: its failure needed a recipient that did not restart. |
| `upgrade-restarted-sender-forgets-expired-key`, `-earlier-release-imports-later-export`, `-earlier-release-shards-become-both-replicas`, `-filtered-peers-disable-udp`, `-restart-returns-to-left-epoch`, `-slow-clock-resolves-passed-handle` | Deleted. Each needed a linked peer of the earlier release, and checked no stored data. |

The general scripts now also start from 6b503134.

## Independent check

| Attempt | Result |
|---|---|
| A relay on the path reports a failure that a later release has added | **A trace panicked,** because it indexed the table of names with that value, which any transit relay chooses. It is now `unknown`. Delivery was not affected. |
| 60 messages of one pair, a third with a required field and some of 16 KiB, with and without `auto_retry`, under 20% loss and a kill of the recipient's relay | The others arrived once and in order, and each of those failed once as `unsupported`. |
| An account with a stored message that has a required field moves from the later release to this one | The message is shown, because only its arrival checks the field. So the release that first assigns a required field of the content must also raise the version of the records, which makes this one refuse the export. |
