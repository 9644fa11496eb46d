# tail-6: the formats had changed and their numbers had not

**How it showed.** A tester restarted a fleet of 6321c64d on a later program, which took its disks. Every node then stopped, since its ledger differed from the certified one,
and advised a start on an empty disk. Done everywhere, that would have thrown the order away (K7).

**Cause.** [refounding-1](refounding-1-the-order-is-kept.md) and [check-5](check-5-an-expulsion-names-too-many.md) had changed the ledger and the log, and the versions were yet to be raised.

**Fix.** d9a7abaa raised them, and older folders are refused untouched.

**Test.** `a_folder_in_disk_format_6_is_refused_untouched`.

**Cost.** [No earlier fleet can be upgraded](../../docs/how-to/upgrades.md).
