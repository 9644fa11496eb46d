# streams-7: the record left out what an audit looks for

**How it showed.** A turbine's record lacked refusals that cited an ended grant, and a crew's lacked a rival's dispatch. No filter found a change of the register.
In the CSV, "isolated" and "NOT isolated" looked alike. The review of d77cf73 found it.

**Cause.** Filters read only the turbine, crew and people that a record had as its subject, and the CSV had only its kind.

**Fix.** A search by turbine looks a cited grant up in the archive. A dispatch has `aboard`, and a change of the register `rows`, the stewards' too, and
the filters read both. The CSV has a last column, `decision`, in words.

**Tests.** The cases `late_refusals_in_a_turbines_record`, `rival_dispatch_in_a_crews_record`, `change_of_the_register_in_the_record` and `word_of_isolation_in_the_csv`.

**Cost.** Two new fields and one column. Such a late refusal has its `turbine` only in a search by turbine.
