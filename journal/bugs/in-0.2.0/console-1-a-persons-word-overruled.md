# console-1. A person's NOT isolated at the platform was overruled

**Found by** an independent tester of the console.

**How it showed.** After NOT isolated at the turbine's own console, the plant or any operator's token made it safe again in seconds.

**Cause.** The form is not signed there, and only a signed word counted as a person's.

**Fix.** The ledger counts an operator's unsigned word as a person's, under rules 7. The form still asks for no passkey, so nothing delays it. *Isolated* then gathers a supervisor's signature. A trial fleet, which has no *More*, gets that button on the row.

**Test.** `a_persons_word_stands_until_a_supervisor_lifts_it`, in `tests/cases/console_cases.py`.

**Cost.** The fault remains until the fleet brings in rules 7.
