# Disk calls that leave the runtime asleep

**Problem.** A quiet relay pays for wake-ups. Since no disk call may block a step, each commit started two goroutines, for `io_submit` and for the
commit mark, and made ordinary system calls. Each of those wakes the runtime's monitor thread, which then polls until the process is idle. In a profile
of 32 quiet relays, that thread took 17% of the CPU, waking it 2.5%, and growing the new stacks 2.3%.

All figures are from real processes.

## The regression after 6b503134

Timings were too noisy to bisect, so three meshes ran side by side while tracepoints counted their system calls. Counts repeat within 2%.

| Relative to 6b503134 | Context switches | `nanosleep` of the monitor thread | `futex` |
|---|---|---|---|
| e379b46e | 1.12 | 1.26 | 1.10 |
| That, with a raw `statfs` | 1.01 | 0.94 | 0.96 |

The cause was the measurement of free space (9bdad4fc). To survive a slow NFS server it had moved to a goroutine, which the step awaited with a runtime timer,
twice a second. A file system whose type is known to answer from memory is now asked directly. The timer, the coordinator and the engine add no call. The
check of the volatile marks' directory added two calls to each mark, but no wake-up.

`perf` had shown no symbols because the launcher runs a temporary copy of the program. Its addresses are offsets in that file.
