# outside-19: others show a removal on a lost disk before it has taken effect (open)

**How it showed.** In both runs of the case `mix` with seed 303545994, after the fix of outside-8. A node on an old or empty disk saved removals and deletions while it was cut off.
Just after the cut, other nodes showed those batches beside the values that they had removed (B22). In the end every value was right.
The reads may have been `stale` ones. `tests/outside` judges such values only once they have spread, so it does not see this.

**Cause.** Inferred from outside. Only the author joins its two branches, and a reader that holds both before that merges them as concurrent.

**Fix.** None yet.

**Test.** `python3 tests/cases mix`, which is expected to fail. It takes ten minutes and depends on a race, so CI does not play it.
