# last-2: a removed person's key is restored for a namesake

The design of [refounding-1](refounding-1-the-order-is-kept.md) has since taken the place of all this, and mended what is called open here.

**How it showed.** A tester of the fix of third-10 added a person, enrolled their key and removed them, all left out of a refounding. The new fleet added another of that name, and then a late survivor started.
The enrolment was restored, the removal was not, and the removed key locked a turbine out (L11, M13).

**Cause.** Since that fix, an enrolment is held only against the keys that the new fleet has changed, but a removal against its rows too (`grace.rs`).

**Not mended**, and no fix has been tried. The fix of third-10 stays, since without it any change of a person's row loses their lock, which takes far less.

**Test.** The case `a_removed_persons_key_is_not_restored_for_a_namesake` is expected to fail.
