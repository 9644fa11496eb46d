# feeds-3: three more ways in which a reading got a wrong unit, or lost its age limit

**How it showed.** A tester of observed state found them. Each lasted for good.

1. One member gave a `fleet/` key a unit. Another, cut off or on an empty disk, later set a bare value, which showed with none.
2. A backup from before a new key was given a unit, and went on with bare readings under the new key. They got the unit that that key had given on the lost disk.
3. A node lost its disk and got a new key in one cut, under bare readings of a `fleet/` key. They got no unit.

**Cause.** Readers looked only through the winner's own earlier keys. A word was carried over to the new key only with its value. And a join under the old key changed a cell that the new key had already copied and buried.

**Fix.** Readers give a value the words that it never had from the others that are live, as the next write would (`view.rs`). The author gives its present key the words that a backup was given since
the lost branch, and has a copy follow what it copied (`replica/words.rs`).

**Tests.** `replication/units.rs`, and the first three cases of `restores.py`.

**Cost.** When a branch of a former key changes, its author looks through its shared keys once.
