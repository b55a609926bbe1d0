# The first start generates the relay's key

## Problem

`init` generated the key. After a reboot, or a copy to the server, the first start then waited for replicas that did not exist, and the
only way out was `accept-data-loss`. That also gave every account a `data_loss` event.

The wait was right: such a directory is bit for bit a backup from after `init` of a relay that has run since, and
[starting it served an old log](confirmed-failovers.md#four-more-ways-to-an-old-log).

## Options

| Option | Verdict |
|---|---|
| Start after a timeout | Wrong answers whenever the replicas are paused. That was 1e01e7e. |
| Start if the directory hosts no account | If an operator restores the wrong backup, the empty run supersedes the real log. |
| A flag, `relay --first-start` | It stays in the service file, and then applies to every restore. |
| Repeating `init` renews the evidence | Entry-point scripts run `init` before every start. |
| **Generate the key at its first use** | Chosen. A directory without a key has no log, and no account to answer for. Clones of one image also get distinct keys. |

`account create` on a stopped relay generates the key too. Otherwise a restore of that directory would serve the account from a new, empty log.

## What remains

A key that is copied, or whose machine reboots, before its first commit still cannot be told from a backup: for example the first relay of a
network, before a second exists. `confirm-first-start` ends that wait without an event. It is a request to the running relay, so it cannot persist
in a configuration. It is refused if the log or a replica shows a commit. If it was false anyway, the returning replicas cause `data_loss` and a late tail
(`TestFalseConfirmationOfAFirstStartIsRefusedOrReported`). For that, such a start now takes its generation from the calendar after a reboot too.

The price: `init` no longer prints a relay ID, and a backup from before the first start is only the settings. A missing key is an error if either directory
has been used. An independent check found that the data directory was ignored at first, and that a kill in the milliseconds between the key and its stamp also needs the confirmation.
