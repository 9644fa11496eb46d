# order-8: permits were given while a retraction by id waited

**How it showed.** A tester found it, on real processes, in a trial fleet. A node on a new and full disk sent a retraction by the id of a lockout that had ended. It was never ordered, and nodes that held it gave permits.

**Cause.** It [waits](core-10-a-retraction-by-an-ended-id.md) for its author to recall the turbine, and a node that could save nothing recalled nothing. No holder knew which turbine it was about.

**Fix.** Such a node sends its recalls unsaved. Every holder looks the turbine up in its own archive, and does not call it safe to board meanwhile.

**Test.** `nor_is_that_turbine_safe_to_board_if_its_node_can_save_nothing_or_goes_dark`.

**Cost.** If the author goes dark before its recall, no holder calls that turbine safe to board until it is back, or is removed. A holder that lacks that part of the order must fetch it first.
