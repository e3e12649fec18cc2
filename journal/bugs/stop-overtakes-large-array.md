# A Stop overtook its console's array of over 1 MiB

**Cause.** Such a body is decoded on another thread. Only the requests of its own connection waited for it.

**Fix.** The hub holds a request of any protocol while an earlier body that may have its console is being decoded. The
console is not known before that, so the dispatcher searches the text for the quoted name. A body with an escape sequence
counts for every console. A panic never waits: the voter refuses what arrived before it.

**Rejected by analysis.** Holding every request, or those of the same address, would let one client delay other consoles.

**Test.** `DispatchTest.OnlyItsOwnConsoleWaitsForALargeBody`.
