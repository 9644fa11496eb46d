# locks-23: a retraction with two readings

**How it showed.** With `A12` and `A0102` both locked out, "`A01-02` is not isolated" was final, and `A0102` stayed safe to board. And "isolated" for `A01-01` lifted the retraction of `A10-01` for a lockout that was spelt `A10-1`.
Who found it was not recorded.

**Cause.** Since known-3 a name has two forms. A retraction took the first lockout that either found, and both forms of all names were remembered in one set.

**Fix.** A retraction stands for every live lockout that its name could mean and its author may speak for, and in a trial fleet for the name as it was given. The two forms are remembered apart.

**Tests.** `a_retraction_under_a_name_with_two_readings_stands_for_both`, `a_word_on_one_turbine_does_not_lift_the_retraction_of_another`.

**Cost.** Such a retraction may stop a turbine that was not meant, and its record names only the first. For `A1-2` and `A0102`, and how names are remembered now, see [known-3](known-3-two-lockouts-for-a-hyphen.md).
