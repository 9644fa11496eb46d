# votes-7: expelled members' keys shielded the next forker

**How it showed.** A liar showed forks under the keys of two members that had been expelled, and then forked itself. Every honest node held the proof, and it kept its vote.
The review of d77cf73 found it.

**Cause.** Nodes listed those two as forkers, though nobody can accuse them. An expulsion was carried only once the pending ones covered half of the list, with no last moment.

**Fix.** A fork in a sum puts only a voter on the list. And an expulsion that has waited for 60 s is carried, whoever else is listed.

**Tests.** `forks_under_the_keys_of_expelled_members_do_not_shield_the_next_forker`, and `forkers_whom_nobody_accuses_put_off_an_expulsion_only_until_its_deadline`.

**Cost.** Forkers that are still unaccused after that minute take a second change of roster.
