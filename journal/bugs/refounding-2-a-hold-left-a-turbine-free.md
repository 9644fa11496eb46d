# refounding-2: a hold for `A01-02` left `A102` free

**How it showed.** A tester of the holds saw it in a trial fleet, on real processes. A dark survivor brought a crew on `A01-02`. The new fleet had locked out `A12`, so the hold hung there, and `A102` read free (M13, D15).

**Cause.** [Being one name does not carry over](known-3-two-lockouts-for-a-hyphen.md) from pair to pair. A hold went to the first lockout that its name could mean, whose own name may mean less.

**Fix.** A hold hangs on a lockout of its very name, which is made if there is none, and on the others that the name could mean. Two lockouts that may be of one turbine take no crew until one is released.

**Tests.** The case `a_hold_leaves_no_turbine_free_that_its_name_could_mean`, and the ledger's `a_hold_is_on_every_turbine_that_its_name_could_mean` and the next.

**Cost.** A change of the rules. Such a turbine shows two lockouts, and each of their holds must be ended. One restore holds at most eight lockouts of other names, since a liar could make up thousands. The rest still take no crew.
