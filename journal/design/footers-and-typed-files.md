# Footers, and files as people type them

## The problem

A last line of `Total` or `(2 rows)` in `crews.csv` became a crew. A row of totals, a row of units, `WAHR`, `P001` for `p001`, a quoted number and a no-break space in `config.toml` were refused, and Windows-1252 was refused with no line.

## Footers

A crew needs only a name, so no rule can tell every footer from a row.

| Option | Result |
|---|---|
| A list of labels alone | "Exported 2027-01-10" still becomes a crew. |
| Refuse every row that has only a name | Sheets of crews with no vessel, which are common, stop opening. |
| **Both, narrowed** | Chosen. A known label with only numbers beside it is passed over, with a note. Any other last row that has only a name is refused, unless it is an identifier such as `C3`, is made like a name above it, or people belong to it. |

**Names that are plain words.** At first any two words counted as alike, so below `Alpha` and `Bravo` a footer such as `Yhteensä` became a crew. Now only numbered names are alike. The cost is that a real crew with no number, no vessel and no people is refused if it comes last, until its row says `none`.

## Encodings

Guessing an encoding from a few names can turn `ø` into `ř` in silence, so there is no guess. The file is decoded once, as UTF-8 or by its byte-order mark. Bytes that are not text are harmless in a title, a comment or an ignored column. In a value they are refused, with the line, the value and how to save the file.

## `needs_isolation`

Every turbine needs a word from rules 8 on, so the column takes any value and has no effect. We first stored `true` for every row with a platform. A review showed that an unchanged row of an old sheet then differed from the stored row, and was refused while its turbine was locked out. So a plain `false` is still stored. An old sheet's `false` still says that a blank platform is meant. Any other blank platform of a new turbine is refused, since merged cells cause it.

## `config.toml`

Typographic quotes and spaces are made plain. Where a setting wants a number or a boolean and has one in quotes or capitals, it is read as such. Every other error quotes its line.

## Measured

Generated variants of small samples, read by the real program. The rows of each founding register were compared. For `config.toml`, only what `doctor` prints was compared.

| File | Variants | Same result | Refused, with the cause | Changed on purpose |
|---|---|---|---|---|
| `turbines.csv` | 45 | 34 | 10 | 1 |
| `crews.csv` | 29 | 25 | 1 | 3 |
| `people.csv` | 52 | 33 | 5 | 14 |
| `config.toml` | 25 | 22 | 3 | 0 |

None was misread. Those refused hold no valid data, but for full-width characters, accountants' negative numbers, a role with a period after it, and a code fence around `config.toml`.

**Tests.** `folder/register/tests.rs` and `folder/typed_toml.rs`.
