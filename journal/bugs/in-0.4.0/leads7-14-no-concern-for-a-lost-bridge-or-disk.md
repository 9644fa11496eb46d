# leads7-14, C7, console-control-5: a bridge that never came back, or a failed disk, was no concern

**How it showed.** After a reboot, a platform whose bridge had not started had 0 bridges and no concern. A node with a full or failed disk looked like one that was switched off, with plenty of room. A member with no report had no `tidewatch_member_concerns`. Independent testers of the manual's warnings and of the console found these.

**Cause.** The node listed its bridges only in memory. A report is a saved write, which a failed disk can't make, and all concerns came from reports.

**Fix.** The folder keeps the names of bridges and notifiers. The reader adds a concern for a member that is linked but does not vote, for a platform that is out of reach, and for a member with no report.

**Test.** In `fleet_health`: `bridge_that_does_not_come_back_with_its_node_is_a_concern`, `platform_whose_disk_has_failed_is_told_from_one_that_is_switched_off` and `members_are_a_concern_until_they_report_and_a_sound_fleet_is_none`.

**Cost.** Retiring a bridge takes deleting a file. The reader infers a failed disk, so it says "may have". It can't infer that for a member of weight 0, whose report is overdue only after two hours.
