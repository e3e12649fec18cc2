# `report` overwrote the page of a performance that a restore had lost

**Found by** an independent model tester of the operator's tools. After a restore from backups, the next night had the same
number, and its page replaced the last record of the lost one.

**Cause.** Only the number identified a page.

**Fix.** A page ends with a comment that has the cluster's id and the start's frame and log index. A page with another comment is
renamed, with a warning. The id was added when the test's two clusters turned out to have equal starts.

**Cost.** A page that 0.1.0 wrote has no such comment, and is still replaced.

**Test.** `test_report_keeps_the_page_of_another_performance_with_that_number`.
