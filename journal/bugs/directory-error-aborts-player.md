# One error while listing `versions` aborted a player

**Found by** an independent model tester of the core. The same error in a data directory ended a sink at its start.

**Cause.** The code ignored an error of the iterator's constructor, but its increment throws.

**Fix.** `list_readable_entries` ends the listing at the error. It replaces the three loops that meant to ignore errors.

**Cost.** Until the next listing, a player may report fewer versions.

**Test.** `test_error_within_a_directory_listing_ends_only_that_listing`.
