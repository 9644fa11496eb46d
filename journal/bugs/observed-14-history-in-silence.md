# observed-14 and a11: history passed over updates in silence

The cause, the fix and the tests are those of [observed-13](observed-13-each-place-once.md).
