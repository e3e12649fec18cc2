# Reading show files and cue sheets

## Problem

A show of 30,000 cues should import and load in under 2 s, and no file may be misread silently.

## The TOML library

toml++ alone parsed and freed 30,000 cues (4.4 MB) in 0.24 s with 67 MiB, and 300,000 in 3.25 s with
645 MiB. That is close to linear and leaves room, so there is no parser of our own.

One valid spelling is quadratic. With two `[[lists.cues.actions]]` headers per cue, 30,000 cues took
0.45 s and 100,000 took 2.54 s. Export therefore writes inline arrays, and a file may have at most
200,000 such headers. A key with 200,000 dots crashes the library, so the limit of 256 dots per line
stays, and export escapes the dots of a long label.

## Loading

`scripts/bench show_load` at 48 surfaces on one shared 8-core machine; worst of 3 trials, in ms:

| Version | Cues/s | Import | Load | Total | Go to | Defective ticks | Elections |
| --- | --- | --- | --- | --- | --- | --- | --- |
| The command and the voter both parse | 200 | 1,246 | 3,254 | 4,309 | 95 | 2 | 3 |
| The command parses only after a failure | 200 | 1,785 | 2,299 | 3,970 | 112 | 3 | 2 |
| The same | 20 | 647 | 1,543 | 2,126 | 14 | 0 | 0 |

The target is missed on this machine. The first guess, that the library's time predicts the result,
was wrong: an import that takes 0.34 s alone took 1.8 s beside 102 real-time processes that handled
200 cues/s. That is the rate of a one-second burst, so the scenario now defaults to 20; `--rate 200`
restores it.

What remains is the voter's parse, 0.76 s alone: 33% toml++, 29% libc (mostly the allocator), 19% our
code and 14% the kernel. Parsing the file in pieces would shrink the tree and allow threads. It was
not tried.

In the first row, the elections coincided with Go to, which reads every cue of the list on the
leader's protocol thread.

## Cue sheets

Files rewritten as spreadsheets save them exposed four silent misreads: a totals row became a cue, an
Eos list `1.0` was not list `1`, a cue number in full-width digits could not be fired from a console,
and an Eos row with another spelling of "Cue" was skipped. Eos rows are now selected by their numeric
type.

Undoing a spreadsheet's conversions was rejected. `01.Mai` may have been `1.5`, `1-5` or `1/5`, and
`01:30:00` may be 90 seconds or 90 minutes. Both are errors that name the fix.

## Later measurements

`scripts/bench show_load [--show-cues N]` imports and loads a generated sheet while 20 cues/s run, then
goes to its last cue and exports it. A show has at most 100,000 cues. These figures are from
[one 32-core virtual machine](earlier-figures.md) that also ran all nodes of a 48-surface rig. Times are the
worst of 3 trials.

| | 30,000 cues | 100,000 cues |
| --- | --- | --- |
| `import_ms`; `load_ms`; `total_ms` | 403; 748; 1,152 | 1,185; 2,578; 3,702 |
| `goto_ms`; `export_ms` | 4.8; 108 | 7.5; 238 |
| Peak memory of a command; mean of the voters at the end | 41 MiB; 62 MiB | 115 MiB; 196 MiB |
| Other cues on time; defective ticks; elections | 100%; 0; 0 | 100%; 0; 0 |
