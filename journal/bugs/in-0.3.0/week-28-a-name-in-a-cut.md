# week-28: in a cut, a command refused a turbine's name

**How it showed.** At a vessel that was cut off, `lock-on T043` exited 1 with "Give an id", though a lock is meant to wait for as long as it takes. No command printed a lock's id.

**Cause.** The commands looked a name up only in a current view, for fear that the name meant a grant that had ended.

**Fix.** Every command takes the last grant that the node knew of, and says which. That is safe: a turbine has one live lockout and a crew one dispatch, so the grant is either the one that a current view would give, or has ended, and then the fleet refuses the request. `withdraw` still needs an id, since voiding the end of an old grant would leave the present grant's end standing. `lockouts TURBINE` prints each lock's id.

**Tests.** `tests/cases/names_in_a_cut.py`.
