# A manual report gave permits beside a running plant

**Found by** an independent tester who played faults that the manual admits.

**Seen.** The plant said `false` every few seconds, and that could not reach the fleet: its bridge was dead, had lost its notes, or was at a former platform that was cut off. An operator's `tidewatch isolated` then gave a permit at every try, with no alarm.

**Cause.** A manual report retired every silent bridge, and nothing in the order said that the turbine has a plant.

**Fix.** [The ledger marks a turbine that has a plant](../../design/a-manual-report-is-no-plant.md), and a manual report then counts only while the plant confirms it. Under older rules a manual report no longer retires a bridge that has heard the plant.

**Test.** The cases of `manual_reports.py`, and `no_manual_report_makes_a_running_turbine_safe_while_its_plant_is_not_heard`.

**Cost.** A turbine whose plant goes off with it needs a proving. It takes rules 9 and disk 12.
