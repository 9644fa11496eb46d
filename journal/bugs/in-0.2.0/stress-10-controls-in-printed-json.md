# stress-10

Found by an independent tester of overload and limits.

**How it showed.** With `--json`, the commands print another member's control characters as they are.

**Cause**, from reading the code of 0.2.0. cli/print.rs:27: JSON escapes only what is under U+0020.

**Fix.** `print::line`, through which the commands print, writes such characters as `\u009b`. So does an export to a file of JSON. One list of them serves that and CSV.

**Test.** `overload_and_access.controls_in_printed_json`, and `json_of_any_text_means_the_same_and_drives_no_terminal`.

**Cost.** None: it is the same JSON.
