# Media that was staged while the first player ran on a spare could not be verified

**Found by** an independent model tester of the operator's tools. After `replace wall-a --with spare-1`, `media stage` on the operator's
machine succeeded, but `verify` and `report` found no copy of that media.

**Cause.** The operator's copy goes to the first player's media directory, which had moved with the player.

**Fix.** Staging ignores replacements there too, as it does on the other hosts. Stage the affected files again.

**Test.** `test_operator_stages_its_own_copy_while_the_first_player_is_on_a_spare`.
