# A forker's unfit beat shut out its other

**Seen.** The searching adversary halted a fleet for good in three of its first 192 plans on the rounds of lists. We traced the first. All three settle now.

**Cause.** A node had a forker's signature on a beat whose list nobody could serve, so its view had no beat of that forker. An honest list named
the forker's other beat. The view asked for "some beat" of it, and each answer was dropped unchecked, since a known forker's further signatures
count only if a list's spelling names them. Nobody asked for the spelling, which the view wants only when it has a beat of everyone.

**Cure.** A list that lacks the beat of such a forker is asked for spelt out. The test is `a_forkers_unfit_beat_does_not_shut_out_the_one_that_a_list_names`.
