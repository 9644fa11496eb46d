# gateways-2: a plant's NOT isolated reached one of the two turbines that its name could mean

**How it showed.** A tester's register had `A0102` and `A1002`, each with a crew. The plant said `false` at the topic `A01-02`, which could be either. One was retracted, and the other stayed safe to board (T5).
Looking further: `--turbine A01-02` named only one row. An OPC UA source of that name overruled an operator's word on only one. With neither locked out, `isolated A01-02 --no-longer` was refused as unknown.
An id in upper case was suspected too, and is read rightly.

**Cause.** The bridges took the first match of a name, and proposed under that row's spelling. The ledger looked for one row before it listed those in doubt.

**Fix.** A `false` goes to each of the bridge's turbines that it could mean, and is proposed under the plant's own spelling, so the order also finds those that the bridge does not know.
The ledger grants it with no lockout. A `true` under such a name counts as unreadable, and the name's state is `unknown`. `--turbine` names every row that it could mean.

**Test.** The three cases `false_for_a_name_of_two_rows*`, `opcua_false_for_a_name_of_two_rows` and `no_longer_for_a_name_of_two_rows_before_their_lockouts`.

**Cost.** A change of the rules. Such a `false` may be ordered once for each row. An OPC UA source whose name could also mean another platform's turbine retracts again and again while that one is safe to board: give it the register's name.
