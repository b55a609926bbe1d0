# Tunnels for relays that cannot be dialled

## Problem

Half of real volunteers are behind NAT. With 80 relays and small route tables, 14% of messages to such relays failed when three quarters were, and 53% of
those to IPv6-only relays. A relay without UDP never joined.

## Options

| Option | Why not |
|---|---|
| A contact names an introducer beside its endpoint | The overlay's contacts, replicas' memberships and the offers of shortcuts all hold one endpoint, and two of them are stored. |
| A keepalive on every link | 2,300 links every 25 s are 92 packets a second, about 1% of a core (computed): the whole idle budget. |
| The tunnel inside the gateway's link, as frames | A second encryption, and 1,251 bytes, which do not fit every IPv6 path. |
| Asking the router for a port (UPnP, PCP) | It helps only where the router agrees, so the tunnel is needed anyway. Added later, below. |
| **The client advertises its gateway's endpoint** | Chosen. An initiation already names its responder, and several relays can already share an endpoint, so nothing above the transport changed but the choice of a snapshot's source. |

The gateway keeps no state for a link that passes through it. Each packet chooses its path: direct if the peer has written directly in the last 25 s, and through the
peer's gateway otherwise. So no link depends on a mapping, and refreshes and hole punching only make the direct path likelier.

A relay presumes NAT when peers see an endpoint that is not its own, so it has a tunnel before anyone spreads a wrong contact. The existing dial-back corrects that
in both directions. A check by a third peer inside the transport was designed and dropped: in a small network every peer already has a link, so it proves nothing.

## Results

80 relays, small route tables, 80 ms, an epoch change, and the loss of the gateway with the most clients. "Mixed" is half behind NAT, a tenth IPv6-only and a twentieth without UDP.

| Simulated, one seed | Failed | p99, ms |
|---|---|---|
| All public | 0 | 283 |
| Mixed | 0 | 442 |
| Mixed, with refreshes of recently used links | 0 | 442 |
| Mixed, and a tunnelled next hop yields to any clearly nearer one | 0 | 401 |
| The same in a later build; its entry may have 2; 4; **16** times the angular gap | 0 | 442; 406; 401 |
| Three quarters behind NAT | 0 | 401 |

I expected the refreshes to remove the tail, and they did not move it: it consists of pairs that can never be direct, such as a symmetric NAT and any other. They stay
because they save a public peer one detour on a link that is used every few minutes, which a 90 s run hardly has.

Real processes in network namespaces, with `nft` masquerading and 30 s mappings, 300 messages a second, one run each (`go test ./internal/lab/faulttest -run BehindNAT -full`).
The gateway's keepalive was then 3 s instead of 1.

| | Saved and delivered | Failed | p50, ms | p99, ms |
|---|---|---|---|---|
| Mixed | 24,288 | 0 | 209 | 631 |
| Three quarters behind NAT | 23,306 | 0 | 207 | 533 |
| All public | 24,213 | 0 | 211 | 1,425 |

The machine was shared and its load passed 100 during the last run, so these runs show that nothing fails, and do not give a ratio of latencies.

## Mistakes

- The majority vote on a relay's endpoint has no lead behind a symmetric NAT, and "no lead" was read as "nobody has been dialled yet", so such a relay gave up its tunnel.
- A link's round trip differs by 40 or 80 ms between its paths. Without a reset of the estimator at each change, that would count as queueing delay, near the level at which a relay holds itself congested.
- The first real test took 35 s to join. Its IPv4 addresses were in a range that counts as private and its IPv6 ones were public, so the filter of endpoints refused half of them.

## A dual-stack relay that joins over IPv6

On 2 cores, 3 of 16 runs of the namespace test left a dual-stack relay in a tunnel "because it has no IPv4 address". Its first links were all IPv6, it took a gateway at once, and from
then on reached IPv4 peers only through it, so none observed its IPv4 address. A public IPv4 address on an interface now rules that conclusion out.
In 2 of those 16 runs a message for an IPv6-only relay had not arrived after 35 s, a shorter timeout than the test's; the next section probably explains it.
After the change, 16 of 16 such runs passed.

## An IPv6-only relay that gave up its tunnel

With four test clusters on two cores of a loaded machine, 1 of 16 runs left an IPv6-only relay without IPv4 peers for over two minutes after its gateway's death. Reading the code gave four wrong guesses.
A simulation of ten transports with pauses and restarts failed on 29 of 40 seeds, and a dump of its state showed the cause. A peer dials the relay at the gateway's IPv4 endpoint, and puts that endpoint in its initiation.
In a simultaneous open it repeats the initiation over IPv6. The relay took it as a direct observation of its own IPv4 address, and never asked for a tunnel again. A vote now counts only in the family in which it arrived, and 400 of 400 seeds pass.

## Snapshots from a tunnelled relay

| Option | Why not |
|---|---|
| The source connects back to the client | It fails if both have tunnels. |
| The gateway proxies TCP | A second kind of tunnel, with its own limits |
| **A connection inside the link** | Chosen. TLS and HTTP run on it unchanged, and it uses a punched path if there is one. |

It is a last resort, because a gateway pays for it too. An epoch that was uploaded to a tunnelled relay reached all 80 relays after about 6 and 10 s in two runs. That is too near the test's lead of 10 s, so the comparison of latencies
uploads to a public relay as before. I first blamed it for waits of 10 s around the activation, but all-public runs on the overloaded machine had them too.

## Port mapping

NAT-PMP and UPnP come from `jackpal/go-nat-pmp` and `huin/goupnp`. `libp2p/go-nat` wraps both, but its last release is from 2023. PCP is one request, written here. All three were tested only against mock routers.

Forwarding a port was not enough behind a router that gives outbound datagrams other ports: the dial-back succeeded, and peers then spread the source port, which nobody else can dial. The relay now advertises the port that was reached.

## Replicas behind a gateway

With equal distances a gateway exactly doubles a round trip, and an owner moves a copy only for a peer that is over twice as near. Preferring direct paths took the median in the quiet part of a run from 202 to 163 ms, and
messages over 400 ms from about 2.7% to 2.0% (real processes, one seed, a loaded machine).

## The comparison with real processes

Three seeds that nothing was tuned on gave 1.50, 1.47 and 1.51 times the all-public p99 ([figures](figures-of-748df51.md#relays-behind-nat)). The aim is 1.5, so it is reached and has no margin. The simulator gives
365 to 401 ms on eight seeds, where all-public was 283 on one. The tail is routes of five or more hops, on which each pair that cannot be direct adds 40 or 80 ms.
Nine other pairs of runs, with six clusters at once on an overloaded machine, lost no message either. Their p99 was 0.4 to 9 s with and without NAT, mostly from waits around the epoch's activation.

Not tried: a tunnelled relay could advertise its gateway's IPv6 endpoint, which would save an IPv6-only sender one of three legs.
