# Bounds for descriptors and for requests without a token

Two gaps remained after [api-limits.md](api-limits.md). Both tests below run real relays, and were also run with the fix disabled.

## Descriptors

Clients left the relay a sixteenth of its limit and 384 descriptors a shard. But each log segment held two for as long as it existed, so a large
log, or other relays' logs, could exceed any reserve. With 16 KiB segments and a limit of 640, deliveries stopped.

| Option | Fault |
|---|---|
| Count the open files, and evict clients as the logs grow | It couples the disk to the API, and the logs alone can still reach the limit. |
| Treat `EMFILE` as a full disk | A peer's log could then stop the relay's own. |
| **Keep at most 96 files of a directory open, and reopen the others** | Chosen. The reserve becomes a sum of bounds. |

A descriptor is held only during one system call, and the kernel keeps the file of an asynchronous write, so waiting for a free one cannot deadlock. `Remove`
opens its file first, because the last close frees the blocks and must not run under the shard's mutex.

The search for other unbounded users found one: `http.Transport` keeps an idle HTTP/2 connection to every push host, whatever `MaxIdleConns` says (from reading its source).
The pusher now dials at most 80. The remaining 64 for listeners, locks and transfers in progress are counted from the code, not enforced.

## HTTP/2

One connection can hold 250 requests by granting no flow-control window, and 1 MiB of their bodies. Under a cap of 512 MiB, a relay stopped serving before a hundred such connections were open.
A valid token does the same, since `net/http` writes a short response after the handler, and so after the account's charge, has ended.

| Option | Fault |
|---|---|
| Fewer streams for each connection | It only divides the product, and slows application servers. |
| Flush inside the handler, so that it can count | The end of the stream becomes a further frame and write for every request. |
| Refuse new requests at a limit | Those who stall keep the whole pool. |
| **Count each stream until it ends, and close the connection that has had an excess longest** | Chosen. Two requests a connection are free, so a stalled relay closes no phone. |

The request's context ends before its stream does. Only the deprecated `CloseNotify` reports the latter. Under the same load the relay now grows by less than 96 MiB.
