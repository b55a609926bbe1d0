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

At 0a03c671, `relay/meshtest` and `sim` took 496 s and 499 s side by side on two cores that other work also used, with 424 s and 432 s of CPU time.
7e73b8d7 split them too. The group, move and late-tail tests stayed together, because they share most of their setup.

| Package, at 7e73b8d7 | On two reserved cores, one run | CPU time |
|---|---|---|
| `relay/meshtest` | 127 s | 219 s |
| `relay/meshtest/timing` and `relay/meshtest/storage`, together | 75 s and 80 s | 73 s and 80 s |
| `sim/sweeptest` | 131 s | 238 s |
| `sim` and `replica`, together | 119 s and 155 s | 116 s and 169 s |

All packages together take about 2,500 s of CPU time. `console/browsertest` is now the nearest to the timeout: it took 530 s beside
other packages on two cores of a machine with a load of about 100. Every package has run on two cores, but not all in one command.
