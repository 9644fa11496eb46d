# A register as spreadsheets save it

**Seen.** A folder with `Turbines.csv` founded a fleet with no turbines, in silence. `FALSE`, semicolons, decimal commas, tabs and short rows were refused.

**Fix.** One reader, `folder/sheet.rs`. The header is the first row with most known columns, under whichever of three delimiters gives most. That
also passes over a title and a `sep=` line. A comma in degrees can only be a decimal one. A missing file is refused if another in the folder might be meant for it.

**Tried** on 42 generated variants of the example's turbines: 28 gave the same register, and 10 that hold no position were refused, by line or by name. Of the four that change its
meaning, an empty file founded a fleet with no turbines. That is now refused too.

**Every other reader** was then tried likewise, on 318 generated variants of 14 samples in all: the register, a card, keys, certificates, tokens, both files of settings and a mapping.

| Seen | The mend |
|---|---|
| A node would not start on files that Notepad had saved. | `files::read` decodes by the byte-order mark, for every file. |
| A `--map` that ended in a space or a carriage return saved nothing, since that became part of its last pointer. | Each part is trimmed, as are topics and a token. |
| A full name kept a no-break space or a decomposed accent, which a search would not match. | Cells get composed accents and plain spaces. |
| By reading: a mistyped member under `[farms]` matches nothing, in silence. | `doctor` names it. A start can't refuse it, since it may yet join. |

**Not done.** Windows-1252 is refused with advice, and not guessed. JSON and TOML that their standards forbid are refused, by line.
