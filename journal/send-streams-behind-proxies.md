# A send stream accepts no line that a proxy may have damaged

## Problem

Behind a half-duplex proxy, a chunked send stream confirmed lines that were never sent: 249 of 1,000 behind a Caddy without
forwarding headers. Where writes did not end with lines, the halves of two lines formed a message to the wrong account.

Go's HTTP/1.1 server, which Caddy and `httputil.ReverseProxy` use, discards up to 256 KiB of the request when it writes the response
header. The proxy's transport reads the same body meanwhile, so the relay gets a well-formed chunked request with holes.
`ReverseProxy` with `Rewrite` and `SetURL` adds no header and replaces `Host`, so such a proxy is not exotic.

Two earlier fixes ([one](bugs/ambiguous-input/chunked-stream-behind-caddy-confirms-lost-lines.md), [two](bugs/ambiguous-input/keepalive-before-batch-confirms-lost-lines.md)) looked for
signs of a proxy. These two histories give the relay the same bytes at the same times:

1. A direct client writes line 0, reads its result, and writes line 1.
2. A proxied client writes lines 0, 1 and 2. The response starts after line 0, and the proxy discards line 1.

A relay that accepts the second line of history 1 confirms a lost line in history 2. So no fix keeps every direct client unchanged.

## Rule

A line is accepted only if it was read before the first byte of the response was written, or if its client promised, with four blank
lines, to write nothing until the response header had arrived. No header is consulted.

Without the promise the relay submits lines as they arrive and holds their results. It starts the response when the request ends, pauses for
1 s, has 16 MiB of results, or has run for 10 s without a known length. The next line gets 503 with the advice, and the stream ends.
A client that handles a broken stream as documented resends from there. The timers decide how much a stream carries, never whether it is safe.

## Options

Only the chosen one was built. The others were rejected from Go's source and the argument above.

| Option | Why not |
|---|---|
| Read every unannounced request whole, up to 1 MiB | Safe, and one line of code. But an open stream waits 30 s and sends nothing, and a file of over 1 MiB gets 413. |
| Echo a hash or the key in each result | Only new clients would check it, and a joined line is already on its way to the wrong account. |
| Number the lines | Only new clients would, and they can as well write four blank lines. |
| Trust a request whose `Host` is the listener's own address | That is what `SetURL` and nginx send. |
| Stop the discard with `Connection: close` in the response | It is a hop-by-hop header, which the proxy removes. |
| Probe with padding, since a discarding proxy does not read the response | A fast client ends the discard before the probe does, and a direct client that writes first looks like a proxy. |
| A setting that says that there is no proxy | It is wrong from the day on which someone adds one, and the result is silent loss. |

## Cost

| Client without the four blank lines | Before, direct | Now |
|---|---|---|
| Finite request, chunked or of any length | Results as they come | The same results at its end, for up to about 140,000 lines |
| Writes a line and waits for its result | A round trip | 1 s for the result, and a new stream for the next line |
| Writes continuously | No end | Results after 10 s, then 503 and a new stream |
| Waits for the header before its first line | Worked | 503 after 3 s, with the advice |

A finite request through a proxy is no longer limited to 1 MiB. The Go client writes its four lines at once, so it opens a proxied stream 400 ms sooner (calculated).

## Event streams keep the header check

Their commands get no confirmation, a lost `ack` only keeps events, and a cursor is checked against its account. The rule would cost them
every `ack`. So an unannounced event stream is still read whole only if it has a forwarding header. Behind a proxy without one, a chunked
list of subscriptions can lose some; their events stay in the mailboxes.

## Metrics had the same cause

`/metrics` needed no token if a request showed no sign of a proxy. It now always needs one, and `api.metrics_listen` opens a second listener that does not.

## Tests

`TestLossyProxyNeverGetsAnotherLineConfirmed` runs 200 seeded schedules in virtual time, with holes from the start of the response on. Without the hold it fails at seed 0.
`scenarios/chunked-stream-behind-headerless-proxy-confirms-lost-lines` uses Caddy.

## Independent check

Eight writers ran on real processes, through a Caddy without forwarding headers. Each result was compared with the recipient's mailbox.

| Writer | Results that named another line |
|---|---|
| Pauses for over 1 s within a line, chunked or with a length of 1.2 MB | 0 of 88, and 0 of 4; then 503 |
| Writes for over 10 s | 0 of 248. The response then broke off within a line, so the client must resend the lines without a result. |
| Sends `Expect: 100-continue`; starts with three blank lines | 0 of 600 each |
| **Writes four blank lines, and then its messages without waiting for the header** | **249 of 254** chunked, and 0 of 300 with a length |
| **Is idle at first, and writes a blank line every 0.5 s** | **198 of 200** |

The last two make the promise and break it, the second by accident. That is the bound of the rule, and it was not fixed: the relay gets the same bytes from a direct client that has waited.
A delay before the header would catch only writers that are faster than it. The one complete fix is a proof instead of a promise: the response header carries a nonce, which the first line must repeat.
That breaks every client that opens a stream as 6b503134 documented. A writer that cannot wait for the header, such as `curl -T -`, must not start with blank lines.

Through the proxy and directly, `/metrics`, `/v1/status` and the profiler got 401 without a token. The metrics listener served `/metrics`, and 404 for those others.

## The nonce

That bound, and the event streams' exception above, lost data silently, so both were removed after dc4c931b. The response to four blank lines has
`Hypermesh-Nonce`, and the next line must repeat it. A client that knows the nonce has seen the header, and a proxy discards only before it passes the header on.
An event stream without the blank lines is read whole before its response.

| Option for the former framing | Result |
|---|---|
| Accept it after a silent delay, or if the four lines arrive in one read | Either stops one of the two writers above. A writer that is idle for longer passes both. |
| Probe the path with padding after the header | A waiting client writes as soon as it has the header, before it has read the padding, and so looks like a proxied one. |
| Refuse it always | It stops dc4c931b's `OpenSendStream` and `OpenEventStream`, and the streams that an adopted relay of that release forwards. Those wait for the header, and are safe. |
| Refuse it, except from programs that look like those | Chosen at first. They have the `User-Agent` of net/http, write the four lines at once, and write nothing but blank lines for the next second. |

The exception is recognition, not proof. A Go program with the default `User-Agent` that writes the four lines at once, is idle for over 1 s, and then writes
without having the header can still get other lines' results behind such a proxy. The present client has its own `User-Agent`, so the exception can be deleted once dc4c931b need not be served.
Substreams between a group's machines are upgraded connections without a proxy, and are unchanged.

Refusing always was then built, as commit 466d56a3, and run on real processes. A group of that build adopted a relay of dc4c931b, which forwards its clients' streams. Batches to that relay
then failed, the first line with a final 400. With the exception, they were saved. The released relay writes the four blank lines, no probe and no header but `Authorization`, so nothing tells it from the idle writer.
So some exception stays for as long as relays must work beside dc4c931b.

## An exception that confirms nothing to anybody else

The idle writer was then run through Caddy: 495 of its 499 results named another line. No proof exists for the released relay, which reacts to nothing that the group can send. But it
reads results as no other client does, since it discards all text up to the first comma. And its first line repeats the request's account and token, in one exact encoding.

| Option | Result |
|---|---|
| Recognize the released Go client by its blank line every 100 ms | A writer with keepalives looks the same. That client can be upgraded first, so it is refused. |
| Accept a first line only just after a header with a random delay | It leaves a probability, and refuses the relay on a slow path. |
| Answer with 101, which a Go proxy refuses and the released relay accepts | By net/http's source, cancelling such a request closes no connection, so the relay would leak every stream. Not built. |
| Require that `Accept-Encoding` is absent | A full-duplex Go proxy adds it, and the released relay works behind one. |
| **Recognize the relay by its first line, and make its results invalid JSON** | Chosen |

A stream without the nonce now needs all of these: Go's `User-Agent`, no `Content-Type` or `Accept`, an opening in one read, a silent second, and that first line. Each result of its sends starts with
text that no JSON decoder takes. So a program that has all those traits by accident gets no confirmation, and fails on its first result without any proxy too.

Events cannot be marked, since the released relay passes them on unchanged. Their commands confirm nothing, and a lost one deletes nothing. A proxy's discarding ends with the request or after 256 KiB,
and that relay never ends a request, so such an end gets the 400. What remains needs a program that imitates the relay byte for byte and ignores the header: it can lose subscriptions within
256 KiB of commands, or have lines saved that it cannot learn of.

The cost is that `OpenSendStream` and `OpenEventStream` of dc4c931b get 400 with the advice, in 5 ms on real processes.
