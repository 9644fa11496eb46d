# streams-2: new rules came in on a fleet that was rolled back

**How it showed.** A bad release stalled the fleet with the motion for its rules pending. Every node was rolled back. The motion was then granted, and no node could go on.
The review of d77cf73 found it.

**Cause.** The motion was judged by announcements, which a roll-back makes false and which are corrected only after it.

**Fix.** Two phases, since whatever is counted must also bind. The motion only calls for the rules. A live node that sees the call announces them a second time, and
they come in once four fifths have. `roll-back` refuses a node whose confirmation is pending or counted. A call ends after an hour, or once too few have the rules,
and so frees those who confirmed.

**Tests.** `a_node_that_has_confirmed_new_rules_is_not_rolled_back`, those in the ledger's `rules.rs`, and the case `rules_come_in_on_a_fleet_that_was_rolled_back`.

**Cost.** A change of the rules. They come in about one finality after the motion, and need four fifths to be running, where it was enough to have announced.
A motion can be final and come to nothing. A node that has confirmed can't go back for up to an hour of agreed time.
