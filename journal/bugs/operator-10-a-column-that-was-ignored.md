# operator-10: a turbine lost its platform to the spelling of a column

**How it showed.** A tester of the operator's tools gave a `turbines.csv` whose header said `Platform`. Its turbines had no platform, and so would be safe to board with no word on isolation.

**Cause.** Unknown columns were ignored, for the sake of exports from other systems, and `platform` may be left out.

**Fix.** A column's name is read whatever its case, with spaces and hyphens for underscores. A file with an unknown column is refused if it lacks `platform`, or likewise `vessel`, `crew` or `key`.
A misspelt `needs_isolation` still passed beside an empty `platform`, where `true` would have been refused. So that column must be there too, if any turbine has no platform.

**Tests.** `a_turbine_does_not_lose_its_platform_to_the_spelling_of_a_column` and `a_turbine_with_no_platform_does_not_lose_its_need_of_a_word_to_the_spelling_of_a_column`.

**Cost.** An export that has other columns and none of those needs an empty one added.
