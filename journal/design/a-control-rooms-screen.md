# A control room's screen

## The problem

The console was one page of cards. At 1920 px it showed five lockouts of 120, a third of it was margin, and badges were cut off at four common widths: "Do NOT board: not isol". On a phone, 30 lockouts made a page of 13,900 px.

## The design

- **Tabs**, with the node's state, the alarms, the roll call and each request's outcome above them. A hidden tab is not drawn, and telemetry is not read while it is hidden.
- **One line for each lockout.** Each row is a grid of its own with fixed columns, and the same markup is a card on a phone. A badge wraps and is never cut. The sentence about no plant became a badge, and each person's *Lock off* moved under *More*.
- **A map** of the register's positions, as one SVG path for each state. An old view draws no turbine as free.
- **A person's own card**, if their token has their name. It says "safe to board" only beside their own lock.

## Figures

Real nodes and headless Chromium, with 1,497 real positions, on a machine with a load of about 80. Times are the page's main thread's processor time.

| Step | Result |
|---|---|
| First table, 1920 by 1080 | 21 rows: two badges, four buttons and a reason each took a second line |
| Smaller badges and buttons, and the reason cut short | 33 rows |
| 1,497 lockouts with 996 crews, idle | 76 to 87 ms a second. It reads every lockout each second. |
| A keystroke in the search field | 18 to 105 ms |
| Emptying that field, which brings back 996 rows | 440 to 560 ms |
| The same, with `content-visibility` past row 100 | 275 ms |

The old page was not timed at this size. Its search compared every person with every lockout at each drawing; now each name is compared once for each keystroke.

The first map fitted the whole register. With farms in both the North Sea and the Baltic, all the work was a few dots. It now fits the turbines that are locked out.

No row with people is ever left out, so the page holds 32,000 elements at this size. Drawing only the rows in view would cure the 275 ms, and would break the browser's own search and printing.

The 1,497 positions are from Manske, Grosch and Schmiedt (2022), [doi:10.5281/zenodo.6920931](https://doi.org/10.5281/zenodo.6920931), after the Bundesnetzagentur, under [dl-de/by-2-0](https://www.govdata.de/dl-de/by-2-0). We renamed the turbines, and made up the work. The picture of the console showed them until it was replaced with a picture of the demo.
