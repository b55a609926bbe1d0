# Strangers, requests and ephemeral messages

**Problem.** A trial as an app developer found that events did not mark strangers, that with `accept: "followed"` the answer to one's own message failed as
`blocked`, and that `stranger_quota: 1` let 10 of 10 messages through to a client that was online. Twenty typing indicators became twenty stored messages.

## Who was written to

Nearly every account writes to someone that it does not follow, so this list is on the path of every message and in every checkpoint.

| Option | Verdict |
|---|---|
| Add each recipient to the allow list | Unbounded: 16 bytes of memory and a record of about 100 in each checkpoint, for good. |
| Only while the account restricts strangers | Free by default, but the answer to one's own message would be marked, and switching later would refuse it. |
| A ticket in the message, which the answer returns | No state at the sender, but the other relay forgets a pair after an idle hour. |
| **The last 512 strangers, as 8-byte prefixes; 2,048 for an account that restricts them** | Chosen. One record appends and truncates, and also restates the list. |

The same record counts requests: it appends the sender once for each. So a flood of 2,048 requests gives an earlier stranger 10 more, and nothing else grows.

**It costs a little.** Real processes, 12 relays on four cores, 8,000 messages a second, against the same commit (cb516f4f) without the marks and the list, five
alternating runs: 4,049 to 4,240 messages a CPU-second against 4,219 to 4,326, which is 1.6% in the medians. p50 was 176 to 178 ms against 174 to 184. In the
engine alone the lookups are 4.4% of the profile. They were 5.6% while the list was in the account's settings, which no prefetch covers.

## The quota

Keeping a second count for each pair would add durable state. Instead, a pair that has reached its quota counts its entries on the shorter side of the highest
acknowledgement. With one device, or one that is current, that side is empty or nearly so.

## Events that old clients must survive

| Event | Risk | Choice |
|---|---|---|
| `token_created` | A script creates a token, and expects its first event to be a message. | The new token does not see its own. |
| An ephemeral message as a `message` with a flag | An old client shows "typing" as text. | It has its own type. |
| An event without a cursor | The released `Follower` stores each event's cursor, and would start again from its last acknowledgement. | It repeats the previous cursor. |

`inbox --follow --all --ack` of 6b503134 passed both events against a new relay, and then showed the next message.
