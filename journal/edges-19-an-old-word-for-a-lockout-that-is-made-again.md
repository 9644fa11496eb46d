# edges-19: an old word counts for a lockout that a refounding makes again (open)

**How it shows.** After a refounding's checkpoint, a turbine is locked out, called isolated, and then NOT isolated. In the new fleet the platform's retraction
is granted again, and then another node's lockout, under its old id. The old `true`, which a plant may have retained, names that id and no retraction. It is granted,
and with a crew sent the turbine is safe to board. Shown on the ledger alone, with the order dictated.

**Cause.** To name a lockout is taken for naming every retraction before it, since nobody knows its id earlier. That is untrue of one that is made again.
The step of [edges-16](edges-16-an-old-word-names-a-new-retraction.md) is added only to lockouts that are in the inherited ledger.

**Why it is open.** The ledger can't tell such a lockout from a new one. To start every lockout of a refounded fleet with a retraction would stop OPC UA bridges
from ever answering by themselves. The lockout needs a mark, or a new id, which changes a format. That has not been tried.
Until then, have each platform retract once more when the lockouts that `adopt` listed are final again, and clear what its plant has retained.

**Test.** `no_word_from_before_a_refounding_counts_for_a_lockout_that_is_made_again`, marked as expected to fail.
