# returns-11: a full backlog took three minutes on double hops

**How it showed.** The review of d77cf73 found it, simulated: 1,000 lockouts with reasons of 500 bytes took 172 s to be ordered. Their node was live in 8 s.

**Cause.** One author gets about 2.3 kB of backlog into a round, and a carrier adds four proposals. Others took only five of one author's a second, and those were the ones that it was about to carry itself.

**Fix.** While an author has over 48 waiting, all other voters carry its lockouts too, each a part drawn by hash, and together as many as one author may. Only lockouts go that way, since nothing that is pending
has to come before one. A node now takes twelve of an author's backlog a second. The same story takes 94 s.

**Test.** `a_full_backlog_on_double_hops_is_final_within_two_minutes`.

**Cost.** A round may carry a quarter more backlog, a flooder's too, and has more unlike bodies while it does. A long backlog's lockouts are no longer ordered oldest first.
Where uplinks are the limit, it is no help: see [returns-18](returns-18-backlogs-on-narrow-uplinks.md).
