# edges-34: a trend's CSV did not say that units were mixed

**How it showed.** Of 900 kW and 0.9 MW, the command and the console's file gave a mean of 450.45 and no warning. A tester of the bridges suspected it, and another showed it on real processes (feeds-9).

**Cause.** Only the JSON has `units`, since the CSV holds no member's text.

**Fix.** It has a column `mixed_units`.

**Test.** The case `trend_of_mixed_units_as_csv`.

**Cost.** One more column, at the end.
