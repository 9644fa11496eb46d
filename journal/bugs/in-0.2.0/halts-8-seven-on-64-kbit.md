# halts-8: seven members that are all on 64 kbit/s drop out of live under load (open)

Found by an independent tester of the record. All figures here are simulated, with 32 kbit/s up.

**Cause.** None can be a host, so each sends its cargo whole to six others. At 60 decisions a minute that fills the uplinks. Late cargo is then asked for and sent again, and elections become close.
Repair makes it worse. A guest does not count pushes that come after 4 s, so all take themselves for unfed and open lifelines.

**What we tried.** In 43978bdc a thin node with no host counted every push, the slow path had a sixteenth of the uplink at most, and polls bridged slow rounds. They still dropped out at 40 decisions a minute, and it was undone.

**Tests.** They stay live at 20 decisions a minute: `seven_members_that_are_all_on_64_kbit_stay_live`. `so_do_they_under_two_decisions_a_second` is expected to fail.
