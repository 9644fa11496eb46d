# record-1: a name that could mean two rows was taken for the one that was locked out

**How it showed.** A tester's register had `A0102` and `A1002`, and `A01-02` could be either. With only `A1002` locked out, a read of `A01-02` said safe to board and gave a permit. `isolated`, `lock-on`, `clear` and `release` acted on `A1002`.
A retraction covered only the one that was locked out (D15, L6, L7).

**Cause.** Reads and commands looked among the live lockouts first, where there was one match.

**Fix.** Both refuse a name that could mean two rows. A retraction that is granted stands for every row that it could mean.

**Test.** The case `name_of_two_rows`.

**Cost.** A change of the rules. A command that is given a name reads the register once more.
