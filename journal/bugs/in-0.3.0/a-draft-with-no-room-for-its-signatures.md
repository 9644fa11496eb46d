# A change of the register could be half signed, and never completed

**How it showed.** A change of 28 people took one controller's signature, and refused the second as too large.

**Cause.** The limit of 1,154 bytes is on the request, which grows with each signature.

**Fix.** A node checks each draft with a placeholder for every signature that it still needs, as large as any person who could give it. A passkey is given the 300 bytes of browser data that 0.3.0 allowed.
A longer answer is taken only if there is room. To raise the limit instead would change which proposals are well formed, which releases on one set of rules must agree on.

**Cost.** Where a controller has a passkey, a change holds about ten people (reckoned from the sizes).

**Tests.** `a_change_of_the_register_that_may_be_drafted_fits_once_it_is_signed`, and the case `not_isolated.a_change_of_the_register_is_granted_or_is_refused_before_anyone_signs`.
