# stress-9

Found by an independent tester of overload and limits.

**How it showed.** Text after a semicolon becomes a formula where CSV is split at semicolons.

**Cause**, from reading the code of 0.2.0. api/csv.rs:22 looks only at the start.

**Open.** `stress_cases.formula_after_a_semicolon`.
