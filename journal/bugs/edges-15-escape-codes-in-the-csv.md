# edges-15: escape codes in the CSV

**How it showed.** `log --csv` printed another member's escape codes raw. The review of d77cf73 found it.

**Cause.** Its cells were guarded only against formulas.

**Fix.** Control characters, and those that reorder text, are spelt out in every cell, in the command and the API alike.

**Tests.** The case `csv_drives_the_terminal`.

**Cost.** A line break in a reason is `\n` in the file. The JSON has it as it was.
