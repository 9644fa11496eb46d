# K55: the vouches had no bound

**Found by** a review of the known issues and the code behind them.

**How it showed.** See [rosters-4](../rosters-4-a-ledger-too-large-to-list.md). Each change of key let every liar add eight snapshots to the ledger.

**What had failed.** A quota for each voucher. Liars could use up an honest member's, by handing it branches of their own, and an honest author's last update was then lost.

**Fix.** Under rules 7, once the ledger has 131,072 snapshots, a member adds at most 16 more of each other member's. What liars hand it uses up only its share of theirs. A member's vouches for itself have no share.

**Test.** `nor_can_those_who_stay_through_more`.

**Cost.** By arithmetic, 159 liars of 480 can still bring the vouches to 25 MB, if every member's key is replaced twice. After that crowding, a member that alone holds over 16 snapshots of one author can't vouch for the rest.
Each new key that the stewards give a liar still lets it add marks.
