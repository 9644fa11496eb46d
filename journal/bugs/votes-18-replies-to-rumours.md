# votes-18: every offer of orphans bought a reply

**How it showed.** By reading. A 40-byte offer was answered at once with a want of up to 520 bytes, in the class that is never held back. A liar could fill a neighbour's uplink with a
fraction of its own.

**Cause.** The replies were charged to nobody, and could name members that do not exist.

**Fix.** They name only members, offers of one round get one reply in a tick, and that counts against its neighbour's allowance.

**Test.** `a_flood_of_offers_of_orphans_buys_few_replies`.

**Cost.** A neighbour that has used up its allowance is asked for its orphans later.
