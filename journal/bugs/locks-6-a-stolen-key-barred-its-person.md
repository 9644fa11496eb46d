# locks-6: a stolen key barred its person

**How it showed.** A thief had 256 of Ada's signatures ordered, dated a century ahead. Every key that she had afterwards got `signature_used`.
The review of d77cf73 found it.

**Cause.** Spent signatures were kept by name.

**Fix.** They are kept by key and node. See [locks-8](locks-8-signatures-overtaken-in-a-cut.md). When a person last signed is still kept by name.

**Tests.** `a_new_key_signs_whatever_dates_a_thief_gave_the_old_ones_signatures`.

**Cost.** The marks of a replaced key stay in the ledger, since it could be enrolled again.
