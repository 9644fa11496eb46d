# A review of the tests that were changed after af10e6cf

An independent tester of the newest fixes, who wrote none of them, read each change up to a120c29a that takes a line out of a test, an audit or a planted bug.
The verdicts are from reading. The planted bugs were not run.

| Test | Change | Verdict |
|---|---|---|
| The audit "a withdrawal that comes first stands" | It takes `DoneOtherwise` for a proving or a word. | **Was weaker** than the ledger: any word that stood excused the refusal. As strict since 6079c62d, which demands a later one. |
| `drawn_stories_hold`: the draw | Seeds of 7 mod 8 get new shapes, and those of 3 mod 16 a long outage. | **Not shown.** 38 of the 200 stories were replaced, not added to. The seeds in `FURTHER` are untouched. Run the planted bugs that name this test. |
| The same: the rule `Running` | A word by hand after the plant's last `false` excuses it. | Narrower, rightly: the plant's next `false` ends the excuse. |
| The same: healing | It waits 10 s after a bridge moves, and gives the word where one stands. | As strict on safety. It no longer demands that a word within those 10 s makes a turbine safe. |
| The same: who hears whom | By any path, not only a link. | As strict: the old shapes have all links, and their cuts are whole. |
| The simulator's host | A founder that first starts under a new key may take its disk for lost. | Narrower, rightly: nothing tells it from a new machine. |
| The trial's last phase | With path faults, the anchor does not go dark. | As strict on safety. A little wider than its reason: it spares the anchor whether or not some host depends on it. |
| `tests/record/check.py` | It skips a bridge's states while a liar runs in its node's place, and 4.5 s more. | Right: no promise covers that. The rest is stricter. |
| `numbered.py` | Two nodes have interests, and open gaps are demanded. | Stricter. Two nodes still take everything. |
| `a_patient_read_gets_its_proof_…` | Its node lacks three links. | As strict. It still asserts that the node is not live. |
| `but_what_is_refused_is_taken_…`, `a_third_branch_is_taken_only_…` | They know a second forker. | As strict. The larger account for one forker has its own test. |
| `lock_off_can_not_be_withdrawn_at_another_node` | It uses `withdraw --lock-off`. | As strict. By id it is still 404, which says that nothing is withdrawn. |
| `other_platforms_plants_push_out_a_persons_unheeded` | The row is removed, not moved. | As strict. |
| `operators_retraction_and_a_proving_from_before_rules_7` | It waits only for rules 7. | Stricter. |
| `says_not_isolated_in_a_cut` | One variant waits for other words. | As strict: the verdict is the same. |
| `a_console_gets_nothing_signed_…`, `the_words_are_part_of_the_rules` | A dispatch is refused too. The words are asked of rules 6. | Stricter, and as strict: the pinned file is the same. |
| `retained_false_that_replaced_an_older_one`, `a_false_with_the_retain_flag_…` | They demand a retraction, and then safe. | Reversed, to the safe side. Nothing now promises that a word outlasts a bridge's restart beside a retained `false`. |
| Two tests in `twins.rs` | They demand doubt, not the backup's value. | As exact, and a control was added. The guide now promises the order of a node's own writes on one machine only. |
| Cases of sets, and the tests in `chain.rs` | The set is first said whole. | As strict. |
| Sparkplug's tests | A birth under the same `bdSeq` is `reborn`. | As exact, but what they now pin leaves open [annex-3](annex-3-an-edge-node-that-loses-power.md). |
| `two_control_rooms_see_the_truth_…` | Three reads became one. | As strict. |
| Tests of premises, lost bars, witnesses, tickets, dials, room and thirds | They follow new signatures, or share a helper. | As strict. |
| Planted bugs | They follow the code. | Each plants the same fault. |
| `on_request.txt` | It gains only new cases. | As strict. |
