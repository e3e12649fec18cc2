# `collect` to a mount point failed only at its end

**Found by** an independent model tester of the operator's tools. `collect /media/usb` copied everything to the parent's disk, and then
failed with "Device or resource busy".

**Cause.** The copy is made beside its target and then renamed, which a mount point does not permit.

**Fix.** `collect` and `rig generate` refuse a mount point at once, and advise a directory in it. Filling it in place was rejected, because
an interrupted copy would then look complete.

**Test.** `test_collect_refuses_a_mount_point_before_it_copies`.
