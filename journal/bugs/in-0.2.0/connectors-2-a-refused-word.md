# connectors-2. A refused word ended `unknown`

Found by an independent tester of the connectors. It is [boarding-2](boarding-2-a-withdrawn-word.md). Test: the cases `refused_word_ends_unknown` and `refused_word_revives_a_dead_plants`.
