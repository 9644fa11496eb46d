# tools-11: a false proof can write "The proof holds" on the terminal

Found by an independent tester of the operator's tools.

**How it showed.** A proof has a field whose name clears the screen, gives a verdict and hides what follows. `proof verify` exits 1, but prints that name as it
is.

**Cause.** `main` prints every error without `print::plain`, and serde's errors quote the file. Motions, drafts and cards are read in the same way.

**Fix.** Every error is printed with its control characters spelt out.

**Case.** `tools_cases.a_false_proof_can_not_write_its_own_verdict_on_the_terminal`.
