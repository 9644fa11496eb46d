# stress-10

Found by an independent tester of overload and limits.

**How it showed.** With `--json`, the commands print another member's control characters as they are.

**Cause**, from reading the code of 0.2.0. cli/print.rs:27: JSON escapes only what is under U+0020.

**Open.** `stress_cases.controls_in_printed_json`.
