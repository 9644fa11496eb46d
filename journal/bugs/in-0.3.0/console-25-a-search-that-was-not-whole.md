# console-25: a search of the record was incomplete, and said that it was whole

**How it showed.** A search for "Ada Okafor" left out the NOT isolated that her token had said, which a search for "ada" found. "Okafor", an unknown turbine and a backward span each gave "0 decisions in all".

**Cause.** A full name was compared with signers and subjects, but not with tokens. No term of a search was checked.

**Fix.** A full name stands for its short name everywhere. A backward span gets 400. A name that the register lacks gets 422, unless a decision names it: the order also has removed rows and tokens' names, so the register alone can't decide.

**Cost.** The first page of a search for such a name reads on until it meets the name, so a slip reads the whole span in one request. A search that starts with `after`, or in a fleet with no register, is not checked.

**Tests.** `tests/cases/record_search.py`, and `a_search_that_can_find_nothing_is_refused` in Chromium.
