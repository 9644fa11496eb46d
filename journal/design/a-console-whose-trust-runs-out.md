# A console whose trust runs out by itself

## The problem

The worst thing that the page can do is to show a turbine as free when it is not. A cut-off node
says that it is cut off. A node that hangs says nothing, and nor does a tablet that slept.

## Options

Only the second was built; the choice was by argument.

- **Follow the order's stream, and raise an alarm when it breaks.** It is prompt and cheap, but the
  page is trusted until an error comes, and a stopped process gives none. The page would also need
  its own copy of the lockout rules.
- **Ask every second, and trust an answer for 5 s from when it was asked.** Any failure, foreseen
  or not, ends the same way: the view grows old. It costs up to a second of delay, and a whole list
  of lockouts each time.

The page is plain modules with no framework, so that `cargo build` is the whole build. All text goes
through one function, and the content policy makes the browser refuse any string as markup.

## What the screenshots showed

The tests passed, and the pictures still showed two faults.

- With only "T" typed, the page said **No lockout** right above two locked-out turbines. The same
  would have gone for "T42" with T042 locked out. It now repeats the name that it looked for, and
  warns of a lockout whose name differs only in punctuation or leading zeros.
- A sparkline made a rotor that had hardly slowed look as if it had stopped. Each now gives its range.

The first draft also upper-cased whatever was typed. The ledger then told "t042" from "T042", so the
console could have locked out a second time a turbine that a script had locked out in lower case.
The ledger now ignores case, and the console changes nothing.

## Do the tests notice?

With the lease made endless, the test that stops a node with SIGSTOP fails. With the spelling-out of
invisible characters removed, the hostile-text test fails.

## What is left

The page is no quicker than its node. In two runs of the demo, a node took 16 s and 23 s to call
itself cut off. Until then the page shows the view's age in grey, and no alarm. That led to
[a quicker test for a cut](what-live-means.md).
