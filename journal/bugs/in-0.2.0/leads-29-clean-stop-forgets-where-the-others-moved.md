# leads-29

Found by an independent tester of suspected faults.

**How it showed.** A clean stop forgets the addresses that a node has just learnt, so a renumbered fleet halts.

**Cause**, from reading the code of 0.2.0. `mesh/src/paths/book.rs:254` saves 2 to 10 s late, and nothing saves at a stop.

**Fix.** Addresses are saved at once, and at a stop. So is where each platform answered, since it may have had no time to sign a list. A save that met another under way used to be dropped, and one that failed was not repeated. See [the design](../../design/keys-and-dials-on-any-graph.md).

**Tests.** `suspected_losses.clean_stop_forgets_where_the_others_moved`, `a_platform_that_moves_as_soon_as_the_other_has_called_from_a_new_address_finds_it`, `the_last_of_many_quick_saves_is_kept_and_the_older_form_is_read`.

**Cost.** `addresses.json` has a new form.
