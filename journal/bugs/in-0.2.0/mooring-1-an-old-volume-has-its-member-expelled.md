# mooring-1: an old volume has its member expelled in a fleet of three

**Found by** an independent tester of decisions, disks and keys.

**The promise.** No honest member is convicted.

**How it showed.** One of three lost its uplink, and restarted with no `data/`, as when a volume fails to mount. It caught up and voted. The volume was then put back, and the member was expelled within seconds. Only one process ever ran under its key. In a fleet of four it stays a member.

**Cause**, from reading the code. `Node::call_roll_of_all` lets the empty disk sign afresh a round whose first event reached nobody. The true disk still has that event, and brings it back when it starts.

**Fix.** That cure is [undone](../../design/the-lives-of-a-folder.md#a-lost-disk-among-three), so a lost disk halts a fleet of three again.

**Test.** `old_disks.volume_is_mounted_again_in_a_fleet_of_three`.
