# The rounds behind one face

**The problem.** The rounds could not be replaced. `Node` had 41 fields, thirteen of its files used gossip, the voter or the DAG, and the moment to sign was chosen in the hub.
Eleven files of the crate imported each other in a circle.

**What was done.** `Rounds` owns gossip, the voter, resting, returning, progress and pacing. The node lends it a `Scene`, and gets back `News`, records to log and signatures that have no place.
It reads winners from `Decided`, and asks its few questions of the DAG through `agreement/views.rs`. Clearance and the roll call stay outside, since they prevent double signing under any rule.
`Witness` owns the eight fields about forks, and `Proposals` owns saving and forwarding. Each has tests that need no fleet.

**How we know that it was a pure move.** `swarm --fingerprints` hashes every message and log record of every host, with its time. On 150 seeds without liars and 150 with, the fingerprints were the same
before (2e002c5b) and after (c93bf9cd). All simulated.

| Option | Why not |
|---|---|
| Move the DAG into `Rounds` too | `sync`, checkpoints and replay all read the head and the ledger together. `Agreement` is already a function of events alone, and a new rule replaces its `dag`, `winners` and views. |
| A trait, with two implementations | Only one rule runs in a release, and the old one is to be deleted. |
| Messages that each part encodes for itself | It breaks the circle between folders too, but hides the wire format in several files. Types in leaf files were enough. |
| Nest its ten messages as `Message::Rounds` | Built, and taken out in the next commit: see "Nest the rounds' messages" in the history. Its extra byte shifts the simulator's timing. `a_third_that_fork_at_once_are_expelled_together_on_their_own_signatures` then fails, with 3,253 bytes of evidence where 2,100 are allowed. The cause was not traced, and it may be that this bound holds only for some timings. Until then the hub hands the rounds whatever it does not match. |
| An enum for the log's record | A newtype keeps the bytes on disk. A new rule adds a variant to the log. |

**What a new rule must still touch outside `rounds/`.** `agreement/{mod,views,payload}.rs`, `witness/absentees.rs`, which reads who signed which round, and the two offsets in `clearance.rs` and `look_ahead`.
An event is still released in two calls, `flushed` and `publish`, because the pool must see its proposals before it is decided which to mention.
