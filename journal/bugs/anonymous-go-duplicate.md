# Clients without a console name counted as one console

**Found by** an independent model tester of the clients: the second of two unrelated GOs was `duplicate_go`.

**Cause.** `console` defaulted to the client's address only if `request_id` was omitted too.

**Fix.** It does so for every transport command, and for every other request of an address that a console group lists.
Unnamed clients on one host still count as one console.

**Failed attempt.** The first fix covered only requests that fire a cue. A grouped backup's Stop then had no console and ran
again, while its GO was a duplicate, so the stage ended empty.

**Tests.** `DefaultConsole.GoWithItsOwnRequestIdGetsTheConsoleOfItsClient` and
`HttpServerTest.GivesEveryCommandOfAGroupedAddressThatConsole`.
