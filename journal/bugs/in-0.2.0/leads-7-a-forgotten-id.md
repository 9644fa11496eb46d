# leads-7: a NOT isolated under an ended lockout's id was final and barred nothing

**Found by** an independent tester of suspected faults.

**How it showed.** With no register, a cut-off node took it by the right id. The lockout was released during the cut, and the next was safe.

**Cause.** The ledger knows only live lockouts, and granted it with none.

**Fix.** Under rules 7 it is refused if it bars nothing. Either way every node raises `unheeded`, and its own node finds the id in its archive and says it again by name.

**Tests.** `bars::one_that_bars_nothing_is_refused`, `suspected_losses.not_isolated_under_a_forgotten_id_bars_nothing`.

**Cost.** The right turbine is barred a second or two after the first verdict, or once that part of the order has been fetched.
