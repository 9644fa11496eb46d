# A node that came back fetched rounds that it already held

**How it showed.** `rounds_that_come_while_a_ledger_is_fetched_are_not_fetched_after_it` failed once hosting and the fallback to whole rounds were merged. The test is unchanged.

**Two causes.**

- After twelve wants with no answer, a node asks for whole rounds too. One that had just caught up made a dozen wants in a few ticks, before any could be answered. All the wants of one tick now count as one.
- A round counted as lacking if any cargo that the next cites was missing. The pushes had missed one bid. A round that lacks only one piece of its cargo is now kept, and that piece is asked for if it wins.

**A wrong guess.** We first thought that a list named beats which were here but unchecked. Allowing for those changed nothing.

**A third cause,** which the same test showed much later. The pushes had missed one latecomer's beat, and one of the round's three lists named it. A round that lacks one beat of a list is now kept too, and the beat is asked for by itself. We first tried to pass over a list that nothing cites, but three members had cited this one.
