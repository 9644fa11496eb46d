# leads-9: an open quote swallows rows

**Found by** an independent tester of the leads.

**How it showed.** With lines that end in a carriage return, an open quote took the later rows into a note.

**Cause.** The check split lines otherwise than the CSV reader did. It also missed short rows, a quote alone in its cell, and one in the header.

**Fix.** Line ends are made alike before anything reads them. A line inside any cell that reads as a row is refused, and so is a second header.

**Test.** `suspected_losses.open_quote_in_a_sheet_with_carriage_returns`, `no_row_is_lost_to_a_quote_however_lines_end_and_however_short_it_is`.

**Cost.** None.
