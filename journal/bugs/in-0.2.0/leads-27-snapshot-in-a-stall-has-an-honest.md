# leads-27

Found by an independent tester of suspected faults.

**How it showed.** A snapshot that is put back in a stall has an honest member expelled.

**Cause**, from reading the code of 0.2.0. `tidewatch/src/disk/identity.rs` can't see it, so `node/src/node/signing.rs:72` clears it by roll call.

**A limit**, by the two histories in [the lives of a folder](../../design/the-lives-of-a-folder.md). `suspected_losses.snapshot_in_a_stall_harms_no_order_and_its_operator_is_told`.
