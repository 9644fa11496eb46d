# K25: a NOT isolated under an id that nobody knows

See [leads-7](leads-7-a-forgotten-id.md). An unknown id still bars every live lockout of a trial fleet, on purpose: a mistyped id of a live one then bars the right turbine too.
An id that 256 later ones have pushed out is said again by name, if it is among its node's last 16 that found no turbine.
