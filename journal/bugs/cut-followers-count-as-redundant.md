# Open: `redundant` ignores the links that only a new leader needs

**Found by** an independent model tester of the core. The last release has it too.

**Symptom.** The link between the two followers was cut, or their datagrams to the sink were dropped. Every node reported `redundant` with no alarm, but
after the leader's crash every cue was refused. Preflight tests those links.

**Cause.** A voter's health is what the leader sees of it. Followers exchange no regular messages.

**Expected failure.** `KnownBugFollowerLinksTest`, for the link between the followers.

A fix needs probes between the followers, and their results in the replies to the leader. No fix was tried.
