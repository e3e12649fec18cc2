# `media stage` accepts a truncated MP4 (open)

**Found by** an independent model tester of the operator's tools. A file that was copied only half is staged with its full length and
no warning.

**Cause.** The frame count and the duration both come from the header, and agree. Only reading every packet of every file would show that
some are missing.

**Test.** `KnownBugTimingProbe.RefusesATruncatedFile`.

No fix was tried.
