# Reaching every host for preflight and collect

## Problem

`preflight` must measure on each host, and `collect` must copy gigabytes during a show. Only voters
and the sink have an HTTP server, and it shares a thread with the cues.

## Options

- SSH needs accounts and keys outside the product, and cannot see a node's clock estimate.
- A supervisor process per host is one more process whose failure stops a node, and is absent when
  nodes are started one by one.
- Chosen: a TCP port in every process, with the number of its second UDP port, so that existing
  configurations have no new conflict. It uses the low-priority acceptor of media repair. Media
  repair authenticates only its handshake, because chunks are checked against the manifest. A restart
  request has no such check, so here every message is authenticated.

## Wrong guesses

- A TCP probe says nothing about UDP ports or the MTU. Link probes are full-size datagrams to the
  real ports, returned by the protocol thread.
- The link check first used the median round trip. On a machine with a load average above 20, and
  without real-time priority, it reported 2,441 us over a virtual cable and blamed the cable. It uses
  the minimum now.
- Logs that are copied one after another are not a snapshot: the last copy has acknowledged cues that
  the earlier ones lack, which the verifier would report as not on a majority. The sink is copied
  first, and the verifier cuts an archive at the longer of the sink's log and the majority's prefix.
  Everything that the sink had stored is still required on a majority.
