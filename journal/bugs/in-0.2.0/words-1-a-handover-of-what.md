# words-1: a handover's words did not say that it was of the lockout

**Found by** a review of the known issues and the code behind them.

**How it showed.** Both people signed "sue takes over 3f9a1c2e on T042". Only for a dispatch did a further sentence say what that id was.

**Cause.** A passkey signs the very letters, so they are part of the rules and could not be changed under rules 6.

**Fix.** Rules 7 add a sentence for a lockout. A signature on the older words still holds, since it may have been made just before they came in, and those words fit no other request.

**Test.** `signing_page::a_handover_says_whether_it_is_of_the_lockout_or_the_dispatch`.
