# operator-14: what was saved under a key that a refounding left out never reached the new fleet

Found by an independent tester of the operator's tools.

**How it showed.** A dark survivor had taken a new key and added 100. After it rejoined it showed 101, the fleet showed 1, and their digests stayed apart.

**Cause.** No node takes a stream of a key that the roster lacks, and nothing signed it again.

**Fix.** The node gives those streams names under a key that the fleet has, and absorbs them (`replica/left_out.rs`). The names don't depend on the start, so a backup that does it again counts nothing twice. A survivor that holds another member's such streams drops them once it is live, with a warning: they would count twice beside the renamed ones.

**Test.** The case `operator_cases.readings_under_a_key_that_a_refounding_leaves_out_stay`, and `replication/left_out.rs`.

**Cost.** They come as one snapshot, without their history.

**What is left.** A lost member's updates under such a key can be checked by nobody, and are dropped. To the new fleet they are the same bytes as readings that a survivor has made up under a key of its own.
The succession that names the key would not help, since the lost members' keys can sign any. `kept_through_refounding.lost_members_reading_under_a_key_that_is_left_out` is expected to fail.
