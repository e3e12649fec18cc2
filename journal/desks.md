# Desks that send to one address

## Problem

A desk sends to one address and does not retry, so its GOs were lost while that voter was down. A voter bound only its own
addresses, so neither a floating address nor an OSC broadcast reached it. Reloading the console needed the voter in the address bar.

## Floating address

Every listener already sets `IP_FREEBIND`, so the floating address is one more socket per port, and a reply from that socket has the right source.
A wildcard socket would listen on every network of the machine. Moving the address in the voter would need `CAP_NET_ADMIN` and an ARP sender.

GOs lost of 100 per second, on a shared 32-core VM with a load average of about 80 and under 1% steal time:

| Fault | Equal priorities | Distinct priorities |
| --- | --- | --- |
| The host is disconnected | 14, 15, 22, 50, 105 | 11 to 17 in 13 runs, and 71 in one, of unknown cause |
| SIGKILL | 48 to 71 in 5 runs | 4 to 98 in 14 runs |
| SIGSTOP | 66 to 153 in 10 runs; **the last GO never fired in 2 more** | 53 to 146 in 14 runs |

**The wrong guess was that one file could serve every host.** With equal priorities both backups time out together. In the failed run that was inspected, both
became master, and the one that remained received no GO. The desk had presumably cached the other's gratuitous ARP, which keepalived corrects
after 5 s. The file now has distinct priorities, and repeats the announcement every second.

A fifteenth run of each fault failed, all three in the same second: the cluster refused about 110 GOs and then the last ones, seconds after failovers that had lost 14, 2 and 55.
Builds had just started on that machine. The check script's interval of 1 s dominates the last two rows.

Its result depends on real time, so the keepalived test is opt-in. CI moves the address with `ip`.

## Reloading the console

Chromium 156 over plain HTTP, on an address that is not loopback, after the server has stopped:

| `Cache-Control` | New navigation | Reload |
| --- | --- | --- |
| `no-cache` | Fails | Fails |
| `max-age=86400, immutable` | Works | Fails |
| `max-age=0, stale-if-error=86400` | Fails | Fails |
| `max-age=1, stale-while-revalidate=86400` | Fails | Fails |

`navigator.serviceWorker` and `caches` do not exist there. No header survives a reload, and a long `max-age` would run an old page after an upgrade.
A service worker would help only with TLS, and needs a Trusted Types policy, which the page forbids.

So the page accepts the floating origin. While its own origin is silent, it also handles the reload keys itself and loads from another node,
and `beforeunload` guards the browser's button. The test checks that the event is cancelled; it does not see the dialog. Moving
without a key press was rejected, because a GO during that page load would be lost.

## Broadcast and multicast

The plan was to give OSC the request ids of [MSC broadcasts](bugs/ungrouped-msc-broadcast.md), and let `GoFilter` match them. By reading, that fails in four ways:

- It compares actions only for grouped consoles, so an OSC `play` would run once per voter.
- It remembers only accepted requests, so every voter would report a refusal.
- It runs the copy of a panic on purpose.
- If both desks of a group broadcast a numbered GO, the second voter's copy from the backup looks like a new GO.

| Option | Result |
| --- | --- |
| One request id for all voters, from the bytes and the time | Rejected: two voters can be on different sides of any time boundary. |
| Only the leader submits | Rejected: a GO is lost if the leader misses it, or fails before the election. |
| Remove the copies before every other rule | Chosen. `BroadcastFilter` uses the same id format with another prefix, and all later rules see one request per datagram. |

A copy matches the *oldest* request within 500 ms that its voter has not sent. With the nearest, a clock error of one frame can shift a burst
of equal datagrams by one, and the last copy would find its match outside the window and fire. With the oldest, a voter that has missed a datagram only
lags by one, and the others fire the later ones.

The log has one result per datagram that is not `broadcast_copy`, which selects the voter that replies without a message. The leader sends the replies
that have no log entry, unless the packet has waited 100 ms in a stall.

Inputs with their own `broadcast` key keep the old path. Their copies belong to different consoles of a group, and the group's rule must see each: otherwise
it would refuse a console's next GO as the missing copy. That path can be deleted together with the key.

The cost is one log entry per voter and command. `scripts/simulate` does not generate broadcasts; `BroadcastFaultTest` fails the leader at 12 delays.

### Review

`RandomBroadcastTest` sends GOs and panics, also from grouped consoles, while one voter stalls, restarts, is partitioned or misses datagrams. It and a reading found:

| Defect | Change |
| --- | --- |
| A stalled voter ran a panic again, because a stale panic gets the present frame. It stopped a GO of the last 8 ms of the stall. | `PanicMonitor` looks for the original at the frame of the arrival. |
| A stalled voter raised `go_refused` for a backup desk's GO, whose first copy was a duplicate. | `GoFailureTracker` searches up to the last broadcast. |
| Past time tags shared a request, so voters with different wall clocks divided a bundle differently, and its later part could run twice. | A shared bundle is divided by time tag. |
| The requests of one datagram had one hash, and matched by position. If one voter omitted the first, that was lost and the second could run twice. | The hash includes the time tag, or the MSC port and the index of the message. |

A voter that started before its interface had an address sent no reply to a subnet broadcast. Linux had made the bound broadcast address the
socket's source, so those replies now pass an empty `IP_PKTINFO`. The test had failed only when that voter was the leader; it now starts all voters so.

Open: [a panic mutes](bugs/broadcast-panic-mutes.md), [a late copy fires](bugs/late-broadcast-copy-fires-again.md), and
[a passed GO is lost](bugs/passed-broadcast-is-double-press.md).
