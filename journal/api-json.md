# JSON on the API's hot path

**Problem.** A message costs the relay one decoded send line and four encoded lines: its result, and the `sent`,
`message` and `delivered` events. The whole relay has about 20 µs a message, of which the API's share was set at 3 µs.

## Libraries

One in-process run each, one core, a 400-byte ASCII body, on a shared AMD EPYC machine at load average 12.
Nanoseconds, with allocations in brackets.

| Library | Decode a send line | Decode an event | Encode an event |
|---|---|---|---|
| encoding/json | 8,495 (10) | 9,674 (10) | 2,970 (2) |
| go-json-experiment/json (v2) | 2,216 (3) | 2,776 (3) | 2,913 (1) |
| goccy/go-json | 1,027 (5) | 1,390 (6) | 971 (1) |
| bytedance/sonic | 1,005 (2) | 1,566 (2) | 1,282 (3) |
| segmentio/encoding | 767 (5) | 1,037 (6) | 537 (0) |
| **segmentio/encoding, strings alias the input** | **395 (0)** | **593 (0)** | |
| go-faster/jx, field by field | 572 (0) | | 746 (0) |
| append with jsontext.AppendQuote | | | 829 (0) |
| **append with segmentio's AppendEscape** | | | **370 (0)** |

The first four encoders allocate their output, and the rest append to a reused buffer. With the standard library, one
decode and two encodes alone take 14 µs. The expectation was that hand-written field-by-field decoding would win; it
lost to segmentio's reflection-built decoder, so the request types stay plain structs that client and server share.

Events are appended directly from the relay's own type. Going through `client.Event` would allocate the ID and body
strings, and segmentio cannot omit a zero time. A fuzz test compares this encoder with the struct's tags.

## What the fast decoder gets wrong

Found by feeding it odd input before adopting it:

- It decodes `"\ud800"` as U+FFFD, which would alter a message silently. Unpaired surrogates and invalid UTF-8 are
  checked separately and get 400.
- Its type errors quote the rest of the input: `{"to":1,"token":"secret"}` put the token into the message. A rejected
  line is decoded again by encoding/json, only to word the error.
- It ignores `omitzero`, so the types that it encodes use `omitempty`.

## Result

`GOMAXPROCS=2 go test ./internal/api -run xxx -bench . -count 3`: two real processes over loopback, a backend that
stores nothing, user plus system time per message. The machine's load average was above 130, so these are likely high.

| | Server, µs | Client, µs |
|---|---|---|
| Streams, batches of 256 | 4.7, 4.5, 4.0 | 8.3, 7.9, 7.2 |
| Streams, batches of 16 | 10.5, 12.1, 17.8 | 13.6, 14.5, 18.9 |
| Streams, one message at a time | 76, 75, 88 | 76, 76, 94 |
| Single requests, without events | 99, 105, 117 | 116, 128, 131 |

The 3 µs target was not reached in these runs. Small batches are dominated by a fixed cost per batch, presumably system
calls and wake-ups, and not by JSON. The client copies each line once (4 allocations and 1.5 KiB a message), so that
callers may keep an event's strings; aliasing the read buffer was rejected as unsafe in a public package.
