# The stewards could write a revoked key again from an old sheet

**Cause.** Rules 6 forgot a revoked key after 30 days. If that key had never signed, no later ledger can tell it from a new one.

**Fix.** Once there is a register, `motion draft` refuses a sheet with a key that the register lacks. A key comes only from its owner's file, by `--key-of`, so the stewards can still give keys to controllers
who have lost them all. To ignore the sheet's keys was weighed, but a new person would then silently have none. A steward who passes the old file on purpose can still bring such a key back.

**Tests.** `only_the_first_register_takes_a_new_key_from_a_sheet`, and the case `not_isolated.stewards_give_keys_to_controllers_who_have_lost_them_all_but_not_from_a_sheet`.
