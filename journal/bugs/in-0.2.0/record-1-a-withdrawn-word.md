# record-1. A withdrawn word made a turbine safe

Found by an independent tester of the record of clients. It is [boarding-2](boarding-2-a-withdrawn-word.md). Test: the cases `a_withdrawn_word_beside_a_dead_bridge` and `a_withdrawn_word_after_a_lost_disk`.
