# Importing the graph

## Speed

The target is 60 M CSV rows in 60 s on 4 cores. Figures are from real processes pinned to 4 cores of a shared, busy AMD EPYC
virtual machine, with a 1.0 GB file and 2 M accounts. The runs were not alternated; the second and third version ran at the same
time on different cores, on two files of equal size.

| Version | Wall time | CPU time |
|---|---|---|
| Parse and look up handles on one goroutine | 90 and 92 s | 94 s |
| **Parse on one goroutine, and look up batches of 65,536 rows on all cores** | 41, 43 and 48 s | 91 to 97 s |
| The same, with the counting sorts split by row range | 41 s | 111 s |

The guess was 100 ns a map lookup, and so 20 s in all. The profile showed 56 s in `mapaccess2_faststr`, against 10 s for reading
and splitting lines. A lookup misses the cache on the control word, the slot and the key's bytes in turn, and serial code cannot
overlap those. Batches are read-only and so need no lock; unknown handles are added serially after each batch.

Splitting the counting sorts gained nothing, because every worker scans and maps all pairs. It was reverted. The next step would
be a table with inline keys, which has one miss instead of three; the target did not need it.

With `--test-keys`, the 2 M key derivations cost about 50 s of CPU, and the total went from 111 s to 59 s. 120 M rows took 109 s and
3.0 GiB while the machine's load average rose past 100.

## Input forms

The rule: accept a form if it has one meaning, and otherwise stop and name the line. Testing 187 mechanically generated variants of
four sample files (other encodings, separators, titles, number formats) found these faults in the first version:

| Variant | Was | Now |
|---|---|---|
| A handle with a decomposed accent | silently a second account | normalized to NFC, also in `FindHandle` |
| An `id` saved as `17.0` or `1.2E+17` | silently another identity, which would orphan the mailbox | an error |
| An empty accounts file, as a failed export leaves | silently dropped every key, stake and id | an error |
| A two-word title above a tab-separated SNAP list | rejected | skipped with a warning |
| `Alice` and `alice` | two accounts, silently | two accounts, with a warning |

Left as they are: `1,200`, `1.200` and `1.200E+03` are rejected as stakes, since the first two depend on the locale and the last may
have lost digits. A `Total` row in the accounts file becomes an account without a key or follows, since that is a legal handle. For
the same reason, handles that differ by a full stop or by full-width letters stay distinct.
