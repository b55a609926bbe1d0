# Tests within the default timeout on two cores

`go test ./...` runs two packages at a time there, and gives each 10 minutes. `api/endtoend` exceeded that with Chromium installed. `lab/faulttest` took 476 s alone, and timed out beside it.

More parallel scenarios would not help, since the fault tests need 440 s of CPU time, and would change what their relays get. So both were split, and no test, limit or seed changed.
The cost is that their harnesses now export their names.

| Package | On two reserved cores, one run | CPU time |
|---|---|---|
| `api/endtoend` | 263 s | 163 s |
| `console/browsertest` | 228 s | 309 s |
| `lab/faulttest` and `lab/faulttest/network`, together on the same two | 211 s and 194 s | 191 s and 193 s |
| `lab/faulttest/storage` | 114 s | 116 s |

The mesh tests then took 363 s of CPU time, and are the next to split. The whole command was not run on two cores.
