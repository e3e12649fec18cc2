# Following one console of a group

## Problem

The voters merged a group's streams by content, in 1,027 lines. They tried to run whatever either console had sent, and to repair the order by firing a GO again.
Requests have no sequence number, so a lost message and an overtaken one give the same input. Each repair fixed one of them and
broke the other: [GOs fired again](bugs/overtaken-copy-fires-again.md), and [a late fade stayed on the next clip](bugs/lost-fade-overwrites-go.md).

A replacement must fire no GO twice or out of order, lose no GO when a desk or a voter fails, and replay old logs.

## Design

The [manual](../docs/operating/cue-lists.md#duplicate-go) has the rule. The accepted entry is the switch, so `ConsoleFilter` is a function of the log, and no stored field is new.
Content is still compared, but only to recognise a copy. Without that, the backup's copy of the last GO before a pause looks
like a command after which the main console is silent.

`TakeoverQueue` holds the OSC and MSC commands that cannot take over yet. It is not replicated: the voters repeat what the log lacks, and the timeout
counts from received frames. Its 500 ms are the documented limit of the skew between two desks; no desks were measured.

## What failed

| Attempt | Result |
| --- | --- |
| No timeout: refuse whatever cannot take over at once | A GO or Stop was refused if the main desk failed within 500 ms of a command that the backup had not sent. **The wrong guess was that a switch needs no timeout.** |
| Forward the fingerprint of a copy that a stalled voter has dropped | It worked, but needed a field in the log and in the protocol. The timeout covers that case. |
| Hold every command of the other console for 50 or 150 ms | It only added delay, and lost up to 6 of 1,770 GOs when a desk failed. |
| Hold HTTP and WebSocket commands too | Rejected by analysis. A client that awaits each reply cannot send its copy while it is held, so its command would run out of order and its copies would be late. It gets the refusal at once. |
| Let a GO wait for an uncopied fade | Rejected by analysis. Desks sample a fade differently, so GOs would wait without any fault. |
| Widen the window for late copies to a whole outage or stall | It refused a console's own GO and Stop, [as before](bugs/grouped-go-retry.md). |

## Comparison

Both designs got the same 60 random histories per cell, from `ConsoleFaultTest.DISABLED_PrintsCounts` with the seeds 1 to 6. Each has 30 OSC commands, 130 ms to 1 s apart,
60% of them GOs. Each desk has its own voter and a delay of up to 300 ms. A loss drops 10% of a desk's messages, far more than a real link does.

A cell has: GOs that fired twice / out of order / not at all / other commands out of order or twice / not at all. Sampled fades differ between the desks, and are not counted.

| Fault | Cue numbers | GOs | Merge | Follow | Merge, sampled fades | Follow, sampled fades |
| --- | --- | --- | --- | --- | --- | --- |
| None | yes | 1110 | 0/0/0/0/0 | 0/0/0/0/0 | 0/0/0/2/0 | 0/0/0/0/0 |
| None | no | 1110 | 0/0/0/0/0 | 0/0/0/0/0 | 0/0/0/2/0 | 0/0/0/0/0 |
| A desk fails | yes | 1110 | 0/0/0/0/0 | 0/0/0/0/0 | 0/0/0/1/0 | 0/0/0/0/0 |
| A desk fails | no | 1110 | 0/0/0/0/0 | 0/0/0/0/0 | 0/0/0/1/0 | 0/0/0/0/0 |
| A desk's voter fails | yes | 1135 | 0/0/0/0/0 | 0/0/0/0/0 | 0/0/0/1/0 | 0/0/0/0/0 |
| A desk's voter fails | no | 1135 | 0/0/0/0/0 | 0/0/0/0/0 | 0/0/0/1/0 | 0/0/0/0/0 |
| The leader fails | yes | 1135 | 0/0/0/0/0 | 0/0/0/0/0 | 0/0/0/2/0 | 0/0/0/0/0 |
| The leader fails | no | 1135 | 0/0/0/0/0 | 0/0/0/0/0 | 0/0/0/2/0 | 0/0/0/0/0 |
| A desk's voter is isolated for 0.1 to 1.5 s | yes | 1135 | 1/1/0/0/0 | 0/0/0/0/0 | 1/1/0/3/0 | 0/0/0/0/0 |
| A desk's voter is isolated for 0.1 to 1.5 s | no | 1135 | 0/0/0/4/0 | 0/0/1/2/0 | 0/0/0/4/0 | 0/0/1/0/0 |
| Loss on one desk | yes | 1063 | 2/2/0/3/0 | 0/0/2/2/1 | 2/2/0/0/0 | 0/0/5/0/0 |
| Loss on one desk | no | 1063 | 0/0/0/4/0 | 0/0/0/1/1 | 0/0/0/1/0 | 0/0/0/0/0 |
| Loss on both | yes | 1075 | 8/8/0/8/0 | 0/0/8/5/3 | 8/8/0/3/0 | 0/0/14/0/0 |
| Loss on both | no | 1075 | 0/0/12/10/0 | 0/0/13/7/5 | 0/0/12/5/0 | 0/0/15/0/0 |

Under loss, following trades repeated GOs for skipped ones. Without cue numbers, a lost message from each desk looks like a copy in both designs.

## Costs

- A lost message is masked only if the other console's copy arrives before the followed console's next command, fades aside.
- Two operators who use the desks of a group independently must be 500 ms apart, or the second waits or is refused.
- An HTTP or WebSocket command is refused if the main console fails within 500 ms of a command, other than a fade, that this console has not sent.
- A panic that the followed console lost still runs, also after that console's next GO, which then does not fire again.
- After the isolation of its voter, a desk's next unnumbered GO can match the other desk's previous one, and [one GO is skipped](bugs/shifted-unnumbered-go-is-skipped.md).
- The [late retry](bugs/grouped-go-retry.md) is over 500 ms late, so it fires again in both designs.

## Review

| Finding | Result |
| --- | --- |
| If the main desk failed during a sampled fade, the backup's GO waited behind its own fades for up to 500 ms. The histories do not measure delay. | The fades run as soon as a transport command behind them can take over. |
| A GO behind another waiting command ran after another console's later Stop. | No request of a queue takes over if one of them would undo a Stop. |
| The histories sent only OSC. | With HTTP ids too, no GO of 1,110 to 1,135 per cell is lost, repeated or misordered when a desk, its voter or the leader fails. |
| The random seeds never reached the queue. | Rigs with an even number of surfaces now send OSC ids. 900 seeds held 5,623 requests. |
| A stricter checker found, in 5 of 373 seeds, a command that was refused because an `ambiguous_retry` behind it counted as a copy. | The queue applies the refusals that precede the filter. |
| In 2 more seeds, two waiting requests counted as copies of one original. | Only the first copy refuses what precedes it. |

## Strictness of the tests

- The duplicate checker restates the filter's rules, as the old one did. A held command runs no earlier than its timeout, and is refused only after a later
  command, a copy, a Stop or a panic. `ConsoleFaultTest` and `ConsoleTakeoverTest` compare the result with what the desks meant.
- The tests that a lost message is masked now require that it is skipped and reported, which is the intended change.
- The timing checker allows an OSC, MSC or DMX request 1 s more if the leader held one as it arrived. The resolution checker has lost an exemption.
