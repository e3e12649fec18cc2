# Many media versions delayed `panic`, `mute` and `go`

**Found by** an independent model tester of the operator's tools. With 3,000 clips and 30 versions, the tester measured
0.9 s of CPU time for `mute` and 1.8 s for `panic`.

**Cause.** The client and the command each parsed every manifest first.

**Fix.** Only a request that may name an asset or a version reads them. The same script then measured 10 and 16 ms.

**Cost.** `cue play`, `cue --file` and the media commands still parse every manifest.

**Test.** `test_commands_without_assets_read_no_manifest`.
