# Ambiguous input: proxies and CSV files

**Cause.** The program guessed what its input meant: whether a proxy was present from its headers, and what a row or a time in an export meant
from its form. A proxy can leave no trace, and a local time repeats every autumn.

**Rule.** Accept only what is right under every reading, and otherwise refuse with the cause.
[A send stream accepts no line that a proxy may have damaged](../../send-streams-behind-proxies.md), whatever its headers say. The importer
[refuses ambiguous exports](../../import-ambiguity.md), which now includes times without a zone. Metrics without a token have their own listener.

**What remains.** One explicit error: a long `wait` behind nginx's default timeout.

<!-- The rest is generated by: go test ./internal/manual -update -->

## Entries

- [/metrics is public behind a loopback proxy that leaves no trace](metrics-public-behind-proxy.md)
- [A Go program's idle stream had lost lines confirmed](idle-go-stream-confirms-lost-lines.md)
- [A Sender behind a proxy never sent again after a long outage](sender-never-recovers-behind-proxy.md)
- [A Sender behind nginx saved nothing on a slow uplink](sender-batch-times-out-on-slow-uplink.md)
- [A Sender no longer fell back to batches](sender-never-falls-back-to-batches.md)
- [A `submitted` time without a zone can bring back a replaced key](zoneless-submitted-revives-replaced-key.md)
- [A changes file with a misnamed column removed an account](change-file-without-value-column-removes-account.md)
- [A damaged gzip header stopped `graph apply`](damaged-gzip-requests-file-stops-graph-apply.md)
- [A deleted account's enrolment row stops the import once its handle is reused](deleted-accounts-enrolment-stops-import.md)
- [A follow between the users Source and Target stopped the import](follow-between-header-names-stops-import.md)
- [A later header became a follow](later-header-becomes-follow.md)
- [A long poll of over 60 s got 504 behind nginx](long-wait-fails-behind-nginx.md)
- [A message in the line of the nonce was discarded](nonce-line-discards-its-message.md)
- [A padded handle took over another account](padded-handle-takes-over-account.md)
- [A proxy without forwarding headers dropped subscriptions silently](proxy-drops-subscriptions.md)
- [A proxy's 404 failed the messages of a Sender that had used only its WebSocket](proxy-404-fails-socket-only-sender.md)
- [A proxy's 500 or 52x was final for the Go client](proxy-error-ends-go-client.md)
- [A proxy's own 404 during a restart ended a Follower](proxy-404-ends-follower.md)
- [A row with a quotation mark passed the check for ambiguous comments](multiline-row-passes-comment-check.md)
- [A second header dropped the enrolments below it](later-header-drops-enrolments.md)
- [A second header was still imported as data](later-header-swaps-ids-or-columns.md)
- [A second header with an ignored column gave wrong ids](later-header-with-ignored-column-swaps-ids.md)
- [A second header with other names was imported as data](later-header-with-other-names-swaps-ids.md)
- [A state column and a user named src still stopped the import](follow-state-looks-like-second-header.md)
- [A stream that started with blank lines and did not wait had lost lines confirmed](blank-lines-without-waiting-confirm-lost-lines.md)
- [A table's ruler was imported as an account](table-ruler-becomes-account.md)
- [A user's row stopped the import as a second header](user-row-looks-like-second-header.md)
- [An id in scientific notation became another account](rounded-id-changes-account.md)
- [An id with an unsigned exponent became another account](unsigned-exponent-changes-account.md)
- [An import without `--previous` removed every sign-up](import-without-previous-removes-sign-ups.md)
- [An unnamed column corrupted the handles of an accounts file](unnamed-column-corrupts-handles.md)
- [Any revision bypassed the check for lost sign-ups](applied-requests-disable-sign-up-guard.md)
- [Behind Caddy, a chunked send stream confirmed lines that were never sent](chunked-stream-behind-caddy-confirms-lost-lines.md)
- [Behind a half-duplex proxy without forwarding headers, a send stream confirms lost lines](chunked-stream-behind-headerless-proxy-confirms-lost-lines.md)
- [Behind nginx, a console on a slow downlink never loaded its mailbox](console-page-times-out-behind-nginx.md)
- [Foreign delimiters became part of handles](foreign-delimiters-enter-handles.md)
- [One blank line before a batch still lost lines behind Caddy](keepalive-before-batch-confirms-lost-lines.md)
- [One listed user hid a second header](listed-handle-hides-second-header.md)
- [The console stopped receiving after a proxy's 404](console-ends-at-proxy-404.md)
- [The importer skipped a row whose extra first column starts with `#`](extra-first-column-drops-rows.md)
- [Two quotation marks in an unquoted TSV hid the rows between them](unquoted-tsv-swallows-rows.md)
- [Two submissions in one second stopped publishing](tied-enrolments-stop-publishing.md)
- [Unix times in different units let a replaced key win](submitted-in-different-units.md)
- [`account create` trimmed a listed handle](create-trims-listed-handle.md)
