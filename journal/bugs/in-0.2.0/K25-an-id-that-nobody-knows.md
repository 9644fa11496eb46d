# K25: a NOT isolated under an id that nobody knows

See [leads-7](leads-7-a-forgotten-id.md). An unknown id still bars every live lockout of a trial fleet, on purpose: a mistyped id of a live one then bars the right turbine too.
An id that 256 later ones have pushed out is said again by name, if it is among its node's last 16 that found no turbine.

When its verdict is due, the id of a lockout that is yet to come looks just like a mistyped one of a live lockout. To spare other turbines in the first history leaves a crew on a live one in the second.
`with_no_register_an_unknown_id_bars_no_other_turbine` is expected to fail.
