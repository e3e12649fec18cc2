# Host names

## Problem

Each process resolved every name once, in turn, before it started. On two machines in namespaces
(`tests/system/deployment/test_host_names.py`), one unknown name stopped all nodes, and with Debian's
`127.0.1.1 NAME` in `/etc/hosts` the two machines never exchanged a message.

## Late names

| Option | Assessment |
| --- | --- |
| One background thread | A silent name server costs 10 s per name with the default settings, and delays the names in `/etc/hosts` behind it. |
| Look up every name periodically | It follows a changed address, but one wrong answer moves a healthy peer during a show. |
| Restart the node when a name resolves | A spare that is switched on would restart the sink. |
| **A thread per name, until it resolves** | The protocol thread reads one atomic revision per step. The threads are detached, because `getaddrinfo` cannot be interrupted. |

## The machine's own name

| Option | Assessment |
| --- | --- |
| Refuse the name | Every default Debian installation needs an edit. |
| Bind the wildcard address | The node listens on the office network too. |
| Ask the name server directly | It fails where the names exist only in the other machines' `/etc/hosts`. |
| **The source address of the route to a peer** | It needs no configuration, and selects the right one of several networks. |

Only a route without a gateway is final. At boot the default route of another network may be the only
one, so any other choice is provisional, and the node binds again when a final one appears. This is
wrong if the name denotes a secondary address of the interface; a line in `/etc/hosts` then takes
precedence.

The first version waited for all running lookups before a provisional choice. With a silent name
server and no resolved peer, that delayed the start by the resolver's whole timeout. A machine with one
address now takes it at once. One with several still waits for a peer's lookup to end.
