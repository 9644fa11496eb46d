# K34: a node whose key was changed while its disk hung sent no NOT isolated

**Found by** a tester of the stewards' tools, before 0.2.0.

**Cause.** Peers hang up on the old key, and the switch needed a flush and a restart.

**Fix.** If the change is not saved in 20 s, the node gives its disk up, takes the next key in memory, signs what it owes again and dials. It switches for good once the disk answers. See [the door](../../design/one-door-for-not-isolated.md).

**Test.** The case `a_change_of_key_on_a_disk_that_hangs`.

**A disk that begins to hang during a start** kept the node from answering until that ended. Its logs are now probed beside the recovery, and after 25 s with no answer the node starts without them.
The case is `a_start_on_a_disk_that_hangs_only_after_its_first_probe`.

**Not mended.** A node that can't read its key, configuration or genesis can sign nothing, and does not start. Its caller is refused at once. No node may take an unsigned word from the network.
A start that must finish a change of key still waits for its disk.
