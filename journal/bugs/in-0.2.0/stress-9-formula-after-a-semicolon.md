# stress-9

Found by an independent tester of overload and limits.

**How it showed.** Text after a semicolon becomes a formula where CSV is split at semicolons.

**Cause**, from reading the code of 0.2.0. api/csv.rs:22 looks only at the start.

**Fix.** Each part of a text after a semicolon is guarded as its start is. Quotes before the sign don't hide it, since a reader that splits there takes them away.

**Test.** `overload_and_access.formula_after_a_semicolon`, and `no_text_makes_a_formula_whichever_mark_a_row_is_split_at`.

**Cost.** `a;-1` reads `a;'-1` in CSV.
