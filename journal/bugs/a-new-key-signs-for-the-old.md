# A new key signs for the old

Only an author can put two of its branches in order, or take a repeat out of one. Once its key was replaced it could sign for neither, so both stayed as they were, and readers went by the clock.
That was the rest of [outside-21](outside-21-a-repeat-replaces-a-later-reading.md) and of [operator-2](operator-2-put-back-to-before-a-new-key.md), and a part of
[outside-13](outside-13-a-repeat-across-a-lost-disk.md).

Now a later key may sign a snapshot in an earlier key's streams. The author does to a former key's branch just what it would have done under that key (`replica/rejoin.rs`), and
*countersigns* the result (`replica/former.rs`). Readers need nothing new: it supersedes both branches by its version vector.

- **It gives no power.** A later key could already hide or delete all that an earlier one wrote. An earlier key still can't sign for a later one.
- **It needs no vouch** while the key that signed is the present one. Once that is retired too, it is vouched for like anything else that the key signed.
- **No place is signed twice**, since each countersignature opens a stream. A fork that the present key signs in such a stream is proven like any other.
- **It is rare.** An ordinary change of key still goes by a vouch. Otherwise a removed member would leave one unvouched snapshot for each key that it had had, and a say names only eight.

We weighed having such a node refuse or hold back writes until it has caught up. It can't tell an old disk from a current one, so that would stop every node that starts in a cut, and
writes must be taken in every state.

**Tests.** `a_repeat_undoes_nothing_whichever_key_signed_it_and_the_first`, `a_repeat_counts_once_across_a_new_key_though_the_first_disk_comes_back`,
`a_fork_that_a_new_key_signs_in_the_old_keys_stream_is_proven` and `two_nodes_that_forked_one_retired_key_fall_quiet`.

**Cost.** Older nodes would refuse such a snapshot. A forged seal is tried against each later key before its sender is shunned. The log has a new record, and its traces name their key.
