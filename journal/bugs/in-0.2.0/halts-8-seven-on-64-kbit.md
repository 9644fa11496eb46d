# halts-8: seven members that are all on 64 kbit/s drop out of live (open under load)

Found by an independent tester of the record. All figures here are simulated, with 32 kbit/s up.

**Cause.** None can be a host, so each sends its cargo whole to six others. At 60 decisions a minute that fills the uplinks. Late cargo is then asked for and sent again, and elections become close.
Repair made it worse. A guest did not count pushes that came after 4 s, so all took themselves for unfed and opened lifelines. And the slow path's 8 kbit/s was a quarter of that link.

**Fix.** A thin node with no host counts every push. The slow path has a sixteenth of the uplink at most. Polls bridge slow rounds.

**Outcome.** They stay live at 20 decisions a minute: `seven_members_that_are_all_on_64_kbit_stay_live`. At 40 they still do not, and `so_do_they_under_two_decisions_a_second` is expected to fail.
