# Whole relays in virtual time

## Problem

Accounts, tokens, moves, shards and restores were tested only by 529 Python scripts with real processes. They took 21,700 s of process
time, most of it waiting for timeouts, and CI took 28 minutes. `go test ./...` skipped them. The simulator has virtual time, but neither
the API nor the account store, and it does not run package `relay`, where most of those bugs had been.

## Decision

`relay.Platform` supplies what a relay takes from its machine: clocks, sockets, directories, the boot ID and volatile marks, and the epoch
loader. `relaytest` implements it inside a `testing/synctest` bubble, and drives unmodified relays through the HTTP API, the Go client and the
command line. Production code has no branch for tests. The command line moved to `internal/command`, so that a test can call it.

| Question | Choice | Rejected |
|---|---|---|
| Files | Real files in a tmpfs, behind a `disk.Directory` whose writes complete on a virtual timer | `disk.Memory` covers only logs and registers, while the account store, the epoch cache and backups use paths. `disk.OS` waits for the kernel's asynchronous I/O outside the bubble. |
| TCP | A dialer in the context, and `client.Options.Dial` | The context alone: a `Follower` and a `Sender` dial from their own contexts. |
| A kill | Cut the relay off from its platform, let it unwind, and undo the writes of the unwinding | A goroutine cannot be killed, and a plain cancellation records a clean shutdown. |
| A pause | Freeze the relay's clock, and hold its I/O | Blocking its goroutines needs hooks in production code. So the timeouts of its HTTP servers still run. |
| Mutexes across a commit | `commitMutex`, a channel | A wait for a `sync.Mutex` is not durable blocking, so the commit's timer never fires. |
| The calendar | The bubble first sleeps until the real date | It starts in 2000, while files get real modification times. |

Tests use one embedding worker, because the pool's workers spin. A watchdog prints all stacks if virtual time stands still for a minute.
The race detector of Go 1.26 crashed on channels of expired timers in a bubble, so the in-memory connections use `time.AfterFunc`.

## Porting a script

A script was deleted only after its port had failed without the fix. The first plan was to revert each fix's commit, but most no longer
revert cleanly. So a mutation disables the fix's mechanism in the current code, which is not always the historical bug. All mutations were compiled into one
binary and selected at run time, and each ran three times.

The check found a fault in the harness: its dial errors lacked `Op: "dial"`, so the client took a refused connection for a request that may
have been sent, and a mutant survived. It also rejected eight ports, mostly of slow clocks at a start and of restored shards, that no mutation of
their own fix broke reliably. Their scripts stay. They were not run under those mutations, and may be as insensitive.

## Results

A test of four relays with a minute of faults takes about 0.25 s. The ports replaced 151 scripts and 6,800 s of process time. With about nine tenths of them, their package
took 75 s on two cores of a loaded machine.

Running thousands of relays in one process exposed three leaks, which a process exit had hidden:

- The bulk server stayed open after its listener had failed.
- An API request with an unread body outlived the server.
- A closed epoch service never unmapped its epochs, so 15 runs of the suite reached `vm.max_map_count`.

## Cost and limits

A clock read through the platform took 106 to 120 ns, and 97 to 123 ns before (five runs each, on a loaded machine). Throughput was not measured.

Keys and goroutine scheduling are not seeded, so a failure does not replay; it prints every relay's log instead. Restored memory, NAT, IPv6,
DNS, push services, proxies and blocking reads are not emulated, and a full disk does not affect the account store or the epoch cache. Scripts still cover those.
