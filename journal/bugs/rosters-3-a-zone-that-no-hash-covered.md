# rosters-3: a zone that no hash covered

**How it showed.** Genesis held `[fd00::7%2]:7400`, and a motion changed only the zone. Nodes that began from genesis ended the epoch, and those that had fetched a ledger did not: two orders.
The review of d77cf73 found it.

**Cause.** JSON keeps an IPv6 zone and the binary form drops it, and the end of an epoch is found by comparing rosters in memory.

**Fix.** The zone is dropped where an address is read from text, and again wherever one enters a roster. The only other things that a ledger holds and does not encode are indexes, which decoding rebuilds, and the register's cache of hashes, which no verdict reads.

**Tests.** `there_is_one_order_when_the_zone_of_an_address_is_corrected`, `a_zone_in_an_address_gets_into_no_ledger`, and the two cases of `rosters.py` with `zone` in their names. Every test of the ledger's suite now also checks, after each head, that the ledger equals its own decoded bytes.

**Cost.** A member can't be dialled at a link-local address, which only ever worked from nodes that had never fetched a ledger.
