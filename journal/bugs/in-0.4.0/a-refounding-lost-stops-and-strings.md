# A refounding lost a stop, or the ties of a string

**Found by** an independent tester of the operator's tools, and another who played faults that the manual admits.

**Seen.** A stop was lost if its only survivor had a gap. A stop came back without a turbine that had joined its group. A string came back short, or as separate lockouts, of which one was released beside a lock on another.

**Cause.** A survivor brought a stop only with its entry, never doubted a row's groups, and held each part only for its own people.

**Fix.** [The survivor compares what each turbine had with what it will have](../../design/one-worksite.md#a-refounding).

**Test.** `no_stop_plant_or_tie_of_a_string_that_a_dark_survivor_knew_is_lost`, and the cases of `worksites_through_refounding.py`.

**Cost.** More holds and doubts for people to end. After a refounding a liar can stop work, as it could already hold turbines.
