# A client without a key could occupy every maintenance connection

**Found by** reading: `docs/operating/security.md` listed it as a limit. Eight idle connections made `collect` fail.

**Cause.** The acceptor closed the ninth connection, whoever held the first eight.

**Fix.** It closes the oldest unauthenticated connection of the address that has the most instead. Choosing by
age alone would let one fast client displace each handshake after 16 ms.

**Cost.** One more descriptor per connection. A flood can still fill the kernel's listen queue.

**Test.** `test_connections_without_a_key_do_not_block_maintenance`.
