# locks-12: an override after its approvals lapsed

**How it showed.** A motion from the first seconds of a stall was judged by the time before it, and freed its turbine four minutes after it had lapsed.
The review of d77cf73 found it.

**Cause.** A winner is held to the expiry of what it carries, and a motion's lapse was not one.

**Fix.** A motion's `expires_at` is when it lapses.

**Tests.** `an_override_whose_approvals_lapsed_in_a_stall_frees_nothing`.

**Cost.** An election that orders a motion is counted a second time.
