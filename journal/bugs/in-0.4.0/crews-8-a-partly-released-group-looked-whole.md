# crews-8: a partly released group looked whole, and took a new crew

**Who found it.** An independent tester of the console on a crew's phone.

**How it showed.** The rows said "Locked out" and offered *Dispatch*. The warning came only with the crew.

**Cause.** The node names another part as an obstacle only for a lockout that has a crew.

**Fix.** The console finds a released or newly joined part for itself, says so in each row, and offers neither *Dispatch* nor *Board*.

**Tests.** `partly_released_group_says_so_and_offers_no_dispatch`.

**Cost.** None.
