# A register as spreadsheets save it

**Seen.** A folder with `Turbines.csv` founded a fleet with no turbines, in silence. `FALSE`, semicolons, decimal commas, tabs and short rows were refused.

**Fix.** One reader, `folder/sheet.rs`. The header is the first row with most known columns, under whichever of three delimiters gives most. That
also passes over a title and a `sep=` line. A comma in degrees can only be a decimal one. A missing file is refused if another in the folder might be meant for it.

**Tried** on 42 generated variants of the example's turbines: 28 gave the same register, and 10 that hold no position were refused, by line or by name. Of the four that change its
meaning, an empty file founded a fleet with no turbines. That is now refused too.

**Not done.** Windows-1252 is refused with advice, and not guessed. A full name keeps a no-break space or a decomposed accent as it was typed.
