# clients-11: a mistyped turbine of eight digits has no lockout

Found by an independent tester of the clients and connectors.

**How it showed.** The register names turbines by serial numbers, and 57071501 is locked out. A plain read of `/v1/lockouts/57071509` gets 404, "has no final, live lockout", just as a free turbine does. With seven digits the slip gets `unknown_turbine`.

**Cause.** `lockouts::find` leaves out the register's refusal for whatever could be the start of an id.

**Fix.** What is neither a turbine's name nor the start of a known id gets 422.

**Case.** `clients_cases.mistyped_serial_number_has_no_lockout`.
